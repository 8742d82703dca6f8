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
    // As in peer::FetchPatch. It goes before any other.
    void want_patch(wire::Fixed64 ticket, ByteView changes) {
        if (!is_under_way_ || ordered_patch_ != ticket) patch_wanted_ = {ticket, std::string(changes)};
    }
    [[nodiscard]] bool is_wanted() const { return is_wanted_saved_ || copy_wanted_ || patch_wanted_; }
    [[nodiscard]] bool is_copy_wanted() const { return copy_wanted_.has_value(); }

    // Of the state after the entries that the node has been given. No other may be under way.
    void order(NodeId node);
    // A checkpoint's snapshot is taken at exactly that entry, or not at all if another is under way then.
    void want_checkpoint(LogIndex at, Position extends) { checkpoint_ = {at, extends}; }
    [[nodiscard]] bool awaits_checkpoint() const { return checkpoint_.has_value(); }
    void on_fed(LogIndex index, NodeId node) {
        if (checkpoint_ && index >= checkpoint_->at) [[unlikely]]
            order_checkpoint(index, node);
    }
    [[nodiscard]] bool is_under_way() const { return is_under_way_; }
    void on(const from_node::Snapshot& snapshot);
    void forget_node();
    // For a copy that ceases to execute. True if a snapshot was wanted for the disk.
    bool give_up();

    // What the node has taken. It must not be used until its entries and their transcripts are committed.
    [[nodiscard]] const std::optional<ShardSnapshot>& taken() const { return taken_; }
    [[nodiscard]] bool is_taken_own_increment() const { return taken_ && !taken_->is_whole() && !is_copy_ordered_; }
    // One of these two ends the order. The second saves the snapshot too, if that is wanted and it is whole.
    void save_own_increment();
    ShardSnapshot hand_over();

private:
    struct Checkpoint {
        LogIndex at{};
        Position extends;
    };

    struct Patch {
        wire::Fixed64 ticket{};
        std::string changes;
    };

    void order_patch(NodeId node, const Patch& patch);
    void order_checkpoint(LogIndex fed, NodeId node);
    void send_order(NodeId node, std::optional<Position> copy);
    ShardSnapshot end_order();

    LaneContext& lane_;
    ShardId shard_;
    SavedSnapshot& saved_;
    bool is_wanted_saved_ = false;
    bool wants_base_ = false;
    bool is_under_way_ = false;
    bool is_copy_ordered_ = false;
    std::optional<Position> copy_wanted_;  // What it may extend.
    std::optional<Patch> patch_wanted_;
    wire::Fixed64 ordered_patch_{};  // Zero unless the latest order is for one.
    std::optional<Checkpoint> checkpoint_;
    std::optional<ShardSnapshot> taken_;
};

}  // namespace tandem
