#include "gateway/http/routes.hpp"

#include <array>

namespace tandem::gateway {
namespace {

using boost::beast::http::verb;
using enum TokenRole;
using enum Object;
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

// A late copy of such a command could undo one that came after it, unless it names a version.
constexpr Route versioned(Route route) {
    route.can_undo_another = true;
    return route;
}

constexpr auto routes = std::to_array<Route>({
    {verb::post, "/v1/processes/*/*/inputs/*", post_input, send, producers, "", limits::message_bytes},
    {verb::post, "/v1/inputs", post_inputs, send, producers, "modules", limits::batch_bytes},
    {verb::get, "/v1/processes/*/*", get_process, read, processes, "state enum_names"},
    {verb::get, "/v1/processes/*/*/log", get_log, read, processes},
    even_out_of_touch({verb::get, "/v1/processes/*/*/output", get_output, read, processes, "after eras keepalive"}),
    {verb::post, "/v1/outputs", post_outputs, read, processes, "keepalive", limits::batch_bytes},
    {verb::get, "/v1/outputs", get_outputs, read, processes, "prefix types keepalive"},
    {verb::get, "/v1/consumers", list_consumers, read, processes},
    {verb::get, "/v1/consumers/*", get_consumer, read, consumer},
    versioned({verb::put, "/v1/consumers/*", create_consumer, send, consumer}),
    versioned({verb::delete_, "/v1/consumers/*", remove_consumer, admin, consumer}),
    even_out_of_touch({verb::get, "/v1/consumers/*/output", get_consumer_output, read, consumer,
                       "after keepalive part enum_names encoded"}),
    {verb::post, "/v1/consumers/*/ack", post_acknowledgement, send, consumer, "part"},
    {verb::get, "/v1/processes", list_processes, read, processes, "prefix parked sort after limit"},
    {verb::get, "/v1/waiting", list_waiting, read, processes, "prefix older_ms after limit"},
    {verb::get, "/v1/states", get_states, read, processes, "prefix fields mail"},
    {verb::post, "/v1/query", post_query, read, processes, "columns enum_names"},
    {verb::get, "/v1/producers", list_producers, read, cluster},
    {verb::get, "/v1/producers/*", get_producer, read, producers, "process prefix"},
    {verb::get, "/v1/producers/*/position", get_position, read, producers},
    {verb::put, "/v1/producers/*/position", raise_position, send, producers},
    {verb::put, "/v1/producers/*/refusals", keep_refusals, send, producers},
    {verb::get, "/v1/producers/*/refusals", get_refusals, send, producers},
    {verb::post, "/v1/producers/*/refusals/ack", acknowledge_refusals, send, producers},
    {verb::get, "/v1/tables/*", get_table, read, cluster},
    {verb::get, "/v1/services", list_services, read, cluster},
    {verb::get, "/v1/schema", get_schema, read, nothing, "encoded module message"},
    {verb::get, "/v1/openapi.json", get_openapi, read, nothing},
    even_in_an_outage({verb::post, "/v1/session", post_session, read, nothing, "bearer"}),
    of_the_map({verb::delete_, "/v1/session", end_session, read, nothing}),
    even_out_of_touch({verb::get, "/v1/login/provider", get_sign_in, anyone, nothing}),
    even_in_an_outage({verb::get, "/v1/caller", get_caller, read, nothing}),

    even_in_an_outage({verb::get, "/v1/status", get_status, read, cluster}),
    even_in_an_outage({verb::get, "/v1/history", get_history, read, cluster, "since_ms"}),
    even_in_an_outage({verb::get, "/v1/work", get_work, read, cluster}),
    even_in_an_outage({verb::get, "/metrics", get_metrics, read, cluster}),
    {verb::get, "/v1/ping", get_ping, anyone, nothing},
    {verb::get, "/v1/ready", get_ready, anyone, nothing, "safe"},
    of_the_map({verb::get, "/v1/map", get_map, read, cluster}),
    of_the_map({verb::get, "/v1/shards", get_shards, read, cluster}),

    versioned({verb::delete_, "/v1/processes/*/*", kill_process, admin, processes}),
    versioned({verb::post, "/v1/processes/*/*/erase", erase_process, admin, cluster}),
    versioned({verb::post, "/v1/processes/*/*/resume", resume_process, admin, processes}),
    versioned({verb::post, "/v1/resume", resume_all, admin, processes, "prefix"}),
    versioned({verb::post, "/v1/processes/*/*/cancel", cancel_process, admin, processes}),
    versioned({verb::post, "/v1/cancel", cancel_all, admin, processes, "prefix"}),
    versioned({verb::post, "/v1/kill", kill_all, admin, processes, "prefix"}),
    versioned({verb::delete_, "/v1/producers/*", forget_producer, admin, cluster}),
    versioned({verb::post, "/v1/deploy", post_deploy, admin, cluster, "check drop shared_objects same_numbers",
               limits::module_bytes}),
    versioned({verb::post, "/v1/rollback", post_rollback, admin, cluster, "check drop to"}),
    versioned({verb::put, "/v1/tables/*", put_table, admin, cluster, "", limits::table_json_bytes}),
    of_the_map(versioned({verb::put, "/v1/services/*", set_service, admin, cluster, "", limits::service_bytes})),
    of_the_map(versioned({verb::delete_, "/v1/services/*", remove_service, admin, cluster})),
    of_the_map(versioned({verb::post, "/v1/boxes", add_box, admin, cluster})),
    of_the_map(versioned({verb::post, "/v1/boxes/*/drain", drain_box, admin, cluster})),
    {verb::post, "/v1/split", post_split, admin, cluster},
    of_the_map(versioned({verb::put, "/v1/spares", put_spares, admin, cluster})),
    of_the_map({verb::post, "/v1/branch", post_branch, admin, cluster}),
    {verb::post, "/v1/upgrade", post_upgrade, admin, cluster},
    of_the_map(versioned({verb::delete_, "/v1/boxes/*", remove_box, admin, cluster})),
    of_the_map({verb::post, "/v1/boxes/*/wiped", post_wiped_box, admin, cluster}),
    even_in_an_outage(versioned({verb::post, "/v1/recover", post_recover, admin, cluster})),
    of_the_map(versioned({verb::post, "/v1/tokens", add_token, admin, cluster})),
    of_the_map({verb::get, "/v1/tokens", list_tokens, admin, cluster}),
    of_the_map(versioned({verb::delete_, "/v1/tokens/*", revoke_token, admin, cluster})),
    of_the_map(versioned({verb::put, "/v1/login", set_login, admin, cluster})),
    of_the_map({verb::get, "/v1/login", get_login, admin, cluster}),
    of_the_map(versioned({verb::delete_, "/v1/login", remove_login, admin, cluster})),

    {verb::post, "/v1/cuts", post_cut, admin, cluster, "follows owner"},
    {verb::post, "/v1/cuts/*/stored", note_stored_cut, admin, cluster, "taken_ms every_ms"},
    {verb::post, "/v1/cuts/*", keep_cut, admin, cluster},
    {verb::delete_, "/v1/cuts/*", drop_cut, admin, cluster},
    {verb::get, "/v1/cuts/*/*", get_cut_page, admin, cluster, "unit offset"},
    {verb::get, "/v1/erasures", get_ledger, admin, cluster, "hash"},
    {verb::get, "/v1/backups", get_backup_places, admin, cluster},
    {verb::post, "/v1/backups", put_backup_place, admin, cluster},
    {verb::get, "/v1/modules/*", get_module_file, admin, cluster},
    {verb::post, "/v1/restores/*", begin_restore, admin, cluster},
    {verb::post, "/v1/restores/*/modules", post_restore_module, admin, cluster, "", limits::module_bytes},
    {verb::put, "/v1/restores/*/*", put_restore_part, admin, cluster, "offset", limits::message_bytes},
    {verb::post, "/v1/restores/*/ledger", inherit_erasures, admin, cluster, "", limits::message_bytes},
    {verb::post, "/v1/restores/*/erasures", erase_in_restore, admin, cluster, "find", limits::message_bytes},
    {verb::post, "/v1/restores/*/purge", purge_after_restore, admin, cluster},
    {verb::post, "/v1/restores/*/end", finish_restore, admin, cluster},
    {verb::post, "/v1/release", post_release, admin, cluster},

    even_out_of_touch({verb::get, "/", get_dashboard_file, anyone, nothing}),
    even_out_of_touch({verb::get, "/dashboard/*", get_dashboard_file, anyone, nothing}),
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

std::span<const Route> all_routes() {
    return routes;
}

Need need_of(const Route& route, const Target& target) {
    Need need{route.role.value_or(admin), route.object};
    if (route.object == consumer) need.name = target.segments().at(2);
    // Without a process, it lists every process that the producer has sent to.
    if (route.handle == get_producer && !target.text("process")) need.object = processes;
    return need;
}

std::string processes_named_by(const Route& route, const Target& target) {
    if (route.pattern.starts_with("/v1/processes/")) return target.segments().at(2) + '/' + target.segments().at(3);
    return target.text("prefix").value_or("");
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
