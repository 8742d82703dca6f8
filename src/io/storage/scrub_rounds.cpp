#include "io/storage/scrub_rounds.hpp"

#include <spdlog/spdlog.h>

namespace tandem::storage {

void ScrubRounds::scrub_next() {
    while (!snapshots_to_scrub_.empty()) {
        const ShardId shard = snapshots_to_scrub_.back();
        snapshots_to_scrub_.pop_back();
        if (parts_.tips.of(shard).exists && !parts_.retention.is_saving(shard)) return scrub_snapshot(shard);
    }
    while (!segments_to_scrub_.empty()) {
        const Serial serial = segments_to_scrub_.back();
        segments_to_scrub_.pop_back();
        if (!parts_.retention.shards_that_need(serial).empty()) return scrub_segment(serial);
    }
    parts_.keeper.post([this] { parts_.past.trim(); });
    parts_.scrubber.pause([this] {
        parts_.completions.post([this](StoreListener&) {
            snapshots_to_scrub_ = parts_.tips.shards();
            for (const auto& [serial, lease] : parts_.segments) segments_to_scrub_.push_back(serial);
            scrub_next();
        });
    });
}

void ScrubRounds::scrub_snapshot(ShardId shard) {
    const auto on_damage = [this, shard, checked = parts_.tips.of(shard)](StoreListener& listener) {
        if (parts_.tips.of(shard).replaced != checked.replaced) return;
        if (!checked.is_damaged) {
            spdlog::warn("the snapshot of shard {} in {} is damaged, and is written again", shard,
                         parts_.folder.path.native());
        }
        parts_.tips.note_damage(shard);
        listener.on_snapshot_wanted(shard);
    };
    parts_.keeper.post(
        [=, this] { parts_.scrubber.check(parts_.snapshots.file_of(shard), after_scrubbing(on_damage)); });
}

// It takes no lease, since a segment that is recycled meanwhile is one that no shard needs.
void ScrubRounds::scrub_segment(Serial serial) {
    const auto on_damage = [this, serial](StoreListener& listener) {
        if (parts_.segments.contains(serial)) parts_.on_damaged_segment(serial);
        for (const ShardId shard : parts_.retention.shards_that_need(serial)) listener.on_snapshot_wanted(shard);
    };
    parts_.scrubber.check(*parts_.segments.at(serial), after_scrubbing(on_damage));
}

Scrubber::Answer ScrubRounds::after_scrubbing(const Completions::Completion& on_damage) {
    return [this, on_damage](bool is_sound) {
        parts_.completions.post([this, on_damage, is_sound](StoreListener& listener) {
            if (!is_sound) on_damage(listener);
            scrub_next();
        });
    };
}

}  // namespace tandem::storage
