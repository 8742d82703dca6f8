#include "gateway/openapi/description.hpp"

#include <fmt/core.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/check.hpp"
#include "base/version.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/openapi/json_schemas.hpp"

namespace tandem::gateway {
namespace {

namespace json = boost::json;
using boost::beast::http::verb;

json::object reference(std::string_view section, std::string_view name) {
    return {{"$ref", fmt::format("#/components/{}/{}", section, name)}};
}

void complete(json::object& operation, const Route& route) {
    json::object& responses = operation["responses"].as_object();
    if (route.method != verb::get && (route.concerns_only_the_map || route.object == Object::cluster)) {
        json::value pending = responses.at("200");
        pending.at("description") = "It is in force, but not yet on three disks";
        responses["202"] = std::move(pending);
    }
    responses["default"] = reference("responses", "Problem");
    if (!route.role) {
        operation["security"] = json::array{};
        return;
    }
    operation["description"] = fmt::format("It needs the role {}.", word_for(*route.role));
    json::array& parameters = operation.emplace("parameters", json::array{}).first->value().as_array();
    parameters.emplace_back(reference("parameters", "Tandem-History"));
    if (route.can_undo_another) parameters.emplace_back(reference("parameters", "If-Match"));
}

// Adds an operation for each input, state and table of a module. Each is a copy of the one that takes any.
class TypedOperations {
public:
    TypedOperations(const schema::Schema& module, json::object& description)
        : module_(module),
          paths_(description["paths"].as_object()),
          components_(description["components"].as_object()["schemas"].as_object()),
          schemas_(module, components_) {}

    void add_all() {
        for (const schema::Process& process : module_.processes()) add(process);
        for (const schema::Table& table : module_.tables()) add(table);
        for (const schema::Message& message : module_.messages()) schemas_.of(message.type);  // Records and replies.
    }

private:
    void add(const schema::Process& process) {
        const std::string path = fmt::format("/v1/processes/{}/{{key}}", process.name);
        json::object read = copy("/v1/processes/{type}/{key}", "get", {"type", "enum_names"}, process.name);
        answer_with(read, "TandemProcess", "state", process.state);
        put(path, "get", "get_" + process.name, std::move(read));
        for (const schema::Message& message : process.accepts) {
            if (schema::check_not_internal(module_, process, message)) continue;
            json::object send =
                copy("/v1/processes/{type}/{key}/inputs/{message}", "post", {"type", "message"}, process.name);
            content_of(send["requestBody"]) = schemas_.of(message.type);
            put(path + "/inputs/" + message.name, "post", fmt::format("send_{}_{}", process.name, message.name),
                std::move(send));
        }
    }

    void add(const schema::Table& table) {
        json::object read = copy("/v1/tables/{name}", "get", {"name"}, "tables");
        answer_with(read, "TandemTable", "value", table.value.type);
        put("/v1/tables/" + table.name, "get", "read_table_" + table.name, std::move(read));
        json::object set = copy("/v1/tables/{name}", "put", {"name"}, "tables");
        content_of(set["requestBody"]) = schemas_.of(table.value.type);
        put("/v1/tables/" + table.name, "put", "set_table_" + table.name, std::move(set));
    }

    json::object copy(std::string_view path, std::string_view method, std::initializer_list<std::string_view> without,
                      std::string_view tag) {
        json::object operation = paths_.at(path).at(method).as_object();
        json::array& parameters = operation["parameters"].as_array();
        for (const std::string_view name : without)
            parameters.erase(std::ranges::find(parameters, json::value(reference("parameters", name))));
        operation["tags"] = json::array{tag};
        return operation;
    }

    // The general answer, with one of its members typed.
    void answer_with(json::object& operation, std::string_view general, std::string_view member, schema::TypeId type) {
        json::object answer = components_.at(general).as_object();
        answer["properties"].as_object()[member] = schemas_.of(type);
        content_of(operation["responses"].as_object()["200"]) = std::move(answer);
    }

    static json::value& content_of(json::value& body) { return body.at("content").at("application/json").at("schema"); }

    void put(const std::string& path, std::string_view method, const std::string& id, json::object operation) {
        operation["operationId"] = id;
        paths_.emplace(path, json::object{}).first->value().as_object()[method] = std::move(operation);
    }

    const schema::Schema& module_;
    json::object& paths_;
    json::object& components_;
    JsonSchemas schemas_;
};

}  // namespace

json::object describe_in_openapi(const schema::Schema* module) {
    json::object description = json::parse(openapi_routes).as_object();
    description["info"].as_object()["version"] = program_version();
    for (auto& [path, operations] : description["paths"].as_object()) {
        for (auto& [method, operation] : operations.as_object()) {
            const Route* const route =
                find_route(boost::beast::http::string_to_verb(boost::to_upper_copy(std::string(method))), Target(path));
            TANDEM_CHECK(route != nullptr);
            complete(operation.as_object(), *route);
        }
    }
    if (module != nullptr) TypedOperations(*module, description).add_all();
    return description;
}

void get_openapi(Exchange& exchange) {
    exchange.reply.json(json::serialize(describe_in_openapi(exchange.services.catalog.current())));
}

}  // namespace tandem::gateway
