// For times that come from a file or another box, and so may be anything.
#pragma once

#include <algorithm>

#include "base/ids.hpp"

namespace tandem {

// Within 36,000 years of 1970, where no sum or difference of a few times can overflow.
inline WallTime bounded(WallTime time) {
    constexpr Duration farthest(std::int64_t{1} << 60);
    return std::clamp(time, WallTime(-farthest), WallTime(farthest));
}

inline void postpone_time(WallTime& time, Duration by) {
    time = bounded(time) + by;
}

}  // namespace tandem
