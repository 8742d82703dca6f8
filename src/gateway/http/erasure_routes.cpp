// The routes that erase a process, and those that carry the ledger of erasures to a backup and from it.
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "control/figures_json.hpp"
#include "gateway/dispatch/erase.hpp"
#include "gateway/dispatch/fan_out.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"

namespace tandem::gateway {
namespace {

namespace json = boost::json;

void reply_unfinished(const Reply& reply, const std::string& cause) {
    reply.problem(Status::service_unavailable, "the process is not yet erased from every disk, so ask again: " + cause);
}

// Calls `then` with a map that has the change. Otherwise it replies.
void change_map(Services& services, const Reply& reply, const change::Any& change,
                std::function<void(const Map&)> then) {
    const auto on_result = [reply, then = std::move(then)](const ChangeResult& result) {
        result.kind == ChangeResult::Kind::made ? then(*result.map) : reply_unfinished(reply, result.detail);
    };
    services.control.change(change, services.back_here<ChangeResult>(on_result));
}

// Has every gateway guard the name, and calls `then` with how far those shards' logs must be purged.
void guard(Services& services, const Reply& reply, const change::GuardName& name, const std::vector<ShardId>& shards,
           const std::function<void(const std::vector<Erasure>&)>& then) {
    change_map(services, reply, name, [=, &services](const Map& map) {
        find_guarded_ends(services.calls(), map, shards, [=](const std::optional<std::vector<Erasure>>& ends) {
            ends ? then(*ends) : reply_unfinished(reply, "some shards did not answer");
        });
    });
}

// The answer's other fields are in `fields`.
void purge(Services& services, const Reply& reply, const change::Any& change, json::object fields) {
    change_map(services, reply, change, [reply, fields = std::move(fields)](const Map& map) {
        ErasureNumber number = 0;
        for (const Erasure& erasure : map.erasures) number = std::max(number, erasure.number);
        json::object answer{{"status", "erasing"}, {"erasure", number}};
        answer.insert(fields.begin(), fields.end());
        reply.json(json::serialize(answer));
    });
}

// The erasure is made all the same: `tandem upgrade` erases such names, and the map may have forgotten an old module.
bool has_type_of_no_module(const Services& services, std::string_view process) {
    const auto may_have_it = [&](const std::string& module) {
        const schema::Schema* const known = services.catalog.find(hash_of_module(module));
        return known == nullptr || known->find_process(process.substr(0, process.find('/'))) != nullptr;
    };
    const std::vector<std::string>& modules = services.map().modules.known;
    return !modules.empty() && std::ranges::none_of(modules, may_have_it);
}

void finish_erasure(Services& services, const Reply& reply, const std::string& process, const ErasedFromState& erased) {
    const auto purge_through = [&services, reply, process, erased](const std::vector<Erasure>& ends) {
        change::Any change = erased.purge;
        // The earlier positions stay, since the map tells by them whether a recovery has undone the erasure.
        std::ranges::copy(ends, std::back_inserter(purge_in(change).erasures));
        json::array untold;
        for (const BackupPlace& place : services.map().since_11().backup_places) untold.emplace_back(place.place);
        json::object fields{{"was_running", erased.was_running}};
        if (!erased.was_running && has_type_of_no_module(services, process)) fields["unknown_type"] = true;
        if (!untold.empty()) fields["backups_not_told"] = std::move(untold);
        purge(services, reply, change, std::move(fields));
    };
    if (!services.calls().speaks(since::guarded_erasures)) return purge_through({});
    std::vector<ShardId> owners{erased.owner};
    if (const ShardId heir = services.calls().shard_of(process); heir != erased.owner) owners.push_back(heir);
    guard(services, reply, {wire::Fixed64{hash64(process)}}, owners, purge_through);
}

void require_guards(const Exchange& exchange) {
    if (!exchange.services.calls().speaks(since::guarded_erasures))
        throw Refusal("this needs `tandem upgrade` first", Status::conflict);
}

std::vector<LedgerEntry> entries_in(const Exchange& exchange) {
    require_guards(exchange);
    auto entries = wire::decode<std::vector<LedgerEntry>>(exchange.body);
    if (!entries) throw Refusal("the erasures are malformed");
    return std::move(*entries);
}

}  // namespace

void erase_process(Exchange& exchange) {
    const std::string process = exchange.process();
    const auto on_erased = [&services = exchange.services, reply = exchange.reply,
                            process](const ErasedFromState& erased) {
        switch (erased.outcome) {
            case ErasedFromState::Outcome::done:
                return finish_erasure(services, reply, process, erased);
            case ErasedFromState::Outcome::held:
                return reply.problem(Status::service_unavailable, is_held);
            case ErasedFromState::Outcome::unanswered:
                return reply_unfinished(reply, erased.why_unanswered);
            case ErasedFromState::Outcome::withdrawn:
                return reply_unfinished(reply, no_longer_wanted);
            case ErasedFromState::Outcome::may_be_repeat:
                return reply.problem(Status::precondition_required, may_be_a_repeat);
            case ErasedFromState::Outcome::key_is_too_old:
                return reply.problem(Status::conflict,
                                     "this Idempotency-Key was used before the upgrade to 0.6.1, so nothing tells "
                                     "whether that erasure was finished. Nothing was erased now. If the process is "
                                     "still to be erased, use a new key");
        }
    };
    exchange.services.erasures.add(
        {process, once_for(exchange), exchange.reply.consent(), on_erased, is_bare(exchange)});
}

void get_ledger(Exchange& exchange) {
    Services& services = exchange.services;
    const MapPtr newest = services.control.last_known_map();
    const auto on_gathered = [reply = exchange.reply, hash = exchange.target.count("hash")](AllErasures all) {
        if (!all) return reply.problem(Status::service_unavailable, "some boxes have not told their erasures");
        if (hash)
            std::erase_if(*all, [&](const LedgerEntry& entry) { return entry.process.hash != wire::Fixed64{*hash}; });
        reply.send({.body = wire::encode(*all), .content_type = "application/octet-stream"});
    };
    services.control.gather_erasures_since(newest->version, services.back_here<AllErasures>(on_gathered));
}

void get_backup_places(Exchange& exchange) {
    const MapPtr newest = exchange.services.control.last_known_map();
    json::array places;
    for (const auto& [place, url, key_file] : newest->since_11().backup_places)
        places.push_back({{"place", place}, {"url", url}, {"key_file", key_file}});
    exchange.reply.json(
        json::serialize(json::object{{"origin", newest->latest_origin()},
                                     {"now_ms", whole_ms(exchange.services.control.now().time_since_epoch())},
                                     {"places", std::move(places)}}));
}

void put_backup_place(Exchange& exchange) {
    Services& services = exchange.services;
    const auto place = wire::decode<BackupPlace>(exchange.body);
    if (!place) throw Refusal("the place is malformed");
    if (!services.calls().speaks(since::guarded_erasures)) return exchange.reply.done("unlisted");
    const std::vector<BackupPlace>& by_last_use = services.map().since_11().backup_places;
    if (!by_last_use.empty() && by_last_use.back() == *place) return exchange.reply.done("listed");
    const auto on_result = [reply = exchange.reply](const ChangeResult& result) {
        if (result.kind == ChangeResult::Kind::made) return reply.done("listed");
        reply.problem(result.kind == ChangeResult::Kind::refused ? Status::conflict : Status::service_unavailable,
                      result.detail);
    };
    services.control.change(change::ListBackupPlace{*place}, services.back_here<ChangeResult>(on_result));
}

// Only the names are kept. A mark is a place in another cluster's log, and every cut of this one is later than it.
void inherit_erasures(Exchange& exchange) {
    std::vector<LedgerEntry> entries = entries_in(exchange);
    for (LedgerEntry& entry : entries) entry = {{entry.process.hash}};
    exchange.services.control.inherit_erasures(
        std::move(entries),
        [&services = exchange.services, reply = exchange.reply] { services.post([reply] { reply.done("saved"); }); });
}

// With `find=1`, the ledger also takes the names that the backup itself shows to have been erased.
void erase_in_restore(Exchange& exchange) {
    struct Answers {
        std::uint64_t running = 0;
        std::vector<LedgerEntry> found;
        std::string refusal;
    };
    const auto answers = std::make_shared<Answers>();
    const auto add = [answers](ShardId /*shard*/, const answer::Any& answer) {
        if (const auto* refused = std::get_if<answer::Refused>(&answer)) answers->refusal = refused->detail;
        if (const auto* erased = std::get_if<answer::ErasedInRestore>(&answer)) {
            answers->running += erased->running;
            for (const wire::Fixed64 name : erased->names) answers->found.push_back({{name}});
        }
    };
    const auto end = [answers, &services = exchange.services,
                      reply = exchange.reply](const std::vector<ShardId>& silent) {
        if (!answers->refusal.empty()) return reply.problem(Status::conflict, answers->refusal);
        if (!silent.empty()) return reply.failure(Failure::unknown);
        const std::string body = json::serialize(
            json::object{{"status", "erased"}, {"were_running", answers->running}, {"found", !answers->found.empty()}});
        services.control.inherit_erasures(std::move(answers->found),
                                          [=, &services] { services.post([=] { reply.json(body); }); });
    };
    const wire::Fixed64 backup{parse_count(exchange.target.segments().at(2), "the id")};
    Calls& calls = exchange.services.calls();
    const request::EraseInRestore erase{backup, entries_in(exchange), exchange.target.count("find").has_value()};
    ask_shards(calls, every_shard(calls), erase, add, end);
}

// The logs have the backup's own items, and whatever clients repeated before the gateways knew the names.
void purge_after_restore(Exchange& exchange) {
    Services& services = exchange.services;
    require_guards(exchange);
    guard(services, exchange.reply, {}, every_shard(services.calls()),
          [&services, reply = exchange.reply](const std::vector<Erasure>& ends) {
              purge(services, reply, change::Purge{ends}, {});
          });
}

}  // namespace tandem::gateway
