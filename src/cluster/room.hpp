// How much room a box has for more work. This is the one measure by which primaries move, and by which a box paces
// its own work (journal/work-follows-room.md). It decides only speed, never an answer.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.hpp"

namespace tandem {

// Of a whole box, in hundredths of a core. A box that cannot measure them counts as one idle core.
struct Cores {
    static constexpr Duration look_interval = std::chrono::milliseconds(100);

    std::uint32_t all = 100;  // That it may use, by its configuration and its container's quota.
    std::uint32_t idle = 100;
    std::uint32_t stolen = 0;  // By other tenants of the hardware.
    std::uint32_t upkeep = 0;  // Spent on loading, replaying and saving copies, which can give way.

    // Of the time that the box asks for. One that asks for little is not judged by so small a sample.
    [[nodiscard]] std::uint32_t theft_percent() const {
        return 100 * stolen / std::max({all - std::min(idle, all), all / 3, stolen, 1U});
    }
    // What urgent work could still have. An idle core would be stolen from as the busy ones are.
    [[nodiscard]] std::uint32_t spare() const { return std::min(idle + upkeep, all) * (100 - theft_percent()) / 100; }
    [[nodiscard]] std::uint32_t percent(std::uint32_t part) const { return 100 * part / std::max(all, 1U); }
};

enum class Shortage : std::uint8_t { none, cores, links };

// The shares of the time in which a lane's thread did not sleep.
struct LaneTime {
    std::uint32_t running_percent = 0;
    std::uint32_t waiting_percent = 0;  // It was ready to run, and had no core.
};

// What a lane leads, and how much it should.
struct Share {
    std::uint32_t capacity_percent = 100;  // Of a sound lane's.
    std::uint32_t primaries = 0;
    std::uint64_t load = 0;  // About the bytes that they log in a second.
    bool is_burdened =
        false;  // It has lost capacity, or leads for a box that has. Any other lane keeps its own shards.

    [[nodiscard]] double strain(double more_load = 0) const {
        return (static_cast<double>(load) + more_load) / std::max(capacity_percent, 1U);
    }
};

// As one lane sees it, over the last few looks. A single stall or burst does not show in it.
struct Room {
    static constexpr Duration long_delay = std::chrono::milliseconds(40);
    static constexpr int ample = 50;   // More ease than this makes no difference.
    static constexpr int enough = 16;  // For being given work, which others may be giving too.

    Cores cores;
    LaneTime lane;
    Duration lane_delay{};  // How late its turns come.
    Duration link_delay{};  // How late more than two thirds of its links are.
    Share share;

    // Of the box's cores or of the lane's thread, whichever has less.
    [[nodiscard]] int spare_percent() const {
        const std::uint32_t awake = std::min(lane.running_percent + lane.waiting_percent, 100U);
        return static_cast<int>(std::min(cores.percent(cores.spare()), 100 - awake));
    }
    [[nodiscard]] bool is_full() const { return spare_percent() < 12; }
    [[nodiscard]] bool is_late() const { return std::max(lane_delay, link_delay) >= long_delay; }
    [[nodiscard]] bool loses_cores() const { return cores.percent(cores.stolen) >= 25 || lane.waiting_percent >= 40; }
    [[nodiscard]] Shortage shortage() const {
        if (is_full() || loses_cores() || lane_delay >= long_delay) return Shortage::cores;
        return link_delay >= long_delay ? Shortage::links : Shortage::none;
    }
    [[nodiscard]] bool is_short() const { return shortage() != Shortage::none; }

    // One figure by which to compare boxes, from -25 to `ample`. It is the spare percentage, less what delays work
    // even beside a spare core. Moving work away gives a box no stolen core back, so that part cannot swing.
    [[nodiscard]] int ease() const {
        const auto taken = static_cast<int>(std::min(cores.theft_percent() + lane.waiting_percent, 100U));
        const Duration delay = std::clamp(std::max(lane_delay, link_delay), long_delay / 2, 2 * long_delay);
        const auto for_delay = static_cast<int>(80 * (delay - long_delay / 2) / long_delay);
        return std::max(std::min(spare_percent(), ample) - taken / 2 - for_delay, -ample / 2);
    }
};

// The primaries that a lane has handed over for room, by cause.
struct Moves {
    std::uint64_t for_cores = 0;
    std::uint64_t for_links = 0;
    std::uint64_t for_a_node = 0;   // The shard's inputs waited for it, though the box may have had idle cores.
    std::uint64_t to_even_out = 0;  // It led for boxes that were down or short.
};

}  // namespace tandem
