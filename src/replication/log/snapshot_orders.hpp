// The snapshots that are wanted of one copy's node, for its own disk and for other boxes. The node takes one at a time.
#pragma once

#include "replication/log/saved_snapshot.hpp"

namespace tandem {

class SnapshotOrders {
public:
    SnapshotOrders(LaneContext& lane, ShardId shard, SavedSnapshot& saved)
        : lane_(lane), shard_(shard), saved_(saved) {}

    void want_saved() { is_wanted_saved_ = true; }
    void want_base() { is_wanted_saved_ = wants_base_ = true; }
    // `extends` is as in peer::SnapshotFrom.
    void want_copy(Position extends) { copy_wanted_ = extends; }
    [[nodiscard]] bool is_wanted() const { return is_wanted_saved_ || copy_wanted_; }
    [[nodiscard]] bool is_copy_wanted() const { return copy_wanted_.has_value(); }

    // Of the state after the entries that the node has been given. No other may be under way.
    void order(NodeId node);
    [[nodiscard]] bool is_under_way() const { return is_under_way_; }
    void on(const from_node::Snapshot& snapshot);
    void forget_node();

    // What the node has taken. It must not be used until its entries and their transcripts are committed.
    [[nodiscard]] const std::optional<ShardSnapshot>& taken() const { return taken_; }
    [[nodiscard]] bool is_taken_own_increment() const { return taken_ && !taken_->is_whole() && !is_copy_ordered_; }
    // One of these two ends the order. The second saves the snapshot too, if that is wanted and it is whole.
    void save_own_increment();
    ShardSnapshot hand_over();

private:
    ShardSnapshot end_order();

    LaneContext& lane_;
    ShardId shard_;
    SavedSnapshot& saved_;
    bool is_wanted_saved_ = false;
    bool wants_base_ = false;
    bool is_under_way_ = false;
    bool is_copy_ordered_ = false;
    std::optional<Position> copy_wanted_;  // What it may extend.
    std::optional<ShardSnapshot> taken_;
};

}  // namespace tandem
