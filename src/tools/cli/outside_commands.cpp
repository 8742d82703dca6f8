#include "tools/cli/outside_commands.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <boost/algorithm/string/trim.hpp>
#include <boost/json.hpp>
#include <sstream>

#include "io/config/text_file.hpp"
#include "tools/cli/name_pattern.hpp"
#include "tools/cli/terminal.hpp"
#include "tools/launch/installation.hpp"

namespace tandem::cli {
namespace {

std::string service_path(const std::string& name) {
    return "/v1/services/" + rest::percent_encode(name);
}

std::string consumer_path(const std::string& name) {
    return "/v1/consumers/" + rest::percent_encode(name);
}

boost::json::array header_lines(const std::filesystem::path& file) {
    boost::json::array lines;
    std::istringstream text(read_text_file(file));
    for (std::string line; std::getline(text, line);) {
        boost::trim(line);
        if (!line.empty()) lines.emplace_back(line);
    }
    return lines;
}

std::string joined_types(const boost::json::value& consumer) {
    std::vector<std::string_view> types;
    for (const boost::json::value& type : list_at(consumer, "types")) types.emplace_back(type.as_string());
    return types.empty() ? "all" : fmt::format("{}", fmt::join(types, ","));
}

}  // namespace

void set_service(Session& session, const ServiceOptions& options) {
    boost::json::object body{{"url", options.url}};
    if (!options.header_file.empty()) body["headers"] = header_lines(options.header_file);
    if (!options.ca_file.empty()) body["ca"] = read_text_file(options.ca_file);
    if (options.at_once) body["at_once"] = *options.at_once;
    if (options.quota_bytes) body["quota_bytes"] = *options.quota_bytes;
    const rest::Response response = session.change({"PUT", service_path(options.name), serialize(body)});
    const bool is_declared = field(response.json(), "declared") == true;
    session.report(response, fmt::format("Calls to {} now go to {}.{}", options.name, options.url,
                                         is_declared ? "" : " The running module declares no service of that name."));
}

void list_services(Session& session) {
    const rest::Response response = session.ask({.target = "/v1/services"});
    if (session.wants_json()) return say_json(response.body);
    const boost::json::value answer = response.json();
    Table table;
    table.add({"NAME", "URL", "AT ONCE", "WAITING", "FAILING", "LAST FAILURE"});
    for (const boost::json::value& service : list_at(answer, "services")) {
        const bool is_set = !field(service, "url").is_null();
        table.add({text_at(service, "name"), is_set ? text_at(service, "url") : "not set, so its calls wait",
                   grouped(count_at(service, "at_once")), grouped(count_at(service, "waiting")),
                   grouped(count_at(service, "failing")), text_at(service, "last_failure")});
    }
    table.print();
}

void remove_service(Session& session, const std::string& name) {
    session.report(session.change({"DELETE", service_path(name)}),
                   fmt::format("Removed {}. Its calls wait until it is set again, or until they time out.", name));
}

void set_consumer(Session& session, const ConsumerOptions& options) {
    boost::json::object body;
    if (options.prefix) {
        body = {{"prefix", *options.prefix}, {"types", boost::json::value_from(options.types)}};
    } else {
        const rest::Response known = session.client().call({.target = consumer_path(options.name)});
        if (known.status == 404) throw std::runtime_error("there is no such consumer: give --prefix to make it");
        if (!known.ok()) throw std::runtime_error(known.problem());
        body = {{"prefix", field(known.json(), "prefix")}, {"types", field(known.json(), "types")}};
    }
    if (options.quota_bytes) body["quota_bytes"] = *options.quota_bytes;
    session.report(
        session.change({"PUT", consumer_path(options.name), serialize(body)}),
        fmt::format("{} keeps the records of {}* until they are acknowledged.", options.name, text_at(body, "prefix")));
}

void list_consumers(Session& session) {
    const rest::Response response = session.ask({.target = "/v1/consumers"});
    if (session.wants_json()) return say_json(response.body);
    const boost::json::value answer = response.json();
    Table table;
    table.add({"NAME", "PROCESSES", "TYPES", "RECORDS", "BYTES", "OLDEST", "QUOTA"});
    for (const boost::json::value& consumer : list_at(answer, "consumers")) {
        table.add({text_at(consumer, "name"), escape_stars(text_at(consumer, "prefix")) + "*", joined_types(consumer),
                   grouped(count_at(consumer, "records")), grouped(count_at(consumer, "bytes")),
                   grouped(count_at(consumer, "age_ms") / 1000) + " s",
                   fmt::format("{}%", count_at(consumer, "quota_percent"))});
    }
    table.print();
}

void delete_consumer(Session& session, const std::string& name) {
    session.report(session.change({"DELETE", consumer_path(name)}), fmt::format("Deleted {} and its backlog.", name));
}

void become_bridge(const SessionOptions& session, std::vector<std::string> arguments) {
    // Unlike arguments, these are not shown to the machine's other users. NOLINTBEGIN(concurrency-mt-unsafe)
    if (!session.cluster_file.empty()) ::setenv("TANDEM_CLUSTER", session.cluster_file.c_str(), 1);
    if (!session.token.empty()) ::setenv("TANDEM_TOKEN", session.token.c_str(), 1);
    // NOLINTEND(concurrency-mt-unsafe)
    std::string program = bridge_program();
    std::vector<char*> words{program.data()};
    for (std::string& argument : arguments) words.push_back(argument.data());
    words.push_back(nullptr);
    ::execv(program.c_str(), words.data());
    throw std::system_error(errno, std::generic_category(), "cannot run " + program);
}

}  // namespace tandem::cli
