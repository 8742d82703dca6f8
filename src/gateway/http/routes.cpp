#include "gateway/http/routes.hpp"

#include <array>

namespace tandem::gateway {
namespace {

using boost::beast::http::verb;
using enum TokenRole;
using enum Route::Scope;
constexpr std::optional<TokenRole> anyone;

constexpr Route even_out_of_touch(Route route) {
    route.works_out_of_touch = true;
    return route;
}

// For watching and recovering a cluster that has stopped.
constexpr Route even_in_an_outage(Route route) {
    route.judging = Judging::by_last_known_map;
    return even_out_of_touch(route);
}

// These mend a cluster in which nothing commits, so they must not wait for a shard to vouch for their client.
constexpr Route of_the_map(Route route) {
    route.concerns_only_the_map = true;
    return route;
}

constexpr auto routes = std::to_array<Route>({
    {verb::post, "/v1/processes/*/*/inputs/*", post_input, send, some_processes, "", limits::message_bytes},
    {verb::post, "/v1/inputs", post_inputs, send, some_processes, "", limits::batch_bytes},
    {verb::get, "/v1/processes/*/*", get_process, read, some_processes, "state enum_names"},
    {verb::get, "/v1/processes/*/*/log", get_log, read},
    even_out_of_touch(
        {verb::get, "/v1/processes/*/*/output", get_output, read, some_processes, "after eras keepalive"}),
    {verb::post, "/v1/outputs", post_outputs, read, some_processes, "keepalive", limits::batch_bytes},
    {verb::get, "/v1/outputs", get_outputs, read, some_processes, "prefix types keepalive"},
    {verb::get, "/v1/consumers", list_consumers, read},
    {verb::get, "/v1/consumers/*", get_consumer, read},
    {verb::put, "/v1/consumers/*", create_consumer, send},
    {verb::delete_, "/v1/consumers/*", remove_consumer, admin},
    even_out_of_touch(
        {verb::get, "/v1/consumers/*/output", get_consumer_output, read, some_processes, "after keepalive part"}),
    {verb::post, "/v1/consumers/*/ack", post_acknowledgement, send, some_processes, "part"},
    {verb::get, "/v1/processes", list_processes, read, some_processes, "prefix parked sort after limit"},
    {verb::get, "/v1/states", get_states, read, some_processes, "prefix fields mail"},
    {verb::get, "/v1/producers", list_producers, read, whole_cluster},
    {verb::get, "/v1/producers/*", get_producer, read, some_processes, "process prefix"},
    {verb::get, "/v1/producers/*/position", get_position, read},
    {verb::put, "/v1/producers/*/position", raise_position, send},
    {verb::get, "/v1/tables/*", get_table, read, whole_cluster},
    {verb::get, "/v1/services", list_services, read, whole_cluster},
    {verb::get, "/v1/schema", get_schema, read, some_processes, "encoded"},
    even_in_an_outage({verb::post, "/v1/session", post_session, read, some_processes, "bearer"}),
    of_the_map({verb::delete_, "/v1/session", end_session, read}),

    even_in_an_outage({verb::get, "/v1/status", get_status, read, whole_cluster}),
    even_in_an_outage({verb::get, "/v1/history", get_history, read, whole_cluster, "since_ms"}),
    even_in_an_outage({verb::get, "/metrics", get_metrics, read, whole_cluster}),
    {verb::get, "/v1/ping", get_ping, anyone},
    {verb::get, "/v1/ready", get_ready, anyone},
    of_the_map({verb::get, "/v1/map", get_map, read, whole_cluster}),
    of_the_map({verb::get, "/v1/shards", get_shards, read, whole_cluster}),

    {verb::delete_, "/v1/processes/*/*", kill_process, admin},
    {verb::post, "/v1/processes/*/*/erase", erase_process, admin, whole_cluster},
    {verb::post, "/v1/processes/*/*/resume", resume_process, admin},
    {verb::post, "/v1/resume", resume_all, admin, some_processes, "prefix"},
    {verb::delete_, "/v1/producers/*", forget_producer, admin, whole_cluster},
    {verb::post, "/v1/deploy", post_deploy, admin, whole_cluster, "check drop", limits::module_bytes},
    {verb::post, "/v1/rollback", post_rollback, admin, whole_cluster, "check drop to"},
    {verb::put, "/v1/tables/*", put_table, admin, whole_cluster, "", limits::table_json_bytes},
    of_the_map({verb::put, "/v1/services/*", set_service, admin, whole_cluster, "", limits::service_bytes}),
    of_the_map({verb::delete_, "/v1/services/*", remove_service, admin, whole_cluster}),
    of_the_map({verb::post, "/v1/boxes", add_box, admin, whole_cluster}),
    of_the_map({verb::post, "/v1/boxes/*/drain", drain_box, admin, whole_cluster}),
    {verb::post, "/v1/split", post_split, admin, whole_cluster},
    of_the_map({verb::put, "/v1/spares", put_spares, admin, whole_cluster}),
    {verb::post, "/v1/upgrade", post_upgrade, admin, whole_cluster},
    of_the_map({verb::delete_, "/v1/boxes/*", remove_box, admin, whole_cluster}),
    even_in_an_outage({verb::post, "/v1/recover", post_recover, admin, whole_cluster}),
    of_the_map({verb::post, "/v1/tokens", add_token, admin, whole_cluster}),
    of_the_map({verb::get, "/v1/tokens", list_tokens, admin, whole_cluster}),
    of_the_map({verb::delete_, "/v1/tokens/*", revoke_token, admin, whole_cluster}),

    {verb::post, "/v1/cuts", post_cut, admin, whole_cluster, "follows owner"},
    {verb::post, "/v1/cuts/*/stored", note_stored_cut, admin, whole_cluster, "taken_ms every_ms"},
    {verb::post, "/v1/cuts/*", keep_cut, admin, whole_cluster},
    {verb::delete_, "/v1/cuts/*", drop_cut, admin, whole_cluster},
    {verb::get, "/v1/cuts/*/*", get_cut_page, admin, whole_cluster, "unit offset"},
    {verb::get, "/v1/modules/*", get_module_file, admin, whole_cluster},
    {verb::post, "/v1/restores/*", begin_restore, admin, whole_cluster},
    {verb::post, "/v1/restores/*/modules", post_restore_module, admin, whole_cluster, "", limits::module_bytes},
    {verb::put, "/v1/restores/*/*", put_restore_part, admin, whole_cluster, "offset", limits::message_bytes},
    {verb::post, "/v1/restores/*/end", finish_restore, admin, whole_cluster},
    {verb::post, "/v1/release", post_release, admin, whole_cluster},

    even_out_of_touch({verb::get, "/", get_dashboard_file, anyone}),
    even_out_of_touch({verb::get, "/dashboard/*", get_dashboard_file, anyone}),
});

// HEAD is GET without the body, but a stream has no end from which to tell its length.
bool takes(const Route& route, verb method) {
    const bool is_stream = route.handle == get_output || route.handle == get_outputs ||
                           route.handle == get_consumer_output || route.handle == get_states;
    return route.method == method || (method == verb::head && route.method == verb::get && !is_stream);
}

}  // namespace

const Route* find_route(verb method, const Target& target) {
    const auto* found = std::ranges::find_if(
        routes, [&](const Route& route) { return takes(route, method) && target.matches(route.pattern); });
    return found == routes.end() ? nullptr : found;
}

void require_within_limits(const Grant& grant, const Route& route, const Target& target) {
    if (!grant.limits.is_narrow()) return;
    if (route.pattern.starts_with("/v1/consumers/*"))
        return require_consumer(grant, target.segments().at(2), route.method != verb::get);
    const bool is_for_inputs =
        route.handle == post_input || route.handle == post_inputs || route.handle == raise_position;
    if (is_for_inputs || (route.pattern.starts_with("/v1/producers/*") && !grant.limits.messages.empty()))
        return require_message(grant, {});
    if (route.handle != get_schema && route.pattern != "/v1/session") require_reading(grant);
}

std::string methods_for(const Target& target) {
    std::string methods;
    for (const Route& route : routes) {
        if (!target.matches(route.pattern)) continue;
        if (!methods.empty()) methods += ", ";
        methods += to_string(route.method);
        if (takes(route, verb::head)) methods += ", HEAD";
    }
    return methods;
}

}  // namespace tandem::gateway
