// Batching by load. Waking a node or sending a packet costs tens of microseconds however little it carries, so a lane
// rests after each cycle in proportion to how many of those it caused: not at all when idle, longer when busy. Beyond
// that it keeps a beat with the other lanes, and every second beat if even that is too much.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.hpp"

namespace tandem {

class Pace {
public:
    struct Beat {
        Instant start;
        Instant journal_step;
        Instant release_step;
    };

    void note_cycle(std::uint64_t wakeups, Duration cpu_time) {
        const std::uint64_t beyond_few = wakeups - std::min(wakeups, few_wakeups);
        const Duration earned = rest_per_wakeup * (wakeups + 2 * beyond_few);
        // Both are bounded, so that one burst, such as a new map, does not slow the cycles after it.
        rest_ += (std::min(earned, 2 * longest_rest) - rest_) / 8;
        work_ += (std::min(cpu_time, period_) - work_) / 16;
        // A cycle of twice the length takes about 1.6 times the work, so the two bounds leave a margin between them.
        if (period_ == beat && work_ > beat * 6 / 10) {
            period_ = 2 * beat;
            work_ = beat;
        } else if (period_ != beat && work_ < beat * 8 / 10) {
            period_ = beat;
            work_ = beat / 2;
        }
    }

    [[nodiscard]] Duration rest() const { return rest_ < shortest_rest ? Duration{} : rest_; }
    [[nodiscard]] bool keeps_the_beat() const { return rest_ > longest_rest; }

    // Beats fall on multiples of the cluster's clock. A lane that is late for one joins it at once.
    Beat next_beat(Instant now, WallTime wall) {
        const Duration into = wall.time_since_epoch() % period_;
        const Duration release = period_ * 5 / 6;
        // The cluster's clock wobbles, which must not bring the same beat twice.
        const bool is_over = into >= release || now - into < last_start_ + beat / 2;
        const Instant start = last_start_ = now - into + (is_over ? period_ : Duration{});
        return {start, start + period_ / 3, start + release};
    }

private:
    static constexpr Duration rest_per_wakeup{80};
    // Further ones count three times. A lane with many peers would otherwise settle at a packet for each message.
    static constexpr std::uint64_t few_wakeups = 8;
    static constexpr Duration shortest_rest{250};
    static constexpr Duration longest_rest{2000};
    static constexpr Duration beat{9000};

    Duration rest_{};
    Duration work_{};
    Duration period_ = beat;
    Instant last_start_ = Instant::min();
};

}  // namespace tandem
