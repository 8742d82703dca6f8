#include "io/storage/journal.hpp"

#include <algorithm>

namespace tandem::storage {

Journal::Journal(std::uint64_t cluster, OpenSegment first, HighWater& high_water, Completions& completions,
                 DiskSlack& slack)
    : cluster_(cluster), high_water_(high_water), completions_(completions), slack_(slack), segment_(std::move(first)) {
    begin_block(gathering_);
}

void Journal::withdraw(ShardId shard) {
    const auto is_of_shard = [&](const ShardPosition& each) { return each.shard == shard; };
    if (std::erase_if(gathered_positions_, is_of_shard) == 0) return;
    write_promised_ = true;
    std::size_t kept = sizeof(BlockHeader);
    for_each_entry(gathering_.view().substr(kept), [&](const Entry& entry, ByteView bytes) {
        if (entry.shard == shard) return;
        std::memmove(gathering_.data() + kept, bytes.data(), bytes.size());
        kept += bytes.size();
    });
    gathering_.resize(kept);
}

std::size_t Journal::flush() {
    if (in_flight_.size() != 0 || (gathered() == 0 && !write_promised_)) return 0;
    const std::uint64_t offset = offset_;
    const std::size_t entry_bytes = gathered();
    std::swap(gathering_, in_flight_);
    seal_block(in_flight_, {cluster_, segment_.serial, offset}, next_write());
    begin_block(gathering_);
    write_promised_ = false;
    offset_ += in_flight_.size();
    started_ = {next_write(), segment_.serial, offset_};
    high_water_.note_started(gathered_positions_);
    gathered_positions_.clear();
    syncing_since_ = started_at_ = steady_now();
    writer_.post([this, segment = segment_, offset, entry_bytes] { write(segment, offset, entry_bytes); });

    // Early, since the next write's size is not known yet. If it does not fit after all, or no segment is ready, the
    // file grows, which is only slower.
    if (next_ && offset_ + 2 * in_flight_.size() > segment_.capacity) {
        segment_ = std::move(*next_);
        next_.reset();
        offset_ = 0;
    }
    return in_flight_.size();
}

void Journal::write(const OpenSegment& segment, std::uint64_t offset, std::size_t entry_bytes) {
    slack_.begin_write(steady_now());
    segment.file->write_at(offset, in_flight_.view());
    syncing_since_ = steady_now();
    high_water_.mark_synced(segment.serial, offset + in_flight_.size());
    slack_.end_write(in_flight_.size(), steady_now());
    constexpr std::size_t header = sizeof(BlockHeader);
    started_.places = places_of(in_flight_.view().substr(header, entry_bytes), offset + header, started_.write);
    has_ended_ = true;
    completions_.doorbell().ring();
}

const Journal::Written* Journal::reap() {
    if (!has_ended_.exchange(false)) return nullptr;
    in_flight_.clear();
    sync_times_.at(started_.write % sync_times_.size()) = steady_now() - started_at_;
    syncing_since_ = Instant::max();
    return &started_;
}

SyncTimes Journal::recent_syncs() const {
    auto times = sync_times_;
    std::ranges::sort(times);
    const std::span known(std::ranges::upper_bound(times, Duration{}), times.end());
    return known.empty() ? SyncTimes{} : SyncTimes{known[known.size() / 2], known[known.size() * 9 / 10]};
}

Duration Journal::unsynced_age(Instant now) const {
    return now - std::min(now, syncing_since_.load());
}

}  // namespace tandem::storage
