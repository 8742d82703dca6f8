// When a sweep must next wake a process at rest, in two bytes. It may say too early a time, but never too late a one.
// Times here are served times, which go on only while a shard sweeps.
#pragma once

#include <algorithm>

#include "base/ids.hpp"

namespace tandem::runtime {

class SweepMark {
public:
    // Never.
    SweepMark() = default;
    SweepMark(WallTime expiry, WallTime now) {
        if (expiry != WallTime::max()) bits_ = is_set | step_of(std::clamp(expiry, now, now + furthest * step));
    }

    [[nodiscard]] bool is_never() const { return bits_ == 0; }
    [[nodiscard]] bool is_due(WallTime now) const {
        const unsigned steps_left = (bits_ - step_of(now)) % steps;
        return !is_never() && (steps_left == 0 || steps_left > furthest);
    }

private:
    static constexpr Duration step = std::chrono::seconds(8);
    static constexpr unsigned steps = 0x8000;  // Then the count starts again.
    static constexpr unsigned is_set = steps;
    static constexpr unsigned furthest = steps / 2;

    static unsigned step_of(WallTime time) { return static_cast<unsigned>(time.time_since_epoch() / step) % steps; }

    std::uint16_t bits_ = 0;
};

}  // namespace tandem::runtime
