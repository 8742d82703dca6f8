// What a lane tells the control plane: every 50 ms, and at once when it has a new petition.
// A report replaces the one before, so a petition is repeated until the map answers it, and losing one is harmless.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "cluster/map/shard_plan.hpp"
#include "protocol/node_frames.hpp"

namespace tandem {

// A peer owes this lane an answer, and has not given it for that long.
// A lane that stands aside names only its own box, with the time for which its links have gone on failing.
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
    static constexpr Duration worth_reporting{100'000};  // Of a stall.

    std::vector<Petition> petitions;
    std::vector<Stall> stalls;
    Duration disk_stall{};      // The age of the oldest journal write that is not yet synced.
    bool stands_aside = false;  // See replication/own_links.hpp.
    std::vector<ShardId>
        stuck_shards;  // It leads them, they are short of members, and they cannot commit or lack room.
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
    std::uint64_t erased_through = 0;  // Every erasure up to that number is complete here.
    WallTime replay_since;             // Filled in by the host.
    Duration longest_commit{};         // This and the next cover the time since the last figures.
    Duration longest_turn{};
    std::vector<std::string> alerts;  // The latest few divergences and damaged copies, in words.

    // The figures can gain no field, so the status knows a disk in its reserve by these words, as 0.6.0 has them.
    static constexpr std::string_view full_disk_alert =
        "the disk is nearly full, so make room on it. A shard takes no inputs unless three of its members have "
        "room, and this host stops if the disk fills up";
    [[nodiscard]] bool has_full_disk() const { return std::ranges::count(alerts, full_disk_alert) != 0; }
};

}  // namespace tandem
