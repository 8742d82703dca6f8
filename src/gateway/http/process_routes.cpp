// Reading and commanding one process.
#include <fmt/format.h>

#include <random>

#include "base/protocol_11.hpp"
#include "gateway/dispatch/commands.hpp"
#include "gateway/dispatch/state_reader.hpp"
#include "gateway/http/identity.hpp"
#include "gateway/http/json_fields.hpp"
#include "gateway/http/process_json.hpp"
#include "gateway/http/resumption.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"
#include "module/schema/json.hpp"

namespace tandem::gateway {
namespace {

void reply_not_running(const Reply& reply, std::string_view process) {
    reply.problem(Status::not_found, fmt::format("{} is not running", process));
}

// A process's JSON while it is being made. `add_state` may run on any thread.
struct Inspection {
    Buffer body;
    const schema::Schema* schema = nullptr;
    const schema::Process* type = nullptr;
    std::string state;
    schema::Problem problem;
    bool names_enumerators = false;

    void add_state() {
        body.append(R"(,"state":)");
        problem = names_enumerators ? schema::value_with_names(*schema, type->state, state, body)
                                    : schema::value_to_json(*schema, type->state, state, body);
    }

    void send(const Reply& reply) {
        if (problem) return reply.problem(Status::service_unavailable, *problem);
        body.append("}\n");
        reply.send({.body = body.view()});
    }
};

void reply_with_state(Services& services, const Reply& reply, const answer::State& state, std::string_view reach,
                      bool with_state, bool names_enumerators) {
    const auto inspection = std::make_shared<Inspection>();
    inspection->names_enumerators = names_enumerators;
    inspection->body.append("{");
    append_process_members(services, state.process, reach, inspection->body);
    if (!with_state) return inspection->send(reply);

    const std::string_view name = state.process.name;
    inspection->schema = services.catalog.find(state.module);
    if (inspection->schema != nullptr)
        inspection->type = inspection->schema->find_process(name.substr(0, name.find('/')));
    if (inspection->type == nullptr) {
        return reply.problem(Status::service_unavailable,
                             "this box has not yet heard of the process's module: try again");
    }
    if (!services.has_room_for_answer(state.state.size())) {
        return reply.problem(Status::too_many_requests, "too many large answers are waiting to be read: try again");
    }
    inspection->state = state.state;
    if (state.state.size() <= limits::turn_bytes) {
        inspection->add_state();
        return inspection->send(reply);
    }
    services.large_answer_bytes += inspection->state.size();
    services.offload([&services, inspection, reply] {
        inspection->add_state();
        services.post([&services, inspection, reply] {
            services.large_answer_bytes -= inspection->state.size();
            inspection->send(reply);
        });
    });
}

// `make` is given the process's name. The result starts the command, and may outlast the exchange.
std::function<void()> command_for(const Exchange& exchange, const std::function<request::Any(ByteView)>& make,
                                  const char* done) {
    const std::string process = exchange.process();
    const auto on_answer = [reply = exchange.reply, process, done](ShardId /*shard*/, const answer::Any& answer) {
        if (std::holds_alternative<answer::Done>(answer)) return reply.done(done);
        if (std::holds_alternative<answer::Held>(answer)) return reply.problem(Status::service_unavailable, is_held);
        if (std::holds_alternative<answer::MayBeRepeat>(answer)) {
            return reply.problem(Status::precondition_required, may_be_a_repeat);
        }
        if (std::holds_alternative<answer::Reused>(answer)) {
            return reply.problem(Status::unprocessable_entity, key_of_other_command);
        }
        if (const auto* refused = std::get_if<answer::Refused>(&answer)) {
            return reply.problem(Status::conflict, refused->detail);
        }
        reply_not_running(reply, process);
    };
    const auto on_end = [reply = exchange.reply](const std::vector<ShardId>& silent) {
        if (!silent.empty()) reply.failure(Failure::unknown);
    };
    return [=, &calls = exchange.services.calls(), is_bare = is_bare(exchange), consent = exchange.reply.consent()] {
        command_process(calls, {process, is_bare}, {.request = make(process), .consent = consent, .owner_of = process},
                        on_answer, on_end);
    };
}

}  // namespace

ProducerId once_for(const Exchange& exchange) {
    if (const auto key = exchange.header("Idempotency-Key")) return producer_id(unquoted_key(*key));
    std::random_device random;
    return ProducerId{std::uniform_int_distribution<std::uint64_t>()(random)};
}

bool is_bare(const Exchange& exchange) {
    return !exchange.header("Idempotency-Key");
}

void get_process(Exchange& exchange) {
    const std::string process = exchange.process();
    const bool with_state = exchange.target.flag("state").value_or(true);
    const auto on_answer = [&services = exchange.services, reply = exchange.reply, process,
                            reach = exchange.token.prefix, with_state,
                            names = exchange.target.flag("enum_names").value_or(false)](const answer::Any& answer) {
        if (const auto* refused = std::get_if<answer::Refused>(&answer)) {
            return reply.problem(Status::payload_too_large, refused->detail);
        }
        const auto* state = std::get_if<answer::State>(&answer);
        if (state == nullptr) return reply_not_running(reply, process);
        reply_with_state(services, reply, *state, reach, with_state, names);
    };
    if (!with_state) return exchange.ask(process, request::Read{process, false}, on_answer);
    read_state(exchange.services.calls(), process, caller_for(exchange.reply, on_answer));
}

void kill_process(Exchange& exchange) {
    const auto kill = [once = once_for(exchange)](ByteView process) { return request::Kill{process, once}; };
    command_for(exchange, kill, "killed")();
}

void cancel_process(Exchange& exchange) {
    require_steering(exchange);
    const auto cancel = [once = once_for(exchange)](ByteView process) { return request::Cancel{process, once}; };
    command_for(exchange, cancel, "cancelled")();
}

void resume_process(Exchange& exchange) {
    const std::string process = exchange.process();
    const Resumption resumption(exchange);
    const auto resume = command_for(exchange, std::bind_front(&Resumption::request_for, resumption), "resumed");
    if (resumption.caller().empty()) return resume();
    if (!exchange.services.calls().speaks(since::named_callers))
        throw Refusal("caller: this needs `tandem upgrade` first", Status::conflict);
    exchange.ask(process, request::NameCaller{process, resumption.caller()},
                 [resume](const answer::Any& /*done*/) { resume(); });
}

}  // namespace tandem::gateway
