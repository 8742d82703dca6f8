// A gateway sends less when its answers are slow (dispatch/byte_window.hpp). That helps only if the links are full.
// If commits wait for late members instead, the primary gives credit back as soon as it has logged an input, so that
// slow commits cost a storm their own time and no throughput (journal/slow-commits.md).
#pragma once

#include <algorithm>
#include <array>

#include "base/ids.hpp"

namespace tandem {

class SlowCommits {
public:
    // It counts sweeps and not time, so that a stall of this lane is not held against the links.
    void sweep(LogIndex last, LogIndex sent, LogIndex committed) {
        const LogIndex due = ends_.back();
        std::shift_right(ends_.begin(), ends_.end(), 1);
        ends_.front() = last;
        sweeps_left_ = committed < due ? lasts_for : std::max(sweeps_left_ - 1, 0);
        if (sent < due) sweeps_left_ = 0;
    }
    [[nodiscard]] bool have_another_cause_than_links() const { return sweeps_left_ > 0; }

private:
    static constexpr int lasts_for = 20;  // A gateway that has used up its window sends again only a commit later.

    std::array<LogIndex, 2> ends_{};  // Of the log, at the latest sweeps.
    int sweeps_left_ = 0;
};

}  // namespace tandem
