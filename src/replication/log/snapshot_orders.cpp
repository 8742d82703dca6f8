#include "replication/log/snapshot_orders.hpp"

namespace tandem {

// A copy goes first.
void SnapshotOrders::order(NodeId node) {
    const std::optional<Patch> patch = std::exchange(patch_wanted_, std::nullopt);
    patch ? order_patch(node, *patch) : send_order(node, copy_wanted_);
}

void SnapshotOrders::order_patch(NodeId node, const Patch& patch) {
    is_under_way_ = is_copy_ordered_ = true;
    ordered_patch_ = patch.ticket;
    const BinNumber bin = lane_.lend(node, lane_.take_bin(lane_.tuning.chunk_bytes));
    lane_.order(node, to_node::TakeSnapshot{.shard = shard_, .bin = bin, .patches = patch.changes});
}

void SnapshotOrders::order_checkpoint(LogIndex fed, NodeId node) {
    const Checkpoint checkpoint = std::exchange(checkpoint_, std::nullopt).value_or(Checkpoint{});
    if (fed != checkpoint.at || is_under_way_) return;
    // That puts off the next one which the disk would ask for.
    is_wanted_saved_ |= checkpoint.extends == Position{} && lane_.store.is_worth_saving(shard_);
    send_order(node, checkpoint.extends);
}

// A copy that is whole serves for the disk as well.
void SnapshotOrders::send_order(NodeId node, std::optional<Position> copy) {
    is_under_way_ = true;
    is_copy_ordered_ = copy.has_value();
    ordered_patch_ = {};
    const bool to_save = is_wanted_saved_ && copy.value_or(Position{}) == Position{};
    const Position extends = copy.value_or(wants_base_ ? Position{} : lane_.store.snapshot_to_extend(shard_));
    lane_.order(node,
                to_node::TakeSnapshot{shard_, lane_.lend(node, lane_.take_bin(saved_.base_bytes())), to_save, extends});
}

void SnapshotOrders::on(const from_node::Snapshot& snapshot) {
    const auto lent = lane_.lent_bins.find(snapshot.state.bin);
    if (lent == lane_.lent_bins.end()) return;
    lent->second.bin->open(snapshot.state.size);
    lane_.held_snapshots.note(lent->second.bin, snapshot.state.size, lane_.now);
    taken_ = ShardSnapshot{snapshot.position, lent->second.bin, snapshot.extends, snapshot.digest, ordered_patch_};
}

void SnapshotOrders::forget_node() {
    taken_.reset();
    checkpoint_.reset();
    patch_wanted_.reset();
    is_under_way_ = false;
}

bool SnapshotOrders::give_up() {
    copy_wanted_.reset();
    wants_base_ = false;
    return std::exchange(is_wanted_saved_, false);
}

ShardSnapshot SnapshotOrders::end_order() {
    TANDEM_CHECK(taken_.has_value());
    is_under_way_ = false;
    return std::exchange(taken_, std::nullopt).value_or(ShardSnapshot{});
}

void SnapshotOrders::save_own_increment() {
    const ShardSnapshot increment = end_order();
    // The store may have found the file damaged meanwhile.
    if (lane_.store.snapshot_to_extend(shard_) != increment.extends) return;
    is_wanted_saved_ = false;
    saved_.save(increment);
}

ShardSnapshot SnapshotOrders::hand_over() {
    ShardSnapshot snapshot = end_order();
    if (snapshot.patches != wire::Fixed64{}) return snapshot;
    copy_wanted_.reset();  // Whoever cannot use this one asks again.
    if (snapshot.is_whole() && std::exchange(is_wanted_saved_, false)) {
        saved_.save(snapshot);
        wants_base_ = false;
    }
    return snapshot;
}

}  // namespace tandem
