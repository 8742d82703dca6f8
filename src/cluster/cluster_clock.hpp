// The cluster's time: the median of this box's clock and its neighbours', so that no one box can move it.
// A reading is taken as of its arrival, so delay can make the clock late but never early.
#pragma once

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include "base/ids.hpp"

namespace tandem {

class ClusterClock {
public:
    // A dead box's last reading stays, since dropping it would let fewer wrong clocks outvote the rest.
    void take_reading(BoxId box, WallTime wall, Instant now) {
        offsets_[box] = wall.time_since_epoch() - now.time_since_epoch();
    }
    void forget(BoxId box) { offsets_.erase(box); }

    // With fewer than three readings, one wrong clock can decide.
    [[nodiscard]] bool has_median() const { return offsets_.size() >= 3; }

    // Of two middle readings it takes the earlier, because a logged time that ran ahead cannot be taken back.
    [[nodiscard]] Duration offset() const {
        if (offsets_.empty()) return {};
        boost::container::small_vector<Duration, 16> sorted;
        for (const auto& [box, offset] : offsets_) sorted.push_back(offset);
        const auto middle = sorted.begin() + static_cast<std::ptrdiff_t>((sorted.size() - 1) / 2);
        std::ranges::nth_element(sorted, middle);
        return *middle;
    }
    [[nodiscard]] WallTime time(Instant now) const { return WallTime(now.time_since_epoch() + offset()); }

private:
    boost::container::flat_map<BoxId, Duration> offsets_;
};

}  // namespace tandem
