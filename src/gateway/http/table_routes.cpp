// Shared tables over HTTP. A value can be large, so it is converted on a helper thread.
#include <fmt/format.h>

#include "gateway/dispatch/table_setter.hpp"
#include "gateway/http/http_consent.hpp"
#include "gateway/http/routes.hpp"
#include "module/schema/json.hpp"

namespace tandem::gateway {
namespace {

const schema::Table& table_in(const Exchange& exchange) {
    const schema::Schema* const schema = exchange.services.catalog.current();
    if (schema == nullptr) throw Refusal(no_code_yet, Status::not_found);
    const std::string& name = exchange.target.segments().at(2);
    const schema::Table* const table = schema->find_table(name);
    if (table == nullptr) throw Refusal(schema::explain_unknown_table(*schema, name), Status::not_found);
    return *table;
}

void report(const Reply& reply, const TableResult& result) {
    using enum TableResult::Kind;
    if (result.kind == done) return reply.json(fmt::format(R"({{"status":"set","version":{}}})", result.version));
    if (result.kind == refused) return reply.problem(Status::bad_request, result.detail);
    reply.problem(Status::service_unavailable, result.kind == held ? is_held : result.detail);
}

// An empty message stands for the type's defaults.
schema::Problem describe(const schema::Schema& schema, const schema::Table& table, ByteView message, Buffer& json) {
    Buffer defaults;
    if (message.empty()) {
        if (schema::Problem problem = message_from_json(schema, table.value, "{}", defaults)) return problem;
        message = defaults.view();
    }
    if (schema::fingerprint_in(message) != table.value.fingerprint)
        return "the table's value is for another module. Try again if a deploy is under way, or else set the table";
    return value_to_json(schema, table.value.type, message.substr(schema::fingerprint_size), json);
}

}  // namespace

void put_table(Exchange& exchange) {
    Services& services = exchange.services;
    if (!exchange.passes([&] { table_in(exchange); })) return;
    const schema::Table& table = table_in(exchange);
    if (!services.map().modules.deploying.empty())
        throw Refusal("a deploy is under way; try again when it has ended", Status::service_unavailable);
    services.offload([&services, &table, &schema = *services.catalog.current(), reply = exchange.reply,
                      consent = exchange.reply.consent(), json = std::move(exchange.body)] {
        Buffer converted;
        schema::Problem problem = message_from_json(schema, table.value, json, converted);
        if (converted.size() > limits::message_bytes + schema::fingerprint_size)
            problem = fmt::format("a table of {} bytes is over the limit of 1 MiB", converted.size());
        const auto set = [&services, &table, &schema, reply, consent, problem,
                          message = std::string(converted.view())] {
            if (problem) return reply.problem(Status::bad_request, *problem);
            const auto on_end = [&services, &schema, reply](const TableResult& result) {
                if (result.kind != TableResult::Kind::refused) return report(reply, result);
                if_still_running(services, &schema, reply, [reply, result] { report(reply, result); });
            };
            set_table(services.calls(), table.name, message, on_end, consent);
        };
        services.post([&services, &schema, reply, set] { if_still_running(services, &schema, reply, set); });
    });
}

void get_table(Exchange& exchange) {
    Services& services = exchange.services;
    if (!exchange.passes([&] { table_in(exchange); })) return;
    const schema::Table& table = table_in(exchange);
    const auto on_answer = [&services, &table, &schema = *services.catalog.current(),
                            reply = exchange.reply](const answer::Any& answer) {
        const auto* const found = std::get_if<answer::Table>(&answer);
        if (found == nullptr) return reply.failure(Failure::unknown);
        services.offload(
            [&services, &table, &schema, reply, version = found->version, message = std::string(found->message)] {
                Buffer value;
                const schema::Problem problem = describe(schema, table, message, value);
                services.post([reply, problem, version,
                               json = fmt::format("{{\"version\":{},\"value\":{}}}\n", version, value.view())] {
                    if (problem) return reply.problem(Status::service_unavailable, *problem);
                    reply.send({.body = json, .headers = etag_header(version)});
                });
            });
    };
    services.calls().call(0, request::ReadTable{table.name}, caller_for(exchange.reply, on_answer));
}

}  // namespace tandem::gateway
