#include "control/module_exchange.hpp"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/box_ids.hpp"
#include "base/hash.hpp"
#include "module/module_file.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr Duration upload_limit = 30s;
constexpr Duration offer_patience = 2s;
constexpr Duration ask_gap = 400ms;
constexpr Duration gap_after_failure = 2s;
constexpr Duration advance_gap = 100ms;
constexpr Duration watch_gap = 200ms;
constexpr Duration scrub_gap = 10s;  // Between one file and the next.
constexpr Duration earlier_module_patience = 2s;
constexpr std::size_t most_offers_at_once = 8;  // Each may hold a copy of the file in a link's buffer.

}  // namespace

ModuleExchange::ModuleExchange(BoxId self, ModuleStore& store, Loop& loop, ErrandLinks& links,
                               std::function<void()> on_arrival)
    : self_(self),
      store_(store),
      loop_(loop),
      links_(links),
      on_arrival_(std::move(on_arrival)),
      timer_(loop.context()),
      watch_timer_(loop.context()) {}

void ModuleExchange::set_map(MapPtr map) {
    const bool is_first = std::exchange(map_, std::move(map)) == nullptr;
    std::vector<std::string> added;
    for (const std::string& name : map_->modules.known | std::views::reverse) {
        if (!sought_.insert(name).second) continue;
        awaited_until_[name] = steady_now() + earlier_module_patience;
        added.push_back(name);
    }
    // The descriptions come first, since the box waits for them.
    for (const std::string& name : added) worker_.post([this, name] { describe_or_fetch(name); });
    for (const std::string& name : added) worker_.post([this, name] { fetch_unless_sound(name); });
    if (is_first) watch();
}

void ModuleExchange::upload(Blob bytes, ModuleOrigin origin, std::function<void(UploadResult)> done) {
    store(std::move(bytes), origin, [this, done = std::move(done)](const UploadResult& result) {
        if (result.kind == ChangeResult::Kind::unknown) return done(not_kept_by(self_, result.detail));
        if (!result.module) return done(result);
        next_ask_.erase(result.module->name);
        uploads_.push_back({result.module, done, steady_now() + upload_limit, {self_}});
        advance();
    });
}

void ModuleExchange::send_from_worker(BoxId to, auto frame) {
    loop_.post([this, to, frame = std::move(frame)] {
        links_.send(to, frame);
        links_.flush();
    });
}

void ModuleExchange::on_frame(BoxId from, const errand::OfferModule& offer) {
    worker_.post([this, from, name = offer.name] {
        if (store_.find(name) && store_.read(name)) return send_from_worker(from, errand::HaveModule{name});
        send_from_worker(from, errand::WantModule{name});
    });
}

void ModuleExchange::on_frame(BoxId from, const errand::WantModule& want) {
    worker_.post([this, from, name = want.name] {
        std::optional<std::string> bytes = store_.read(name);
        if (!bytes) return;
        loop_.post([this, from, bytes = std::move(*bytes)] {
            links_.send(from, errand::ModuleFile{bytes});
            links_.flush();
        });
    });
}

void ModuleExchange::on_frame(BoxId from, const errand::ModuleFile& file) {
    const std::string name = module_hash(file.bytes);
    next_ask_.erase(name);
    store(std::make_shared<const std::string>(file.bytes), ModuleOrigin::cluster,
          [this, from, name](const UploadResult& result) {
              if (result.module) {
                  links_.send(from, errand::HaveModule{name});
              } else {
                  spdlog::warn("cannot keep a module from box {}: {}", from, result.detail);
                  links_.send(from, errand::CannotKeepModule{name, result.detail});
                  unkept_[name] = result.detail;
                  if (sought_.contains(name)) seek_again(name);
              }
              links_.flush();
          });
}

void ModuleExchange::on_frame(BoxId from, const errand::HaveModule& have) {
    for (Upload& upload : uploads_) {
        if (upload.module->name == have.name) upload.holders.insert(from);
    }
    advance();
}

void ModuleExchange::on_frame(BoxId from, const errand::CannotKeepModule& failure) {
    uploads_.remove_if([&](const Upload& upload) {
        if (upload.module->name != failure.name) return false;
        upload.done(not_kept_by(from, failure.why));
        return true;
    });
}

UploadResult ModuleExchange::not_kept_by(BoxId box, std::string_view why) const {
    const std::string name = map_ && box < map_->boxes.size() ? map_->boxes[box].name : std::to_string(box);
    return {.kind = ChangeResult::Kind::unknown,
            .detail = fmt::format("box {} cannot keep the module, so mend it or stop it: {}", name, why)};
}

void ModuleExchange::store(Blob bytes, ModuleOrigin origin, std::function<void(UploadResult)> done) {
    worker_.post([this, bytes = std::move(bytes), origin, done = std::move(done)] {
        UploadResult result;
        try {
            result.module = store_.add(*bytes, origin);
            on_arrival_();
        } catch (const std::system_error& error) {  // The box is at fault, and not the module.
            result = {.kind = ChangeResult::Kind::unknown, .detail = error.what()};
        } catch (const std::runtime_error& error) {
            result = {.kind = ChangeResult::Kind::refused, .detail = error.what()};
        }
        loop_.post([done, result] { done(result); });
    });
}

void ModuleExchange::describe_or_fetch(const std::string& name) {
    try {
        if (!store_.describe(name)) return fetch_unless_sound(name);
    } catch (const std::runtime_error& error) {
        spdlog::warn("module {} does not load: {}", name, error.what());
        store_.stop_waiting_for(name);
    }
    on_arrival_();
}

void ModuleExchange::fetch_unless_sound(const std::string& name) {
    if (store_.read(name)) return;
    loop_.post([this, name] {
        if (!next_ask_.try_emplace(name).second) return;
        spdlog::info("module {} is missing or damaged here, so it is fetched from the other boxes", name);
        advance();
    });
}

// The box cannot serve without it, and its fault may be mended at any time.
void ModuleExchange::seek_again(const std::string& name) {
    next_ask_.try_emplace(name, steady_now() + gap_after_failure);
    advance();
}

std::vector<std::string> ModuleExchange::alerts() const {
    std::vector<std::string> alerts;
    for (const auto& [name, why] : unkept_) {
        if (!sought_.contains(name) || store_.find(name)) continue;
        alerts.push_back(fmt::format("this box cannot keep module {}, which the cluster needs: {}", name, why));
    }
    return alerts;
}

void ModuleExchange::watch() {
    const Instant now = steady_now();
    const std::size_t overdue = std::erase_if(awaited_until_, [&](const auto& awaited) {
        if (now >= awaited.second) store_.stop_waiting_for(awaited.first);
        return now >= awaited.second;
    });
    if (overdue > 0) on_arrival_();
    std::string scrubbed;
    if (const std::vector<std::string>& known = map_->modules.known; now >= next_scrub_ && !known.empty()) {
        next_scrub_ = now + scrub_gap;
        scrubbed = known[known.size() - 1 - scrubs_++ % known.size()];
    }
    worker_.post([this, scrubbed] {
        for (const std::string& name : store_.take_wanted()) fetch_unless_sound(name);
        if (!scrubbed.empty()) fetch_unless_sound(scrubbed);
    });
    run_after(watch_timer_, watch_gap, [this] { watch(); });
}

void ModuleExchange::advance() {
    const Instant now = steady_now();
    uploads_.remove_if([&](Upload& upload) { return advance(upload, now); });
    std::vector<BoxId> sources;
    for (const BoxId box : box_ids(map_ ? map_->boxes.size() : 0)) {
        if (box != self_ && map_->boxes[box].serves()) sources.push_back(box);
    }
    for (auto& [name, due] : next_ask_) {
        if (now < due || sources.empty()) continue;
        due = now + ask_gap;
        links_.send(sources[hash64(name, self_ + ++asks_) % sources.size()], errand::WantModule{name});
    }
    links_.flush();
    if (!uploads_.empty() || !next_ask_.empty()) run_after(timer_, advance_gap, [this] { advance(); });
}

bool ModuleExchange::advance(Upload& upload, Instant now) {
    std::size_t lacking = 0;
    for (const BoxId box : box_ids(map_ ? map_->boxes.size() : 0)) {
        if (!map_->boxes[box].serves() || upload.holders.contains(box)) continue;
        if (++lacking > most_offers_at_once || now < upload.offered_until[box]) continue;
        upload.offered_until[box] = now + offer_patience;
        links_.send(box, errand::OfferModule{upload.module->name});
    }
    // Like an input, a module must outlive any two disks.
    const bool spread = lacking == 0 && upload.holders.size() >= copies_per_shard;
    if (spread) {
        upload.done({.module = upload.module});
    } else if (now >= upload.deadline) {
        upload.done({.kind = ChangeResult::Kind::unknown,
                     .detail = "the module did not reach every live box in time: see `tandem status`, and try again"});
    }
    return spread || now >= upload.deadline;
}

}  // namespace tandem
