// Waits for a condition. A test should sleep for a fixed time only to let a fault last, or to see that nothing happens.
#pragma once

#include <thread>

#include "base/ids.hpp"

namespace tandem::support {

// Generous, because it only decides how long a failing test takes.
constexpr Duration patience = std::chrono::seconds(60);

template <typename Condition>
[[nodiscard]] bool eventually(Condition condition, Duration timeout = patience) {
    for (const Instant deadline = steady_now() + timeout; !condition();) {
        if (steady_now() > deadline) return false;
        std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
    return true;
}

}  // namespace tandem::support
