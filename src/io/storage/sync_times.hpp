#pragma once

#include "base/ids.hpp"

namespace tandem::storage {

// How long the journal's last 64 writes took with their marks, until the lane saw that they had ended. Zero before the
// first.
struct SyncTimes {
    Duration median{};
    Duration slow{};  // One in ten took longer.
};

}  // namespace tandem::storage
