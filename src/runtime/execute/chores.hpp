// A node's chores: which of them it distrusts, and the notice that one is running. Neither changes what executing a log
// yields, except that code which would have stopped the node fails in a step.
#pragma once

#include <algorithm>
#include <vector>

#include "runtime/execute/activity.hpp"

namespace tandem::runtime {

struct Chores {
    Activity& activity;
    std::vector<std::uint64_t> distrusted;

    [[nodiscard]] bool distrusts(const Chore& chore) const {
        return !distrusted.empty() && std::ranges::count(distrusted, chore.id()) != 0;
    }
};

// A chore within a step or another chore is part of that one.
class RunningChore {
public:
    RunningChore(Activity& activity, const Chore& chore, std::size_t state_bytes)
        : activity_(activity), is_outermost_(activity.running == Activity::Running::runtime) {
        if (is_outermost_) {
            activity.chore = chore;
            activity.state_bytes = state_bytes;
            activity.allocated_bytes = 0;
            activity.enter(Activity::Running::chore);
        } else {
            activity.state_bytes = std::max(activity.state_bytes, state_bytes);
        }
    }
    RunningChore(const RunningChore&) = delete;
    RunningChore& operator=(const RunningChore&) = delete;
    ~RunningChore() {
        if (is_outermost_) activity_.enter(Activity::Running::runtime);
    }

private:
    Activity& activity_;
    bool is_outermost_;
};

}  // namespace tandem::runtime
