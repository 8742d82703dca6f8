// How many processes a Tick may wake for timers, and how many for broadcasts. A storm of either gets the time that the
// node has to spare, so that inputs do not queue behind it (journal/storms.md). Only a primary has a use for this.
#pragma once

#include <algorithm>
#include <utility>

#include "base/ids.hpp"

namespace tandem::runtime {

class TickPace {
public:
    // Work that has been put off for `late` no longer gives way: the least that it gets doubles with each `patience`.
    [[nodiscard]] std::size_t runs(Duration late, Duration patience) const {
        return std::max(runs_, least_runs << std::clamp<std::int64_t>(late / patience, 0, most_doublings));
    }

    // `is_behind` if the last Tick had to leave some work.
    void on_asked(WallTime at, WallTime now, bool is_behind) {
        if (asked_for_ > now) asked_for_ = std::max(at, now);
        is_behind_ = is_behind;
    }

    // An entry without the Tick was logged before the host had heard of it, so its time shows how far behind the node
    // was. A long beat does not show so, since that has no entries in it.
    void on_entry(WallTime now, bool has_tick) {
        if (now >= wary_until_) runs_ = std::max(runs_, usual_runs);
        if (!has_tick) {
            is_late_ |= now - longest_lag > asked_for_;
            return;
        }
        asked_for_ = WallTime::max();
        if (std::exchange(is_late_, false)) {
            runs_ = std::max(runs_ / 2, least_runs);
            wary_until_ = now + wary_for;
        } else if (is_behind_ || runs_ < usual_runs) {
            // Backups and receivers get their part of the work only later, so a quick rise would overshoot again.
            runs_ = std::min(runs_ + runs_ / (now < wary_until_ ? 8 : 2), least_runs << most_doublings);
        } else {
            runs_ -= (runs_ - usual_runs + 7) / 8;
        }
    }

private:
    static constexpr std::size_t least_runs = 32;
    static constexpr std::size_t usual_runs = 256;
    static constexpr std::int64_t most_doublings = 7;
    static constexpr Duration longest_lag{15'000};  // Well under the 50 ms at which inputs are held back.
    static constexpr Duration wary_for{1'000'000};

    std::size_t runs_ = usual_runs;
    WallTime asked_for_ = WallTime::max();
    WallTime wary_until_;
    bool is_behind_ = false;
    bool is_late_ = false;
};

}  // namespace tandem::runtime
