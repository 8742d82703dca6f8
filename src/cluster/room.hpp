// How much room a box has for more work. This is the one measure by which primaries move, and by which a box paces
// its own work (journal/work-follows-room.md). It decides only speed, never an answer.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/work.hpp"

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

    [[nodiscard]] std::uint32_t awake_percent() const { return std::min(running_percent + waiting_percent, 100U); }
};

// What a lane has to do, and how fast it does it. A shard's *load* is about the bytes that it logs in a second.
struct Share {
    // On top of logging and following the shard, which counts as 1 (journal/work-follows-room.md).
    static constexpr double cost_of_leading = 4;
    // Longer than a storm, in which a short box logs least, and so would seem to have the least to do.
    static constexpr Duration follows_traffic_in = std::chrono::seconds(10);

    std::uint32_t capacity_percent = 100;  // Of a sound lane's speed.
    std::uint32_t primaries = 0;
    std::uint64_t led = 0;       // The load of those,
    std::uint64_t logged = 0;    // and of all its copies.
    std::uint64_t cost = 0;      // Picoseconds of its thread for each byte of work. Zero unless it is busy.
    bool is_overworked = false;  // It has been full for a while, and is robbed or keeps work waiting.
    bool is_slowed = false;
    bool is_burdened = false;  // It is slowed, or leads for a box that is. Any other lane keeps its own shards.
    bool is_pressed = false;   // Its own repairs give way.

    // In proportion to the time that it needs for its work, if it also leads so much more.
    [[nodiscard]] double strain(double more_load = 0) const {
        const double work = static_cast<double>(logged) + cost_of_leading * (static_cast<double>(led) + more_load);
        return work / std::max(capacity_percent, 1U);
    }
};

// As one lane sees it, over the last few looks. A single stall or burst does not show in it.
struct Room {
    static constexpr Duration long_delay = std::chrono::milliseconds(40);

    Cores cores;
    LaneTime lane;
    Duration lane_delay{};  // How late its turns come.
    Duration link_delay{};  // How late more than two thirds of its links are.
    Share share;

    // Of the box's cores or of the lane's thread, whichever has less.
    [[nodiscard]] int spare_percent() const {
        return static_cast<int>(std::min(cores.percent(cores.spare()), 100 - lane.awake_percent()));
    }
    [[nodiscard]] bool is_full() const { return spare_percent() < 12; }
    [[nodiscard]] bool is_late() const { return std::max(lane_delay, link_delay) >= long_delay; }
    [[nodiscard]] bool loses_cores() const { return cores.percent(cores.stolen) >= 25 || lane.waiting_percent >= 40; }
    [[nodiscard]] Shortage shortage() const {
        if (is_full() || loses_cores() || lane_delay >= long_delay) return Shortage::cores;
        return link_delay >= long_delay ? Shortage::links : Shortage::none;
    }
    [[nodiscard]] bool is_short() const { return shortage() != Shortage::none; }
    // One figure for its lateness.
    [[nodiscard]] Duration delay() const {
        return std::max({lane_delay, link_delay, share.is_overworked ? long_delay : Duration{}});
    }
};

// Why a lane that is slowed goes on leading a shard. The names in the status are those of the enumerators.
enum class Hindrance : std::uint8_t {
    no_better_backup,      // Those that could lead would have about as much strain, or more.
    no_ready_backup,       // Each is loading, behind, or a spare.
    backups_out_of_touch,  // Those that are ready are missed, or far later than this lane's other links.
    changing_term,
    just_came,
    own_work,  // It is most of what fills the lane, and would fill any other.
    little_work,
};
BOOST_DESCRIBE_ENUM(Hindrance, no_better_backup, no_ready_backup, backups_out_of_touch, changing_term, just_came,
                    own_work, little_work)

// The primaries that a lane has handed over for room since its host's start, by cause.
struct Moves {
    std::uint64_t for_cores = 0;
    std::uint64_t for_links = 0;
    std::uint64_t for_a_node = 0;   // The shard's inputs waited for it, though the box may have had idle cores.
    std::uint64_t to_even_out = 0;  // It led for boxes that were down or short.
    std::uint64_t came_back = 0;    // So many of all those were led here again at once.
    work::By<Hindrance> kept;       // Those that it leads now, if it is slowed.
};

}  // namespace tandem
