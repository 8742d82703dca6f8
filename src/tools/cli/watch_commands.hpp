// The commands that look at the whole cluster. Each throws if it gets no answer.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tools/cli/session.hpp"

namespace tandem::cli {

// Returns whether the cluster is healthy. With `wait`, it looks again until it is or the timeout has passed.
bool status(Session& session, bool wait);

// One line: whether it is safe, and how many boxes it can lose.
std::string verdict_of(const boost::json::value& status);

struct PsOptions {
    std::string prefix;
    std::string sort = "name";
    std::string after;
    std::uint32_t limit = 50;
    bool parked = false;
    bool waiting = false;
    std::string older;  // With `waiting`: an age such as "1h".
};
void ps(Session& session, const PsOptions& options);
// Throws if some shard is missing from the answer.
void require_whole_list(const boost::json::value& listing);

struct TopOptions {
    std::string prefix;
    std::string sort = "cpu";
    std::uint32_t limit = 10;
    bool shards = false;
    double interval_seconds = 1;
    std::optional<std::uint64_t> count;  // By default one picture, or at a terminal no end.
};
void top(Session& session, const TopOptions& options);

struct HistoryLine {
    std::uint64_t at_ms = 0;
    std::string kind;
    std::string text;
};
// The incidents, actions and milestones of `GET /v1/history`, oldest first.
std::vector<HistoryLine> lines_of_history(const boost::json::value& history);

// By default all that is kept.
void history(Session& session, std::optional<double> hours);

}  // namespace tandem::cli
