// Every HTTP endpoint, with what it takes to be let in. docs/http.md describes them.
#pragma once

#include <boost/beast/http/verb.hpp>

#include "gateway/http/exchange.hpp"
#include "gateway/limits.hpp"

namespace tandem::gateway {

struct Route {
    boost::beast::http::verb method;
    std::string_view pattern;
    void (*handle)(Exchange&);
    std::optional<TokenRole> role;  // Empty if it needs no token, and so must reveal nothing.
    Object object = Object::cluster;
    std::string_view parameters;
    std::size_t body_bytes = limits::command_bytes;
    bool works_out_of_touch = false;
    Judging judging = Judging::by_current_map;
    bool concerns_only_the_map = false;
    bool can_undo_another = false;
};

// Null if there is none.
const Route* find_route(boost::beast::http::verb method, const Target& target);
std::span<const Route> all_routes();
// For a route that has a role.
Need need_of(const Route& route, const Target& target);
// The name or the prefix that the request is about, or nothing.
std::string processes_named_by(const Route& route, const Target& target);
// For an Allow header. Empty if no route has that path.
std::string methods_for(const Target& target);

// Makes a command take effect once, however often the gateway sends it, or a client that gives a key.
ProducerId once_for(const Exchange& exchange);
// The client has given no key, so nothing tells its command from a repeat of an earlier one. A version does not: the
// repeat is answered 412, and its client then sends it again with the new version.
bool is_bare(const Exchange& exchange);
constexpr std::string_view key_of_other_command = "this Idempotency-Key was used for a different command";
constexpr std::string_view may_be_a_repeat =
    "this may be a repeat of a command that has already acted on the process. If it is a new one, give it an "
    "Idempotency-Key";

// Throws a Refusal unless the cluster's protocol can list and cancel waiting handlers.
void require_steering(const Exchange& exchange);

CutId new_cut_id();

void post_input(Exchange& exchange);
void post_inputs(Exchange& exchange);
void get_process(Exchange& exchange);
void get_log(Exchange& exchange);
void get_output(Exchange& exchange);
void post_outputs(Exchange& exchange);
void get_outputs(Exchange& exchange);
void create_consumer(Exchange& exchange);
void get_consumer(Exchange& exchange);
void get_consumer_output(Exchange& exchange);
void post_acknowledgement(Exchange& exchange);
void list_consumers(Exchange& exchange);
void remove_consumer(Exchange& exchange);
void list_processes(Exchange& exchange);
void kill_process(Exchange& exchange);
void erase_process(Exchange& exchange);
void resume_process(Exchange& exchange);
void resume_all(Exchange& exchange);
void list_waiting(Exchange& exchange);
void cancel_process(Exchange& exchange);
void cancel_all(Exchange& exchange);
void kill_all(Exchange& exchange);
void list_producers(Exchange& exchange);
void get_producer(Exchange& exchange);
void get_position(Exchange& exchange);
void raise_position(Exchange& exchange);
void keep_refusals(Exchange& exchange);
void get_refusals(Exchange& exchange);
void acknowledge_refusals(Exchange& exchange);
void forget_producer(Exchange& exchange);
void get_status(Exchange& exchange);
void get_history(Exchange& exchange);
void get_ping(Exchange& exchange);
void get_ready(Exchange& exchange);
void get_map(Exchange& exchange);
void get_shards(Exchange& exchange);
void get_schema(Exchange& exchange);
void get_openapi(Exchange& exchange);
void get_metrics(Exchange& exchange);
void get_work(Exchange& exchange);
void get_dashboard_file(Exchange& exchange);
void post_session(Exchange& exchange);
void end_session(Exchange& exchange);
void post_deploy(Exchange& exchange);
// Throws a Refusal if the request names another version, before a module is uploaded and checked in vain.
void require_version_of_code(const Exchange& exchange);
// What `post_deploy` does once it has read the request. A module that a cluster has run is not checked again.
void deploy_file(Services& services, const Reply& reply, const DeployOrder& order, std::string file,
                 ModuleOrigin origin);
void post_rollback(Exchange& exchange);
void get_states(Exchange& exchange);
void post_query(Exchange& exchange);
void get_table(Exchange& exchange);
void put_table(Exchange& exchange);
void list_services(Exchange& exchange);
void set_service(Exchange& exchange);
void remove_service(Exchange& exchange);
void post_cut(Exchange& exchange);
void keep_cut(Exchange& exchange);
void drop_cut(Exchange& exchange);
void note_stored_cut(Exchange& exchange);
void get_cut_page(Exchange& exchange);
void get_module_file(Exchange& exchange);
void get_ledger(Exchange& exchange);
void get_backup_places(Exchange& exchange);
void put_backup_place(Exchange& exchange);
void begin_restore(Exchange& exchange);
void inherit_erasures(Exchange& exchange);
void erase_in_restore(Exchange& exchange);
void purge_after_restore(Exchange& exchange);
void post_restore_module(Exchange& exchange);
void put_restore_part(Exchange& exchange);
void finish_restore(Exchange& exchange);
void post_release(Exchange& exchange);
void add_box(Exchange& exchange);
void drain_box(Exchange& exchange);
void post_split(Exchange& exchange);
void put_spares(Exchange& exchange);
void post_branch(Exchange& exchange);
void post_upgrade(Exchange& exchange);
void remove_box(Exchange& exchange);
void post_wiped_box(Exchange& exchange);
void post_recover(Exchange& exchange);
void add_token(Exchange& exchange);
void list_tokens(Exchange& exchange);
void revoke_token(Exchange& exchange);
void set_login(Exchange& exchange);
void get_login(Exchange& exchange);
void remove_login(Exchange& exchange);
void get_sign_in(Exchange& exchange);
void get_caller(Exchange& exchange);

}  // namespace tandem::gateway
