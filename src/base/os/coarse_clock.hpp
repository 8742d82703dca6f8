// A steady clock that moves only every few milliseconds, and costs a fraction of `steady_now` to read.
#pragma once

#include "base/ids.hpp"
#include "base/os/cpu_clock.hpp"

namespace tandem::os {

inline Instant coarse_now() {
    return Instant(std::chrono::duration_cast<Duration>(cpu_time(CLOCK_MONOTONIC_COARSE)));
}

}  // namespace tandem::os
