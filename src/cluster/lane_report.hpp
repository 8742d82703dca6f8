// What a lane tells the control plane: every 50 ms, and at once when it has a new petition.
// A report replaces the one before, so a petition is repeated until the map answers it, and losing one is harmless.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "protocol/node_frames.hpp"

namespace tandem {

// Asks for a change to one shard's plan. Void unless the shard is still in `epoch`.
struct Petition {
    enum class Kind : std::uint8_t {
        born,       // An unborn shard committed its first entry: mark all members complete. Same epoch.
        complete,   // Joiner `box` has the state and the log on disk: mark it complete. Same epoch.
        rejoin,     // The copy on `box` is damaged: make it a joiner, or recover if no other member is complete.
        recovered,  // `box` has rebuilt the shard on its disk: make it the complete primary and add joiners.
        lost,       // Recovery heard every keeper and found a hole. Changes nothing; status shows it.
        slow_copy,  // The copy to joiner `box` crawls while acknowledgements wait: have two other boxes make it.
    };
    Kind kind = Kind::born;
    ShardId shard = 0;
    Epoch epoch{};
    BoxId box = 0;
    friend bool operator==(const Petition&, const Petition&) = default;
};

// A peer owes this lane an answer, and has been silent or behind for that long.
struct Stall {
    BoxId box = 0;
    Duration length{};
};

// Keeps the longest for each box.
inline void note_stall(std::vector<Stall>& stalls, BoxId box, Duration length) {
    auto known = std::ranges::find(stalls, box, &Stall::box);
    if (known == stalls.end()) known = stalls.insert(known, {box});
    known->length = std::max(known->length, length);
}

struct LaneReport {
    static constexpr Duration worth_reporting{100'000};  // Of a stall or a lag.

    std::vector<Petition> petitions;
    std::vector<Stall> stalls;
    std::vector<Stall> copy_lags;  // The arrears of repairs, by source. Those of its own disk name this box.
    Duration disk_stall{};         // The age of the oldest journal write that is not yet synced.
    Duration node_lag{};           // For how long the slowest node has owed work.
};

// For status and metrics, about once a second.
struct LaneFigures {
    struct Node {
        std::uint32_t primaries = 0;
        std::uint32_t backups = 0;
        std::uint32_t restarts = 0;
    };
    std::vector<Node> nodes;
    std::vector<from_node::Census> censuses;  // Of the shards that this lane leads.
    std::uint64_t events_logged = 0;          // This and the following counters count from the host's start.
    std::uint64_t messages_taken = 0;
    std::uint64_t requests_refused = 0;
    std::uint64_t frames_dropped = 0;
    std::uint64_t journal_bytes = 0;
    std::uint64_t snapshots_saved = 0;
    std::uint64_t bytes_copied = 0;
    std::uint64_t divergences = 0;
    Duration longest_commit{};  // This and the next cover the time since the last figures.
    Duration longest_turn{};
    std::vector<std::string> alerts;  // The latest few divergences and damaged copies, in words.
};

}  // namespace tandem
