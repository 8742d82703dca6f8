#include "io/storage/forward_copies.hpp"

namespace tandem::storage {

std::optional<Retention::Overdue> ForwardCopies::next_to_copy() const {
    for (const auto& [serial, lease] : parts_.segments) {
        if (!parts_.purge.awaits(serial) || serial >= parts_.journal.oldest_open_segment()) break;
        if (auto shards = parts_.retention.shards_that_need(serial); !shards.empty())
            return {{serial, std::move(shards)}};
    }
    return parts_.purge.is_active() ? std::nullopt : parts_.retention.overdue();
}

void ForwardCopies::advance() {
    if (copy_) {
        if (!copy_->write || *copy_->write > parts_.synced) return;
        parts_.retention.note_copied(copy_->from);
        copy_.reset();
    }
    auto overdue = next_to_copy();
    if (!overdue) return;
    Selection selection;
    for (const ShardId shard : overdue->shards) {
        const Position unwanted =
            std::min(parts_.purge.unwanted_through(shard), parts_.tips.of(shard).outline.position);
        selection.shards[shard] = {unwanted, parts_.first_write[shard]};
    }
    parts_.reader.post([this, selection, lease = parts_.segments.at(overdue->segment)]() mutable {
        auto found = scan_segment(parts_.folder, *std::exchange(lease, nullptr), selection).found;
        parts_.completions.post([this, found = std::move(found)](StoreListener&) { append(found); });
    });
    copy_ = {std::move(*overdue)};
}

void ForwardCopies::append(const ByShard<Found>& copies) {
    if (!copy_) return;
    copy_->write = parts_.synced;
    for (const auto& [shard, found] : copies) {
        if (!parts_.retention.needs(shard, copy_->from.segment)) continue;
        copy_->write = parts_.append(shard, found.highest, found.entries);
        unwritten_bytes_ += found.entries.size();
        total_bytes_ += found.entries.size();
    }
}

}  // namespace tandem::storage
