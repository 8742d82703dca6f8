#include "control/module_exchange.hpp"

#include <spdlog/spdlog.h>

#include "base/box_ids.hpp"
#include "base/hash.hpp"
#include "base/os/file.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr Duration upload_limit = 30s;
constexpr Duration offer_patience = 2s;
constexpr Duration ask_gap = 400ms;
constexpr Duration advance_gap = 100ms;
constexpr std::size_t most_offers_at_once = 8;  // Each may hold a copy of the file in a link's buffer.

}  // namespace

ModuleExchange::ModuleExchange(BoxId self, ModuleStore& store, Loop& loop, ErrandLinks& links,
                               std::function<void()> on_arrival)
    : self_(self),
      store_(store),
      loop_(loop),
      links_(links),
      on_arrival_(std::move(on_arrival)),
      timer_(loop.context()) {}

void ModuleExchange::set_map(MapPtr map) {
    map_ = std::move(map);
    for (const std::string& name : map_->modules.known) {
        if (sought_.insert(name).second) fetch(name);
    }
}

void ModuleExchange::upload(Blob bytes, std::function<void(UploadResult)> done) {
    store(std::move(bytes), ModuleStore::Origin::user, [this, done = std::move(done)](const UploadResult& result) {
        if (!result.module) return done(result);
        uploads_.push_back({result.module, done, steady_now() + upload_limit, {self_}});
        advance();
    });
}

void ModuleExchange::on_frame(BoxId from, const errand::OfferModule& offer) {
    if (store_.find(offer.name)) return links_.send(from, errand::HaveModule{offer.name});
    links_.send(from, errand::WantModule{offer.name});
}

void ModuleExchange::on_frame(BoxId from, const errand::WantModule& want) {
    const StoredModulePtr module = store_.find(want.name);
    if (!module) return;
    worker_.post([this, from, module] {
        try {
            loop_.post([this, from, bytes = os::read_file(module->file)] {
                links_.send(from, errand::ModuleFile{bytes});
                links_.flush();
            });
        } catch (const std::system_error& error) {
            spdlog::warn("{}", error.what());
        }
    });
}

void ModuleExchange::on_frame(BoxId from, const errand::ModuleFile& file) {
    store(std::make_shared<const std::string>(file.bytes), ModuleStore::Origin::cluster,
          [this, from](const UploadResult& result) {
              if (!result.module) return spdlog::warn("cannot keep a module from box {}: {}", from, result.detail);
              links_.send(from, errand::HaveModule{result.module->name});
              links_.flush();
          });
}

void ModuleExchange::on_frame(BoxId from, const errand::HaveModule& have) {
    for (Upload& upload : uploads_) {
        if (upload.module->name == have.name) upload.holders.insert(from);
    }
    advance();
}

void ModuleExchange::store(Blob bytes, ModuleStore::Origin origin, std::function<void(UploadResult)> done) {
    worker_.post([this, bytes = std::move(bytes), origin, done = std::move(done)] {
        UploadResult result;
        try {
            result.module = store_.add(*bytes, origin);
            on_arrival_();
        } catch (const std::runtime_error& error) {
            result = {.kind = ChangeResult::Kind::refused, .detail = error.what()};
        }
        loop_.post([done, result] { done(result); });
    });
}

void ModuleExchange::fetch(const std::string& name) {
    worker_.post([this, name] {
        if (store_.load(name)) return on_arrival_();
        spdlog::info("fetching module {} from the other boxes", name);
        loop_.post([this, name] {
            next_ask_[name] = {};
            advance();
        });
    });
}

void ModuleExchange::advance() {
    const Instant now = steady_now();
    uploads_.remove_if([&](Upload& upload) { return advance(upload, now); });
    std::erase_if(next_ask_, [&](const auto& missing) { return store_.find(missing.first) != nullptr; });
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
