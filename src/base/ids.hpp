// The names and numbers that every layer shares.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <string_view>

namespace tandem {

using BoxId = std::uint16_t;   // A place in the map's list of boxes. Never reused.
using LaneId = std::uint16_t;  // One of a host's threads. A shard has the same one on every box: see Map::lane_of.
using NodeId = std::uint16_t;  // Counted within a lane.
using ShardId = std::uint32_t;

enum class Epoch : std::uint32_t {};     // Raised when a shard's member changes or restarts. The first is 1.
enum class LogIndex : std::uint64_t {};  // The first entry is 1.

// One primary's time in office: an epoch, a round of voting within it, and the box that claimed it. So terms are
// ordered, and no two boxes claim the same one. What 0.4.0 logged has epoch zero.
enum class Term : std::uint64_t {};
using Round = std::uint16_t;

constexpr Term term_of(Epoch epoch, Round round, BoxId box = 0) {
    return Term{static_cast<std::uint64_t>(epoch) << 32U | std::uint64_t{round} << 16U | box};
}
// Each founding of the map's store, as after a blackout, raises every shard's epoch by so much.
inline constexpr std::uint32_t epochs_skipped = 16;

constexpr Epoch epoch_of(Term term) {
    return static_cast<Epoch>(static_cast<std::uint64_t>(term) >> 32U);
}
constexpr Round round_of(Term term) {
    return static_cast<Round>(static_cast<std::uint64_t>(term) >> 16U);
}
constexpr BoxId box_of(Term term) {
    return static_cast<BoxId>(term);
}
constexpr Epoch next(Epoch epoch) {
    return Epoch{static_cast<std::uint32_t>(epoch) + 1};
}
constexpr LogIndex operator+(LogIndex index, std::uint64_t count) {
    return LogIndex{static_cast<std::uint64_t>(index) + count};
}
constexpr LogIndex operator-(LogIndex index, std::uint64_t count) {
    return LogIndex{static_cast<std::uint64_t>(index) - count};
}
constexpr std::uint64_t operator-(LogIndex later, LogIndex earlier) {
    return static_cast<std::uint64_t>(later) - static_cast<std::uint64_t>(earlier);
}

// Names one entry for good, because a term has one primary. {0, 0} is a shard's empty beginning.
struct Position {
    Term term{};
    LogIndex index{};
    friend auto operator<=>(const Position&, const Position&) = default;
};

// One lane of one box, and the gateway thread beside it.
struct Endpoint {
    BoxId box = 0;
    LaneId lane = 0;
    friend auto operator<=>(const Endpoint&, const Endpoint&) = default;
};

using Duration = std::chrono::microseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;  // For timeouts; never logged.
using WallTime = std::chrono::sys_time<Duration>;                              // The cluster's clock.

inline Instant steady_now() {
    return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

// Processes whose keys share a part in braces are a *group*. Any other is a group of its own, under its whole name.
inline std::string_view group_of(std::string_view process) {
    const auto open = process.find('{');
    const auto close = open == std::string_view::npos ? open : process.find('}', open);
    if (close == std::string_view::npos || close == open + 1) return process;
    return {process.data() + open + 1, close - open - 1};
}

// Where a process named "type/key" lies among the ranges that shards own (layout.hpp).
using Point = std::uint32_t;
Point point_of(std::string_view process);

constexpr ShardId first_shard_at(Point point, std::uint64_t first_count) {
    return static_cast<ShardId>((point * first_count) >> 32U);
}
// In a cluster whose shards have never split.
inline ShardId first_shard_of(std::string_view process, std::uint32_t first_count) {
    return first_shard_at(point_of(process), first_count);
}

}  // namespace tandem
