// Periodic work that falls on whole multiples of the clock shares its wake-ups with all other work that does.
#pragma once

#include "base/ids.hpp"

namespace tandem {

// The first multiple of `step` that is later than `time`.
constexpr Instant next_multiple(Instant time, Duration step) {
    return Instant((time.time_since_epoch() / step + 1) * step);
}

// The last that is not.
constexpr Instant last_multiple(Instant time, Duration step) {
    return next_multiple(time, step) - step;
}

}  // namespace tandem
