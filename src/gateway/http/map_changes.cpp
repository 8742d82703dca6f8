#include "gateway/http/map_changes.hpp"

#include <boost/json/serialize.hpp>

namespace tandem::gateway {

namespace json = boost::json;

void make_change(const Exchange& exchange, const change::Any& change, std::function<json::object(const Map&)> answer) {
    const auto on_result = [reply = exchange.reply, answer = std::move(answer)](const ChangeResult& result) {
        if (result.kind == ChangeResult::Kind::made) return reply.json(json::serialize(answer(*result.map)));
        const bool refused = result.kind == ChangeResult::Kind::refused;
        reply.problem(refused ? Status::conflict : Status::service_unavailable, result.detail);
    };
    Services& services = exchange.services;
    services.control.change(change, services.back_here<ChangeResult>(on_result), exchange.reply.while_awaited());
}

void make_change(const Exchange& exchange, const change::Any& change, const char* done) {
    make_change(exchange, change, [done](const Map& /*map*/) { return json::object{{"status", done}}; });
}

}  // namespace tandem::gateway
