// A gateway sends less when its answers are slow (dispatch/byte_window.hpp). That helps only if the links are full.
// If commits wait for late members instead, the primary gives credit back as soon as it has logged an input, so that
// slow commits cost a storm their own time and no throughput (journal/slow-commits.md).
#pragma once

#include <algorithm>
#include <array>

#include "replication/log/replicator.hpp"

namespace tandem {

class SlowCommits {
public:
    // It counts sweeps and not time, so that a stall of this lane is not held against the links.
    void sweep(const Log& log, const Replicator& replicator) {
        const LogIndex due = ends_.back();
        std::shift_right(ends_.begin(), ends_.end(), 1);
        ends_.front() = log.last();
        ++sweeps_;
        if (log.committed() >= due) return;
        slow_until_ = sweeps_ + remembered_for;
        // Any burst fills a link for a moment, so the longer that lasts, the longer it is remembered.
        if (replicator.waits_for_links(due))
            full_until_ = std::min(std::max(full_until_, sweeps_) + 5, sweeps_ + 2 * remembered_for);
    }
    [[nodiscard]] bool have_another_cause_than_links() const { return sweeps_ < slow_until_ && sweeps_ >= full_until_; }

private:
    // A gateway that has used up its window sends again only a commit later.
    static constexpr std::uint64_t remembered_for = 20;

    std::array<LogIndex, 2> ends_{};  // Of the log, at the latest sweeps.
    std::uint64_t sweeps_ = 0;
    std::uint64_t slow_until_ = 0;
    std::uint64_t full_until_ = 0;
};

}  // namespace tandem
