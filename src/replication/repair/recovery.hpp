// Rebuilds a shard that has no complete member left, from the disks of all who may hold any of it.
// Every disk must answer, because any two of them may be old. Each has seen the recovering epoch by then, so the
// shard's earlier primaries can commit nothing more.
#pragma once

#include <list>

#include "replication/repair/transfer.hpp"

namespace tandem {

class Recovery {
public:
    Recovery(LaneContext& lane, Replica& replica, const ShardPlan& plan);

    [[nodiscard]] bool is_fetching() const { return !downloads_.empty(); }
    [[nodiscard]] bool found_a_hole() const { return found_a_hole_; }
    // How much of the rebuilt log two other disks hold as well. Only the rest must be shipped to the joiners before
    // anything that it causes is let out. They get this much in their snapshot.
    [[nodiscard]] LogIndex held_by_three() const { return held_by_three_; }

    void on(BoxId from, const peer::Chunk& chunk);
    void retry_overdue();

private:
    void rebuild();

    LaneContext& lane_;
    Replica& replica_;
    bool forced_;
    bool found_a_hole_ = false;
    std::list<Download> downloads_;
    std::vector<Holdings> disks_;  // This box's own comes first.
    LogIndex held_by_three_{};
};

}  // namespace tandem
