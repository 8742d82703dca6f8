// How busy a box and its shards are.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.hpp"

namespace tandem {

// One look at a shard that a lane leads.
struct LedShard {
    ShardId shard = 0;
    std::uint64_t events = 0;  // Logged since the last look.
    LogIndex done{};           // Committed and executed.
    bool pushes_back = false;  // It takes no inputs and fires no timers for now.
    bool rations = false;      // Its node is at work, and makes slow events wait in their processes' mail.
    std::optional<std::uint64_t> ended_names_bytes;
};

struct ShardLoad {
    ShardId shard = 0;
    bool is_led = false;  // False if it has just been handed to another box.
    bool is_overloaded = false;
    std::uint64_t events_per_second = 0;
    std::optional<std::uint64_t> ended_names_bytes;
};

// Where the processes lie.
struct StateFigures {
    std::uint64_t budget_bytes = 0;
    std::uint64_t memory_bytes = 0;
    std::uint64_t cold_bytes = 0;
};

// Of a lane, or of a whole box.
struct LoadFigures {
    std::uint32_t percent = 0;  // How near the busiest part is to its limit.
    std::vector<ShardLoad> shards;
    StateFigures state;
};

// What the coordinator needs in order to place copies for boxes that are down.
struct BoxUsage {
    struct Rate {
        ShardId shard = 0;
        std::uint64_t events_per_second = 0;
    };
    bool lacks_room = false;  // For copies beyond its own share.
    std::vector<Rate> rates;  // Only 0.6.1 sends any, and only it reads them.
};

}  // namespace tandem
