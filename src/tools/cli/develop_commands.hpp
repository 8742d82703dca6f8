// The commands for those who write processes or clients in TypeScript. Each throws if it fails.
#pragma once

#include "tools/cli/session.hpp"

namespace tandem::cli {

struct BuildOptions {
    std::filesystem::path source;
    std::filesystem::path output;
    std::vector<std::filesystem::path> cpp_files;
    bool shared_objects = false;
};

// `tandem build`. This program becomes the compiler.
[[noreturn]] void build_module(const BuildOptions& options);

// `tandem schema`.
void print_schema(Session& session, bool as_typescript);
void print_openapi(Session& session);

}  // namespace tandem::cli
