// How much a lane should lead, as a percentage of what a sound one does (journal/work-follows-room.md).
#pragma once

#include "cluster/room.hpp"

namespace tandem {

class Capacity {
public:
    // It has had that room for the time that has passed.
    void look(const Room& room, Duration passed);
    // It could not carry its primaries, and has kept only that part of their load.
    void on_shed(double kept);

    // It changes in steps, so that noise moves no shard.
    [[nodiscard]] std::uint32_t percent() const { return percent_; }

private:
    [[nodiscard]] double exact_percent() const;

    double theft_percent_ = 0;
    double proven_ = 1;  // The part of what theft leaves that it has not been seen to fail at.
    Duration rest_{};    // Of room, before that rises again.
    std::uint32_t percent_ = 100;
};

}  // namespace tandem
