#include "tools/cli/develop_commands.hpp"

#include <unistd.h>

#include <system_error>

#include "tools/cli/terminal.hpp"
#include "tools/launch/installation.hpp"
#include "tools/scaffold/client_types.hpp"
#include "tools/scaffold/scaffold.hpp"

namespace tandem::cli {

void build_module(const BuildOptions& options) {
    std::vector<std::string> words{"node", typescript_folder(installation_prefix()) / "compiler.cjs"};
    if (options.shared_objects) words.emplace_back("--shared-objects");
    words.insert(words.end(), {options.source, options.output});
    words.insert(words.end(), options.cpp_files.begin(), options.cpp_files.end());
    std::vector<char*> arguments;
    arguments.reserve(words.size() + 1);
    for (std::string& word : words) arguments.push_back(word.data());
    arguments.push_back(nullptr);
    ::execvp(arguments[0], arguments.data());
    throw std::system_error(errno, std::generic_category(),
                            "`tandem build` needs Node 18 or later, and cannot run node");
}

void print_schema(Session& session, bool as_typescript) {
    if (!as_typescript) return say_json(session.ask({.target = "/v1/schema"}).body);
    const schema::Schema schema(session.ask({.target = "/v1/schema?encoded=true"}).body);
    for (const std::string& line : client_types(schema)) say_line(line);
}

void print_openapi(Session& session) {
    say_json(session.ask({.target = "/v1/openapi.json"}).body);
}

}  // namespace tandem::cli
