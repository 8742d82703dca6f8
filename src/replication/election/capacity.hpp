// How fast a lane gets work done, as a percentage of a sound one's speed (journal/work-follows-room.md).
//
// Stolen cores and lateness *slow* it. That shows at once and fades slowly, because a box that was short a moment ago
// is likely to be so again. It may also just need more time for its work than its partners do, as on an older machine.
// That is known only roughly, so it decides where shards go, but is no reason for any to leave.
#pragma once

#include "cluster/room.hpp"

namespace tandem {

class Capacity {
public:
    // What this lane's own figures are set against.
    struct Partners {
        Duration common_delay{};      // A third of them are at least this late.
        std::uint64_t good_cost = 0;  // A third have no higher `Share::cost`. Zero if none knows its own.
        std::uint32_t best_capacity = 100;
    };

    // In the time that has passed it has had that room, and done that much work, as `Share::strain` counts it.
    void look(const Room& room, double work, const Partners& partners, Duration passed);

    [[nodiscard]] std::uint32_t percent() const;
    // From when it is a fifth below its best partner until that is only a tenth.
    [[nodiscard]] bool is_slowed() const { return is_slowed_; }
    // As in Share.
    [[nodiscard]] std::uint64_t cost() const;

private:
    void follow_theft(double percent, Duration passed);
    [[nodiscard]] double percent_left_by_theft() const;

    double latest_theft_percent_ = 0;
    double recent_theft_percent_ = 0;
    double theft_percent_ = 0;
    double promptness_ = 1;  // The part of its speed that its lateness leaves.
    double awake_percent_ = 0;
    double work_in_a_second_ = 0;
    std::uint64_t good_cost_ = 0;
    bool is_slowed_ = false;
};

}  // namespace tandem
