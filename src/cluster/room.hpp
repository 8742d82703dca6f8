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

    // What urgent work could still have. An idle core would be stolen from as the busy ones are.
    [[nodiscard]] std::uint32_t spare() const {
        const std::uint64_t wanted = std::max({all - std::min(idle, all), all / 2, stolen, 1U});
        return static_cast<std::uint32_t>(std::min(idle + upkeep, all) * (wanted - stolen) / wanted);
    }
    [[nodiscard]] std::uint32_t percent(std::uint32_t part) const { return 100 * part / std::max(all, 1U); }
};

enum class Shortage : std::uint8_t { none, cores, links };

// As one lane sees it, over the last few looks. A single stall or burst does not show in it.
struct Room {
    static constexpr Duration long_delay = std::chrono::milliseconds(40);

    Cores cores;
    std::uint32_t waiting_percent = 0;  // Of the time, the lane was ready to run and had no core.
    Duration lane_delay{};              // How late its turns come.
    Duration link_delay{};              // How late more than two thirds of its links are.

    [[nodiscard]] Shortage shortage() const {
        const bool lacks_cores = cores.percent(cores.spare()) < 12 || cores.percent(cores.stolen) >= 25;
        if (lacks_cores || waiting_percent >= 40 || lane_delay >= long_delay) return Shortage::cores;
        return link_delay >= long_delay ? Shortage::links : Shortage::none;
    }
    [[nodiscard]] bool is_short() const { return shortage() != Shortage::none; }
};

}  // namespace tandem
