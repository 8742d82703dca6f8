// Runs the system's tools for the faults that need them.
#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include "base/os/child.hpp"

namespace tandem::bench {

// Throws unless the command succeeds. Its output goes to standard error, to keep the report clean.
inline void run_tool(const std::vector<std::string>& words) {
    os::Child child({.program = words.front(),
                     .arguments = {words.begin() + 1, words.end()},
                     .descriptors = {{.in_parent = STDERR_FILENO, .in_child = STDOUT_FILENO}}});
    if (const int status = child.wait(); status != 0) {
        throw std::runtime_error(fmt::format("`{}` ended with {}", fmt::join(words, " "), os::describe_exit(status)));
    }
}

}  // namespace tandem::bench
