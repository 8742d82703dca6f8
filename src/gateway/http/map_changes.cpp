#include "gateway/http/map_changes.hpp"

#include <boost/json/serialize.hpp>

namespace tandem::gateway {

namespace json = boost::json;

namespace {

auto answerer_of_change(Reply reply, std::function<json::object(const Map&)> answer, std::function<void()> go_on) {
    return [reply = std::move(reply), answer = std::move(answer),
            go_on = std::move(go_on)](const ChangeResult& result) {
        if (result.kind == ChangeResult::Kind::made)
            return go_on ? go_on() : reply.json(json::serialize(answer(*result.map)));
        if (result.is_pending()) {
            json::object pending = answer(*result.map);
            pending["status"] = "pending";
            pending["detail"] =
                "the change is in force, but fewer than three disks have it, so a blackout could still undo it. It is "
                "safe once `tandem status` is healthy";
            return reply.send({Status::accepted, json::serialize(pending) + '\n'});
        }
        const bool refused = result.kind == ChangeResult::Kind::refused;
        reply.problem(refused ? Status::conflict : Status::service_unavailable, result.detail);
    };
}

}  // namespace

ChangeMaker change_maker(const Exchange& exchange) {
    return [&services = exchange.services, reply = exchange.reply, consent = exchange.reply.consent(),
            needs_majority = !exchange.token.is_first_token](const change::Any& change, auto answer, auto go_on) {
        services.change_with_consent(change, answerer_of_change(reply, std::move(answer), std::move(go_on)), consent,
                                     needs_majority);
    };
}

void make_change(const Exchange& exchange, const change::Any& change, std::function<json::object(const Map&)> answer,
                 std::function<void()> go_on) {
    change_maker(exchange)(change, std::move(answer), std::move(go_on));
}

void make_change(const Exchange& exchange, const change::Any& change, const char* done, std::function<void()> go_on) {
    make_change(
        exchange, change,
        [done](const Map& /*map*/) {
            return json::object{{"status", done}};
        },
        std::move(go_on));
}

}  // namespace tandem::gateway
