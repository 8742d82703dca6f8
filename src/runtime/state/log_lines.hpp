// The latest lines that a process has written with ctx.log. No handler can read them.
#pragma once

#include <vector>

#include "protocol/requests.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {

struct LogLines {
    std::vector<LogLine> lines;  // Oldest first.

    void add(WallTime now, std::string_view text) {
        const std::uint64_t number = lines.empty() ? 1 : lines.back().number + 1;
        if (lines.size() >= limits::log_lines) lines.erase(lines.begin());
        lines.push_back({number, now, std::string(text.substr(0, limits::log_line_bytes))});
    }
};

}  // namespace tandem::runtime
