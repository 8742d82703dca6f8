#include "gateway/http/map_changes.hpp"

#include <boost/json/serialize.hpp>

namespace tandem::gateway {

namespace json = boost::json;

void make_change(const Exchange& exchange, const change::Any& change, std::function<json::object(const Map&)> answer,
                 std::function<void()> go_on) {
    const auto on_result = [reply = exchange.reply, answer = std::move(answer),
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
    exchange.services.change_with_consent(change, on_result, exchange.reply.consent(), !exchange.token.is_first_token);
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
