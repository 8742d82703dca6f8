// The cluster's time, as a box has it.
#pragma once

#include "base/ids.hpp"

namespace tandem {

struct ClockReading {
    WallTime time;
    Duration stepped{};  // How far steps of the boxes' clocks have moved it forward since this box started.
};

}  // namespace tandem
