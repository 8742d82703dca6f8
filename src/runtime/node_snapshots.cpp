// How a node loads and takes its shards' snapshots, a piece at a time.
#include "base/rare.hpp"
#include "runtime/node_shards.hpp"

namespace tandem {

void NodeCore::Shards::obey(Slot& slot, const to_node::Load& load, Buffer& out) {
    Earlier earlier = load.mends_after ? set_aside(slot, *load.mends_after, out) : Earlier{};
    drop(slot, out);  // First, so that the node never holds the shard twice.
    slot.loading = std::make_unique<Loading>(load, shelf_, workspace_, reports_, std::move(earlier));
    if (load.snapshot.size > snapshot_options_.piece_bytes || !load_piece(slot, out)) loading_.push_back(load.shard);
}

void NodeCore::Shards::obey(Slot& slot, const to_node::ListChanges& order, Buffer& out) {
    auto changes = slot.snapshotter ? slot.snapshotter->changes_after(order.after) : std::nullopt;
    const std::string list = changes ? runtime::ChangeList{order.after, std::move(*changes)}.encode() : "";
    reports_.put(out, from_node::Changes{order.shard, order.generation, list});
}

void NodeCore::Shards::obey(Slot& slot, const to_node::TakeSnapshot& take, Buffer& out) {
    if (!slot.snapshotter) return reports_.put(out, from_node::BinReturned{take.bin});
    while (slot.snapshotter->is_taking()) write_piece(slot, out);
    if (slot.snapshotter->is_waiting() || slot.is_snapshot_postponed) return_bin(slot, out);
    slot.snapshot_order = take;
    begin_snapshot(slot, out);
    slot.snapshot_order.patches = {};  // It lies in the order. A snapshot that begins later is whole.
}

// If that leaves nothing, the patch lacks records, and the copy reports as damaged.
NodeCore::Shards::Earlier NodeCore::Shards::set_aside(Slot& slot, LogIndex after, Buffer& out) {
    std::optional<runtime::Changes> stale = slot.snapshotter ? slot.snapshotter->changes_after(after) : std::nullopt;
    if (!stale) return {};
    stop_snapshots(slot, out);
    runtime::ShardState& state = slot.copy->state();
    state.cuts.reset();
    return {std::move(slot.copy), runtime::Remains{state, std::move(*stale)}};
}

// One piece for all the shards, since a node that leads may be given several loads at once after a death.
void NodeCore::Shards::load_next_piece(bool has_background_a_turn, Buffer& out) {
    TANDEM_RARE("a snapshot is loaded in pieces");
    auto next = std::ranges::find_if(loading_, [&](ShardId each) { return slots_.at(each).is_to_lead; });
    if (next == loading_.end() && !has_background_a_turn) return;
    if (next == loading_.end()) next = loading_.begin();
    const ShardId shard = *next;
    loading_.erase(next);
    if (!load_piece(slots_[shard], out)) loading_.push_back(shard);
}

bool NodeCore::Shards::load_piece(Slot& slot, Buffer& out) {
    on_task_(work::Task::loading);
    Loading& loading = *slot.loading;
    if (!loading.copy->load_piece(loading.loader, snapshot_options_.piece_bytes, out)) return false;
    slot.copy = std::move(loading.copy);
    const bool was_mended = loading.earlier.copy != nullptr;
    if (!slot.copy->is_stopped()) {
        const auto sizes = was_mended ? runtime::LayerSizes{} : runtime::sizes_of_layers(loading.snapshot());
        slot.snapshotter = std::make_unique<runtime::Snapshotter>(slot.copy->state(), sizes, snapshot_options_);
    }
    if (loading.shelved.size != 0) reports_.put(out, from_node::BinReturned{loading.shelved.bin});
    slot.loading.reset();
    if (was_mended) wipe_what_was_dropped();
    return true;
}

void NodeCore::Shards::begin_snapshot(Slot& slot, Buffer& out) {
    slot.is_snapshot_postponed = !runtime::may_take_snapshot(slot.copy->state());
    if (slot.is_snapshot_postponed) return TANDEM_RARE("a parent's snapshot waits until its child has saved");
    if (slot.snapshot_order.to_save) slot.unsaved_work = {};
    slot.copy->state().residency.begin_purge();
    slot.copy->state().keys.begin_tidying();
    slot.snapshotter->begin(slot.snapshot_order);
    snapshotting_.insert(slot.snapshot_order.shard);
    write_piece(slot, out);
}

// A snapshot that was under way begins again. To finish it would be to save the whole shard while clients wait.
void NodeCore::Shards::renew_snapshotter(Slot& slot, Buffer& out) {
    runtime::ShardState& state = slot.copy->state();
    if (slot.snapshotter->is_waiting())
        reports_.put(out, from_node::SnapshotWaits{state.id, slot.copy->generation(), false});
    slot.is_snapshot_postponed |= slot.snapshotter->is_taking() || slot.snapshotter->is_waiting();
    snapshotting_.erase(state.id);
    slot.snapshotter.reset();
    slot.snapshotter = std::make_unique<runtime::Snapshotter>(state, runtime::LayerSizes{}, snapshot_options_);
}

void NodeCore::Shards::write_piece(Slot& slot, Buffer& out) {
    on_task_(work::Task::saving);
    if (!slot.copy->state().residency.purge_piece(snapshot_options_.piece_bytes)) return;
    if (!slot.copy->state().keys.tidy_piece(snapshot_options_.piece_bytes)) return;
    std::optional<from_node::Snapshot> taken = slot.snapshotter->write_piece(*shelf_);
    if (slot.snapshotter->is_waiting()) report_waiting(slot, out);
    if (!taken) return;
    taken->generation = slot.copy->generation();
    workspace_.has_freed_much |= slot.snapshotter->had_large_tables();
    if (taken->extends == Position{}) workspace_.spill.wipe_free_pages();  // An erasure ends with a base, or a drop.
    reports_.put(out, *taken);
    return_bin(slot, out);
}

void NodeCore::Shards::report_waiting(const Slot& slot, Buffer& out) {
    TANDEM_RARE("a snapshot waits for a state that cannot be loaded");
    const runtime::ShardState& state = slot.copy->state();
    const bool waits = slot.snapshotter->is_waiting();
    if (waits) {
        snapshotting_.erase(state.id);
    } else {
        snapshotting_.insert(state.id);
    }
    reports_.put(out, from_node::SnapshotWaits{state.id, slot.copy->generation(), waits, state.position.index});
}

void NodeCore::Shards::return_bin(Slot& slot, Buffer& out) {
    slot.is_snapshot_postponed = false;
    snapshotting_.erase(slot.copy->state().id);
    reports_.put(out, from_node::BinReturned{slot.snapshot_order.bin});
}

void NodeCore::Shards::stop_snapshots(Slot& slot, Buffer& out) {
    if (slot.snapshotter &&
        (slot.snapshotter->is_taking() || slot.snapshotter->is_waiting() || slot.is_snapshot_postponed))
        return_bin(slot, out);
    slot.snapshotter.reset();
}

}  // namespace tandem
