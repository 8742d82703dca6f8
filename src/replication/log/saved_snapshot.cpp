#include "replication/log/saved_snapshot.hpp"

#include "base/rare.hpp"

namespace tandem {

void SavedSnapshot::save(const ShardSnapshot& snapshot) {
    const std::uint64_t bytes = snapshot.state->view().size();
    increment_bytes_ = snapshot.is_whole() ? 0 : increment_bytes_ + bytes;
    if (snapshot.is_whole()) std::tie(base_, base_bytes_) = std::pair(snapshot.position, bytes);
    if (wanted_ && snapshot.position.index >= wanted_->from && (snapshot.is_whole() || !wanted_->is_whole))
        wanted_.reset();
    overdue_before_ = std::max(overdue_before_, position_.index);
    write(snapshot);
}

// Each copy says so at its own times. If all of the entries counted, every new primary would replace fresh snapshots.
void SavedSnapshot::note_long_replay(LogIndex through) {
    const LogIndex from = std::min(std::max(position_.index, std::exchange(long_replay_through_, through)), through);
    overdue_before_ = std::max(overdue_before_, through - (through - from) / 2);
}

void SavedSnapshot::install(const ShardSnapshot& snapshot) {
    installing_ = snapshot.position;
    base_ = {};
    base_bytes_ = 0;
    overdue_before_ = long_replay_through_ = {};  // After a fork, the log may be shorter.
    note_stored(snapshot.position);
    write(snapshot);
}

void SavedSnapshot::write(const ShardSnapshot& snapshot) {
    position_ = last_saved_ = snapshot.position;
    if (snapshot.is_whole()) return lane_.store.save_snapshot(shard_, snapshot.position, snapshot.state);
    TANDEM_RARE("a snapshot is extended");
    lane_.store.extend_snapshot(shard_, snapshot.position, snapshot.state);
}

Position SavedSnapshot::for_others_to_extend() const {
    const Position own = lane_.store.snapshot_to_extend(shard_);
    // One of 0.4.0 has epoch zero, and takes no increment. One from before a fork is of another history.
    const bool is_usable = epoch_of(own.term) >= std::max(lane_.plan_of(shard_).forked, Epoch{1});
    // The store goes by the file's summaries, so it may know of a later one than could be read.
    return is_trusted_ && is_usable && own == position_ ? own : Position{};
}

}  // namespace tandem
