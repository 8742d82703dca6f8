// What the checks of a deploy share: which types of two modules stand for each other, and a list of what is wrong.
#pragma once

#include <fmt/format.h>

#include "module/schema/evolution.hpp"

namespace tandem::schema {

using Lines = std::vector<std::string>;

// Several process types may accept one message.
inline void add_once(Lines& lines, std::string line) {
    if (std::ranges::count(lines, line) == 0) lines.push_back(std::move(line));
}

inline Problem problem_of(const Lines& lines) {
    return lines.empty() ? Problem() : fmt::format("{}", fmt::join(lines, "\n"));
}

// Calls `visit(earlier, later)` for each process type that both modules have.
void for_each_shared_type(const Schema& running, const Schema& next, const auto& visit) {
    for (const Process& earlier : running.processes()) {
        if (const Process* later = next.find_process(earlier.name)) visit(earlier, *later);
    }
}

// Calls `visit(sent, later)` for each message that goes to `receiver` by its name, with no hook. `later` may be null.
void for_each_unhooked_message(const Schema& running, const Process& earlier, const Schema& next,
                               const Process& receiver, Drops drops, const auto& visit) {
    for (const Message& sent : earlier.accepts) {
        if (is_dropped(drops, sent.name) || find_message_hook(running, sent, next, receiver)) continue;
        visit(sent, find_accepted(receiver, sent.name));
    }
}

}  // namespace tandem::schema
