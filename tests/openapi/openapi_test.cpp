// The description agrees with the table of routes and with the module. try-public-tools tests it against a cluster.
#include <gmock/gmock.h>

#include <boost/json.hpp>
#include <regex>
#include <sstream>

#include "gateway/http/routes.hpp"
#include "gateway/openapi/description.hpp"
#include "support/test_cluster.hpp"

namespace tandem::gateway {
namespace {

namespace json = boost::json;
using QueriesByRoute = std::map<std::string, std::set<std::string>>;

const json::value& resolve(const json::value& description, const json::value& reference) {
    return description.at_pointer(reference.at("$ref").as_string().subview(1));
}

// The dashboard's files are no interface, and the rest is for the commands alone.
bool is_private(std::string_view pattern) {
    return std::regex_search(std::string(pattern),
                             std::regex("^/($|dashboard|v1/(backups|cuts|erasures|modules|restores))"));
}

TEST(Routes, AreAllDescribedWithTheirParameters) {
    QueriesByRoute served;
    for (const Route& route : all_routes()) {
        if (is_private(route.pattern)) continue;
        std::istringstream words{std::string(route.parameters)};
        auto& queries = served[std::string(to_string(route.method)) + ' ' + std::string(route.pattern)];
        queries = {std::istream_iterator<std::string>(words), {}};
        // For the C++ client and the bridges alone.
        for (const char* internal : {"encoded", "module", "message", "modules"}) queries.erase(internal);
    }
    served["DELETE /v1/session"].emplace("session");  // Every route takes it, to go with a cookie.
    const json::value description = describe_in_openapi(nullptr);
    QueriesByRoute described;
    for (const auto& [path, operations] : description.at("paths").as_object()) {
        for (const auto& [method, operation] : operations.as_object()) {
            std::string name(method);
            std::ranges::transform(name, name.begin(), [](unsigned char letter) { return std::toupper(letter); });
            auto& queries =
                described[name + ' ' + std::regex_replace(std::string(path), std::regex("\\{\\w+\\}"), "*")];
            if (!operation.as_object().contains("parameters")) continue;
            for (const json::value& reference : operation.at("parameters").as_array()) {
                const json::value& parameter = resolve(description, reference);
                if (parameter.at("in") == "query") queries.emplace(parameter.at("name").as_string());
            }
        }
    }
    EXPECT_THAT(described, testing::ContainerEq(served)) << "describe the route in src/gateway/openapi/routes.json";
}

TEST(Description, HasTheRunningModulesTypes) {
    const support::TestCluster cluster({.module = KINDS});
    const json::value description = cluster.tandem({"schema", "--openapi"}).json();
    const auto body_of = [&](std::string_view path, std::string_view method) {
        const json::value& operation = description.at("paths").at(path).at(method);
        return resolve(description, operation.at_pointer("/requestBody/content/application~1json/schema"));
    };
    const json::value plain = body_of("/v1/processes/keeper/{key}/inputs/Plain", "post").at("properties");
    EXPECT_EQ(plain.at("tiny"), json::parse(R"({"type":"integer","format":"int32","minimum":-128,"maximum":127})"));
    EXPECT_EQ(resolve(description, plain.at("mode")).at("enum"), json::parse("[0,1,7]"));
    EXPECT_EQ(resolve(description, plain.at("tree")).at_pointer("/properties/children/items"), plain.at("tree"));
    EXPECT_EQ(plain.at("ids").at("type"), "array");
    EXPECT_EQ(plain.at("all").at_pointer("/anyOf/1/type"), "null") << "a generated client would send it empty";
    EXPECT_EQ(body_of("/v1/tables/supply", "put").at_pointer("/properties/volts/format"), "float");
}

}  // namespace
}  // namespace tandem::gateway
