// Batching by load. Waking a node or sending a packet costs tens of microseconds however little it carries, so a lane
// rests after each cycle in proportion to how many of those it caused: not at all when idle, longer when busy.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.hpp"

namespace tandem {

class Pace {
public:
    static constexpr Duration beat{9000};
    static constexpr Duration journal_step = beat * 20 / 100;
    static constexpr Duration release_step = beat * 75 / 100;

    void note_cycle(std::uint64_t wakeups) {
        // Bounded, so that one burst, such as a new map, does not slow the cycles after it.
        const Duration earned = std::min<Duration>(rest_per_wakeup * wakeups, 2 * longest_rest);
        rest_ += (earned - rest_) / 8;
    }

    [[nodiscard]] Duration rest() const { return rest_ < shortest_rest ? Duration{} : rest_; }
    [[nodiscard]] bool keeps_the_beat() const { return rest_ > longest_rest; }

    // Beats fall on multiples of the cluster's clock. A lane that is late for one joins it at once.
    static Instant next_beat(Instant now, WallTime wall) {
        const Duration into = wall.time_since_epoch() % beat;
        return into < release_step ? now - into : now - into + beat;
    }

private:
    static constexpr Duration rest_per_wakeup{80};
    static constexpr Duration shortest_rest{250};
    static constexpr Duration longest_rest{3000};

    Duration rest_{};
};

}  // namespace tandem
