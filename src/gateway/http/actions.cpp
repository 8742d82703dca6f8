#include "gateway/http/actions.hpp"

#include <fmt/format.h>

namespace tandem::gateway {
namespace {

constexpr std::size_t most_recorded_bytes = 300;

bool is_action(const Route& route, const Target& target) {
    // A backup or a restore is recorded as it begins, and not for each of its steps.
    const bool is_step = route.handle == keep_cut || route.handle == drop_cut || route.handle == put_restore_part ||
                         route.handle == post_restore_module || route.handle == note_stored_cut ||
                         route.handle == put_backup_place || route.handle == inherit_erasures ||
                         route.handle == erase_in_restore || route.handle == purge_after_restore;
    // The cuts of a backup that follows would push every other action out of the history within two hours.
    if (route.handle == post_cut && target.flag("follows").value_or(false)) return false;
    return route.role == TokenRole::admin && route.method != boost::beast::http::verb::get && !is_step &&
           !target.flag("check").value_or(false);
}

}  // namespace

void record_if_action(const Route& route, std::string_view target, Exchange& exchange) {
    if (!is_action(route, exchange.target)) return;
    Services& services = exchange.services;
    OperatorAction action{
        services.control.now(), exchange.token.name, services.config.boxes.at(services.config.self).name,
        fmt::format("{} {}", std::string_view(to_string(route.method)), target.substr(0, most_recorded_bytes))};
    // A route that takes a larger body takes code or users' data, which the history must not hold.
    const bool has_arguments = route.body_bytes == limits::command_bytes && exchange.body.starts_with('{');
    if (has_arguments && exchange.body.size() <= most_recorded_bytes) action.request += " " + exchange.body;
    exchange.reply.before_sending([&services, action](Status status, const std::function<void()>& go_on) mutable {
        if (to_status_class(status) == boost::beast::http::status_class::client_error) return go_on();
        action.status = static_cast<std::uint16_t>(status);
        services.control.record(action, [&services, go_on] { services.post(go_on); });
    });
}

void get_history(Exchange& exchange) {
    constexpr std::uint64_t latest_ms = std::uint64_t{1} << 50U;
    const std::chrono::milliseconds since(std::min(exchange.target.count("since_ms").value_or(0), latest_ms));
    Services& services = exchange.services;
    services.control.history(
        WallTime(since),
        services.back_here<std::string>([reply = exchange.reply](const std::string& json) { reply.json(json); }));
}

}  // namespace tandem::gateway
