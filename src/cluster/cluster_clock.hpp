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
    // `read_at` is by that box's steady clock, which tells a step of its clock from a change in the delay.
    void take_reading(BoxId box, WallTime wall, Instant read_at, Instant now) {
        constexpr Duration least_step = std::chrono::milliseconds(50);
        const Offsets taken{wall.time_since_epoch() - now.time_since_epoch(),
                            wall.time_since_epoch() - read_at.time_since_epoch()};
        Offsets& known = offsets_.try_emplace(box, taken).first->second;
        const bool has_stepped = taken.from_its_own - known.from_its_own >= least_step;
        const Duration before = has_stepped ? offset() : Duration{};
        known = taken;
        if (has_stepped && offset() - before >= least_step) stepped_ += offset() - before;
    }
    void forget(BoxId box) { offsets_.erase(box); }

    // With fewer than three readings, one wrong clock can decide.
    [[nodiscard]] bool has_median() const { return offsets_.size() >= 3; }

    // Of two middle readings it takes the earlier, because a logged time that ran ahead cannot be taken back.
    [[nodiscard]] Duration offset() const {
        if (offsets_.empty()) return {};
        boost::container::small_vector<Duration, 16> sorted;
        for (const auto& [box, offsets] : offsets_) sorted.push_back(offsets.from_ours);
        const auto middle = sorted.begin() + static_cast<std::ptrdiff_t>((sorted.size() - 1) / 2);
        std::ranges::nth_element(sorted, middle);
        return *middle;
    }
    [[nodiscard]] WallTime time(Instant now) const { return WallTime(now.time_since_epoch() + offset()); }
    // How far steps of the boxes' clocks have moved it forward, in all.
    [[nodiscard]] Duration stepped() const { return stepped_; }

private:
    // Of a box's clock, from steady clocks.
    struct Offsets {
        Duration from_ours{};
        Duration from_its_own{};
    };

    boost::container::flat_map<BoxId, Offsets> offsets_;
    Duration stepped_{};
};

}  // namespace tandem
