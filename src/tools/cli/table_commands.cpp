#include "tools/cli/table_commands.hpp"

#include <fmt/format.h>

#include <iostream>
#include <iterator>

#include "io/config/text_file.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

std::string path_of(const std::string& table) {
    return "/v1/tables/" + rest::percent_encode(table);
}

}  // namespace

void set_table(Session& session, const std::string& name, const std::filesystem::path& file) {
    std::string json = file == "-" ? std::string(std::istreambuf_iterator<char>(std::cin), {}) : read_text_file(file);
    const rest::Response response = session.change({"PUT", path_of(name), std::move(json)});
    session.report(response,
                   fmt::format("Every process now has version {} of {}.", count_at(response.json(), "version"), name));
}

// The value is cut out as text, so that each number can be set again exactly as it is.
void get_table(Session& session, const std::string& name) {
    constexpr std::string_view key = R"("value":)";
    const rest::Response response = session.ask({.target = path_of(name)});
    const std::string_view body = response.body;
    const std::size_t start = body.find(key) + key.size();
    session.report(response, body.substr(start, body.rfind('}') - start));
}

}  // namespace tandem::cli
