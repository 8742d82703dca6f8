// What tandem backup, restore and release ask of a cluster. The command keeps its own place, so any box can take its
// next request.
#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <random>

#include "base/protocol_12.hpp"
#include "client/rest/layout_json.hpp"
#include "gateway/dispatch/bookmark.hpp"
#include "gateway/dispatch/cut_taker.hpp"
#include "gateway/dispatch/fan_out.hpp"
#include "gateway/dispatch/settling.hpp"
#include "gateway/http/map_changes.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"
#include "module/stored_file.hpp"
#include "protocol/cut_owner.hpp"

namespace tandem::gateway {
namespace {

namespace json = boost::json;

constexpr std::string_view octets = "application/octet-stream";

// In /v1/cuts/ID/SHARD and /v1/restores/ID/SHARD.
wire::Fixed64 id_in(const Exchange& exchange) {
    return wire::Fixed64{parse_count(exchange.target.segments().at(2), "the id")};
}

ShardId shard_in(const Exchange& exchange) {
    const std::uint64_t shard = parse_count(exchange.target.segments().at(3), "the shard");
    if (shard >= exchange.services.calls().shard_count()) throw Refusal("there is no such shard", Status::not_found);
    return static_cast<ShardId>(shard);
}

// Calls `then` if every shard takes the step, with what was true of any of them before. Otherwise it replies.
void take_step(Calls& calls, const Reply& reply, const request::Restore& step,
               std::function<void(answer::Restoring)> then) {
    struct Answers {
        answer::Restoring any;
        std::string refusal;
    };
    const auto answers = std::make_shared<Answers>();
    const auto add = [answers](ShardId /*shard*/, const answer::Any& answer) {
        if (const auto* refused = std::get_if<answer::Refused>(&answer)) answers->refusal = refused->detail;
        if (const auto* before = std::get_if<answer::Restoring>(&answer)) {
            answers->any.was_held |= before->was_held;
            answers->any.had_parts |= before->had_parts;
        }
    };
    const auto end = [&calls, answers, reply, step, then = std::move(then)](const std::vector<ShardId>& silent) {
        if (answers->refusal.empty()) return silent.empty() ? then(answers->any) : reply.failure(Failure::unknown);
        if (step.step != RestoreStep::begin) return reply.problem(Status::conflict, answers->refusal);
        // The cluster has come into use since the check, and the shards that began must not stay held.
        take_step(calls, reply, {RestoreStep::abandon},
                  [answers, reply](answer::Restoring /*any*/) { reply.problem(Status::conflict, answers->refusal); });
    };
    ask_shards(calls, every_shard(calls), step, add, end);
}

// Calls `then` with a map that has reached the stage. Otherwise it replies.
void advance_in_map(Services& services, const Reply& reply, RestoreStage stage, std::function<void(const Map&)> then) {
    const auto on_result = [reply, then = std::move(then)](const ChangeResult& result) {
        if (result.kind == ChangeResult::Kind::made) return then(*result.map);
        reply.problem(Status::service_unavailable, result.detail);
    };
    services.change_map(change::AdvanceRestore{stage}, on_result, {});
}

// The command divides the backup by the ranges that it is told here, so they must be those of the shards that began.
void begin_with_fixed_ranges(Services& services, const Reply& reply, wire::Fixed64 backup) {
    const std::uint32_t shards = services.calls().shard_count();
    take_step(services.calls(), reply, {RestoreStep::begin, backup}, [&services, reply, shards](answer::Restoring any) {
        advance_in_map(services, reply, RestoreStage::loading, [reply, shards, any](const Map& map) {
            if (map.shard_count() != shards)
                return reply.problem(Status::service_unavailable, change::AdvanceRestore::awaits_splits);
            reply.json(json::serialize(json::object{
                {"shards", shards}, {"splits", rest::splits_json(map.layout())}, {"has_parts", any.had_parts}}));
        });
    });
}

std::int64_t rounded_up_ms(WallTime time) {
    return std::chrono::ceil<std::chrono::milliseconds>(time).time_since_epoch().count();
}

}  // namespace

CutId new_cut_id() {
    std::random_device random;
    return CutId{std::uniform_int_distribution<std::uint64_t>()(random)};
}

void post_cut(Exchange& exchange) {
    const std::uint64_t origin = exchange.services.map().latest_origin();
    const auto owner = static_cast<CutOwner>(exchange.target.count("owner").value_or(0));
    take_cut(exchange.services.dispatcher, with_owner(new_cut_id(), owner), {},
             [&services = exchange.services, reply = exchange.reply, origin](const TakenCut& cut) {
                 if (!cut.problem.empty()) return reply.problem(Status::service_unavailable, cut.problem);
                 std::vector<ErasureNumber> erasures(cut.units.size());
                 for (const Erasure& erasure : services.map().erasures) {
                     if (erasure.shard < erasures.size()) erasures[erasure.shard] = erasure.number;
                 }
                 json::value recoveries;
                 if (const std::uint16_t hash = issuer_of(services.map(), {}).recoveries; hash != 0) recoveries = hash;
                 json::array modules;
                 for (const ModuleHash module : cut.modules) modules.emplace_back(name_of_module(module));
                 reply.json(json::serialize(json::object{{"cut", static_cast<std::uint64_t>(cut.id)},
                                                         {"splits", rest::splits_json(cut.layout)},
                                                         {"origin", origin},
                                                         {"recoveries", recoveries},
                                                         {"taken_ms", rounded_up_ms(cut.time)},
                                                         {"box_clock_ms", rounded_up_ms(services.control.now())},
                                                         {"erasures", json::value_from(erasures)},
                                                         {"units", json::value_from(cut.units)},
                                                         {"modules", std::move(modules)}}));
             });
}

void keep_cut(Exchange& exchange) {
    tell_every_shard(exchange.services.calls(), id_in(exchange), CutStep::keep);
    exchange.reply.done("kept");
}

void drop_cut(Exchange& exchange) {
    tell_every_shard(exchange.services.calls(), id_in(exchange), CutStep::drop);
    exchange.reply.done("dropped");
}

void note_stored_cut(Exchange& exchange) {
    const auto span = [&](const char* name) {
        constexpr std::uint64_t longest_ms = std::uint64_t{1} << 50U;
        return std::chrono::milliseconds(std::min(exchange.target.count(name).value_or(0), longest_ms));
    };
    Control& control = exchange.services.control;
    control.note_backup({std::min(WallTime(span("taken_ms")), control.now()), span("every_ms")});
    exchange.reply.done("noted");
}

void get_cut_page(Exchange& exchange) {
    const CutCursor from{exchange.target.count("unit").value_or(0), exchange.target.count("offset").value_or(0)};
    const request::ReadCut read{id_in(exchange), from, limits::message_bytes};
    const auto on_answer = [reply = exchange.reply](const answer::Any& answer) {
        const auto* page = std::get_if<answer::CutPage>(&answer);
        if (page == nullptr) return reply.problem(Status::gone, cut_is_lost);
        reply.send({.body = wire::encode(*page), .content_type = octets});
    };
    exchange.services.calls().call(shard_in(exchange), read, caller_for(exchange.reply, on_answer));
}

void get_module_file(Exchange& exchange) {
    Services& services = exchange.services;
    const std::string& name = exchange.target.segments().at(2);
    if (hash_of_module(name) == ModuleHash{} || name_of_module(hash_of_module(name)) != name) {
        throw Refusal("a module's name is 16 hexadecimal digits");
    }
    services.offload([&services, reply = exchange.reply, name] {
        services.post([reply, name, file = read_stored_module(services.control.module_folder(), name)] {
            if (file) return reply.send({.body = *file, .content_type = octets});
            reply.problem(Status::service_unavailable, fmt::format("this box lacks the module {}", name));
        });
    });
}

void begin_restore(Exchange& exchange) {
    Services& services = exchange.services;
    const Map& map = services.map();
    if (map.protocol >= since::obeyed_ledgers && !exchange.header("Tandem-Obeys-Ledger")) {
        throw Refusal(
            fmt::format(
                "this command is too old, and might bring erased processes back. Restore with that of Tandem {}",
                program_version()),
            Status::conflict);
    }
    if (map.later.since_9.restore != RestoreStage::loading &&
        (map.shards_wanted > map.shard_count() || map.standbys != 0))
        throw Refusal(change::AdvanceRestore::awaits_splits, Status::service_unavailable);
    const wire::Fixed64 backup = id_in(exchange);
    take_step(services.calls(), exchange.reply, {RestoreStep::check, backup},
              [&services, reply = exchange.reply, backup](answer::Restoring /*any*/) {
                  begin_with_fixed_ranges(services, reply, backup);
              });
}

// Only empty shards may run a module unchecked, and a command that stalled must not bring back the backup's old code.
void post_restore_module(Exchange& exchange) {
    Services& services = exchange.services;
    require_version_of_code(exchange);
    const DeployOrder order{.consent = exchange.reply.consent()};
    const auto file = std::make_shared<std::string>(std::move(exchange.body));
    take_step(services.calls(), exchange.reply, {RestoreStep::check, id_in(exchange)},
              [&services, reply = exchange.reply, order, file](answer::Restoring any) {
                  if (!any.was_held || any.had_parts)
                      return reply.problem(Status::conflict, "the cluster does not await this backup's modules");
                  deploy_file(services, reply, order, std::move(*file), ModuleOrigin::cluster);
              });
}

// A restore that is run again must not put into the logs what has been erased since. So once anything has been erased,
// an empty part at this one's end first finds out whether the shard has it already.
void put_restore_part(Exchange& exchange) {
    const ShardId shard = shard_in(exchange);
    const wire::Fixed64 backup = id_in(exchange);
    const std::uint64_t offset = exchange.target.count("offset").value_or(0);
    const request::RestorePart probe{backup, offset + exchange.body.size()};
    Calls& calls = exchange.services.calls();
    const auto bytes = std::make_shared<const std::string>(std::move(exchange.body));
    const auto send = [=, &calls, reply = exchange.reply] {
        calls.call(shard, request::RestorePart{backup, offset, *bytes},
                   caller_for(reply, [reply](const answer::Any& answer) {
                       const auto* refused = std::get_if<answer::Refused>(&answer);
                       refused != nullptr ? reply.problem(Status::conflict, refused->detail) : reply.done("saved");
                   }));
    };
    if (exchange.services.map().erasures.empty()) return send();
    calls.call(shard, probe, caller_for(exchange.reply, [send, reply = exchange.reply](const answer::Any& answer) {
                   std::holds_alternative<answer::Done>(answer) ? reply.done("saved") : send();
               }));
}

void finish_restore(Exchange& exchange) {
    take_step(exchange.services.calls(), exchange.reply, {RestoreStep::finish, id_in(exchange)},
              [&services = exchange.services, reply = exchange.reply](answer::Restoring /*any*/) {
                  advance_in_map(services, reply, RestoreStage::loaded,
                                 [reply](const Map&) { reply.done("restored"); });
              });
}

namespace {

void release_restored_shards(Services& services, const Reply& reply, bool follows_recovery) {
    const auto release = [&services, reply](const Map& map) {
        if (map.protocol < since::mail_while_held) {
            return take_step(services.calls(), reply, {RestoreStep::release},
                             [reply](answer::Restoring /*any*/) { reply.done("released"); });
        }
        release_and_settle(services.calls(), [reply](Settled settled) {
            if (settled == Settled::unknown) return reply.failure(Failure::unknown);
            settled == Settled::wholly ? reply.done("released")
                                       : reply.json(R"({"status":"released","settled":false})");
        });
    };
    const auto on_check = [&services, reply, release, follows_recovery](answer::Restoring any) {
        const Map& map = services.map();
        if (map.is_held() && !follows_recovery)
            return reply.problem(Status::service_unavailable, "this box has only now heard of a recovery: try again");
        if (!any.was_held) return reply.done(follows_recovery ? "released" : "running");
        if (map.later.since_9.restore == RestoreStage::loaded) return release(map);
        // The restore broke off just before its last step. Without that, no shard would ever split.
        advance_in_map(services, reply, RestoreStage::loaded, release);
    };
    take_step(services.calls(), reply, {RestoreStep::check_release}, on_check);
}

}  // namespace

// A recovery holds a cluster in its map, and a restore in its shards. One may be held by both.
void post_release(Exchange& exchange) {
    Services& services = exchange.services;
    const Map& map = services.map();
    if (!map.is_held()) return release_restored_shards(services, exchange.reply, /*follows_recovery=*/false);
    std::function<void()> go_on;
    if (map.later.since_9.restore != RestoreStage::none)
        go_on = [&services, reply = exchange.reply] {
            release_restored_shards(services, reply, /*follows_recovery=*/true);
        };
    make_change(exchange, change::Release{map.parting().recovery}, "released", go_on);
}

}  // namespace tandem::gateway
