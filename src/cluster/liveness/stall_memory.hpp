// Remembers stalls that ended by themselves, so that the next one is not taken for a death (journal/suspecting.md).
#pragma once

#include <algorithm>

#include "base/ids.hpp"

namespace tandem {

// The longest stall of late. It fades evenly, and is gone after `memory`.
class StallMemory {
public:
    // Boxes share machines, disks and networks, so one box's stall is a warning about all, though for less long.
    static constexpr Duration of_one_box = std::chrono::minutes(2);
    static constexpr Duration of_any_box = std::chrono::seconds(30);

    explicit StallMemory(Duration memory) : memory_(memory) {}

    void note(Duration stall, Instant now) {
        if (stall < longest(now)) return;
        longest_ = stall;
        forgotten_at_ = now + memory_;
    }

    [[nodiscard]] Duration longest(Instant now) const {
        return now < forgotten_at_ ? longest_ * (forgotten_at_ - now).count() / memory_.count() : Duration{};
    }

private:
    Duration memory_;
    Duration longest_{};
    Instant forgotten_at_ = Instant::min();
};

}  // namespace tandem
