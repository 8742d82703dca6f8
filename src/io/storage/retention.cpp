#include "io/storage/retention.hpp"

#include <boost/unordered/unordered_flat_set.hpp>

namespace tandem::storage {

void Retention::begin_segment(Serial serial) {
    Segment& segment = segments_[serial];
    segment.start = now_;
    current_ = &segment.pins;
    plan();
}

void Retention::note_written(std::uint64_t bytes) {
    now_ += static_cast<Clock>(bytes);
    asks_due_ += asks_per_byte_ * static_cast<double>(bytes);
}

void Retention::inherit(const Survey& survey, const std::vector<SnapshotSummary>& snapshots) {
    for (const SnapshotSummary& summary : snapshots) {
        Shard& shard = shards_[summary.shard];
        if (!shard.snapshot && shard.dropped == 0) set_snapshot(shard, summary.position, summary.bytes);
    }
    Clock start = 0;
    for (auto surveyed = survey.rbegin(); surveyed != survey.rend(); ++surveyed) {
        const auto& [bytes, highest] = surveyed->second;
        Segment& segment = segments_[surveyed->first];
        if (!highest.empty()) start -= static_cast<Clock>(bytes);
        segment.start = start;
        for (const auto& [id, position] : highest) {
            const Shard& shard = shards_[id];
            if (shard.dropped == 0 && position > shard.snapshot.value_or(Position{})) segment.pins[id] = {position};
        }
    }
    plan();
}

Retention::Stamp Retention::begin_save(ShardId shard) {
    ++shards_[shard].saves_in_flight;
    return ++stamp_;
}

void Retention::end_save(ShardId shard, Stamp stamp, Position position, std::uint64_t bytes) {
    Shard& saved = shards_[shard];
    --saved.saves_in_flight;
    if (saved.dropped > stamp) return;
    saved.first_asked = saved.last_asked = std::nullopt;
    set_snapshot(saved, position, bytes);
    // Entries that came after the call stay, whatever their position: they may belong with a lower snapshot to come.
    for (auto& [serial, segment] : segments_) {
        const auto pin = segment.pins.find(shard);
        if (pin == segment.pins.end()) continue;
        if (pin->second.highest <= position && pin->second.touched < stamp) segment.pins.erase(pin);
    }
}

void Retention::set_snapshot(Shard& shard, Position position, std::uint64_t bytes) {
    if (!shard.snapshot) ++with_snapshot_;
    shard.snapshot = position;
    snapshot_bytes_ += bytes;
    snapshot_bytes_ -= std::exchange(shard.snapshot_bytes, bytes);
}

void Retention::drop(ShardId shard) {
    Shard& dropped = shards_[shard];
    snapshot_bytes_ -= dropped.snapshot_bytes;
    if (dropped.snapshot) --with_snapshot_;
    dropped = {.saves_in_flight = dropped.saves_in_flight, .dropped = ++stamp_};
    for (auto& [serial, segment] : segments_) segment.pins.erase(shard);
}

bool Retention::needs(ShardId shard, Serial segment) const {
    const auto found = segments_.find(segment);
    return found != segments_.end() && found->second.pins.contains(shard);
}

bool Retention::release(Serial segment) {
    const auto found = segments_.find(segment);
    if (found == segments_.end() || !found->second.pins.empty() || &found->second.pins == current_) return false;
    segments_.erase(found);
    return true;
}

// Shards that have given no snapshot yet are taken to be like those that have, or a new cluster's first lap would
// write all of them at the pace of a small journal.
std::uint64_t Retention::expected_bytes() const {
    return with_snapshot_ == 0 ? 0 : snapshot_bytes_ * std::max(with_entries_, with_snapshot_) / with_snapshot_;
}

// Shards take turns by their oldest segment. The pace is the slowest steady one that meets every segment's deadline;
// one that is near or past counts as a little way off, so catching up is never a burst.
void Retention::plan() {
    turns_.clear();
    asks_per_byte_ = 0;
    boost::unordered_flat_set<ShardId> seen;
    for (const auto& [serial, segment] : segments_) {
        for (const auto& [id, pin] : segment.pins) {
            if (!seen.insert(id).second) continue;
            // A shard that has not answered is asked again, in case the request was lost or it runs again.
            const std::optional<Clock> asked = shards_[id].last_asked;
            if (!asked || now_ - *asked >= patience()) turns_.push_back({id, serial});
        }
        const Clock slack = std::max(deadline_of(segment) - now_, patience());
        asks_per_byte_ = std::max(asks_per_byte_, static_cast<double>(turns_.size()) / static_cast<double>(slack));
    }
    with_entries_ = seen.size();
}

std::optional<ShardId> Retention::next_to_ask() {
    while (asks_due_ >= 1 && !turns_.empty()) {
        const Turn turn = turns_.front();
        turns_.pop_front();
        Shard& shard = shards_[turn.shard];
        if (shard.saves_in_flight != 0 || !needs(turn.shard, turn.oldest_segment)) continue;
        asks_due_ -= 1;
        shard.first_asked = shard.first_asked.value_or(now_);
        shard.last_asked = now_;
        return turn.shard;
    }
    if (turns_.empty()) asks_due_ = 0;
    return std::nullopt;
}

std::optional<Retention::Overdue> Retention::overdue() const {
    const auto& [serial, oldest] = *segments_.begin();
    if (now_ < deadline_of(oldest) || oldest.pins.empty() || &oldest.pins == current_) return std::nullopt;
    Overdue overdue{serial};
    for (const auto& [id, pin] : oldest.pins) {
        const Shard& shard = shards_.at(id);
        if (now_ - shard.first_asked.value_or(now_) < patience() || shard.saves_in_flight != 0) return std::nullopt;
        overdue.shards.push_back(id);
    }
    return overdue;
}

void Retention::note_copied(const Overdue& copied) {
    const auto segment = segments_.find(copied.segment);
    if (segment == segments_.end()) return;
    for (const ShardId shard : copied.shards) segment->second.pins.erase(shard);
}

}  // namespace tandem::storage
