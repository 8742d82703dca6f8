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
    if (now_ < paid_at_) asks_due_ = std::min(asks_due_, 1.0);
}

void Retention::inherit(const Survey& survey, const std::vector<SnapshotOutline>& snapshots) {
    for (const SnapshotOutline& outline : snapshots) {
        Shard& shard = shards_[outline.shard];
        if (!shard.snapshot && shard.dropped == 0) shard.snapshot = outline.position;
    }
    Clock start = 0;
    for (auto surveyed = survey.rbegin(); surveyed != survey.rend(); ++surveyed) {
        const auto& [condition, highest] = surveyed->second;
        Segment& segment = segments_[surveyed->first];
        if (!highest.empty()) start -= static_cast<Clock>(condition.end);
        segment.start = start;
        for (const auto& [id, position] : highest) {
            const Shard& shard = shards_[id];
            if (shard.dropped == 0 && position > shard.snapshot.value_or(Position{})) segment.pins[id] = {position};
        }
    }
    plan();
}

Retention::Stamp Retention::begin_save(ShardId shard, std::uint64_t bytes) {
    Shard& saving = shards_[shard];
    ++saving.saves_in_flight;
    const auto cost = static_cast<Clock>(3 * bytes / 2);
    const Clock paid_at = std::max(paid_at_, now_) + cost;
    if (saving.last_asked) {
        paid_at_ = paid_at;
    } else if (!segments_.empty() && needs(shard, segments_.begin()->first)) {
        // Such a save takes the place of one that is asked for. Any other must not, or a shard that saves again and
        // again would keep the rest from their turns. They go on while no journal is written, so their debt is bounded.
        paid_at_ = std::max(paid_at_, std::min(paid_at, now_ + cost + target_ / 4));
    }
    return ++stamp_;
}

bool Retention::end_save(ShardId shard, Stamp stamp, Position position) {
    Shard& saved = shards_[shard];
    --saved.saves_in_flight;
    if (saved.dropped > stamp) return false;
    saved.first_asked = saved.last_asked = std::nullopt;
    saved.snapshot = position;
    // Entries that came after the call stay, whatever their position: they may belong with a lower snapshot to come.
    for (auto& [serial, segment] : segments_) {
        const auto pin = segment.pins.find(shard);
        if (pin == segment.pins.end()) continue;
        if (pin->second.highest <= position && pin->second.touched < stamp) segment.pins.erase(pin);
    }
    return true;
}

void Retention::drop(ShardId shard) {
    Shard& dropped = shards_[shard];
    dropped = {.saves_in_flight = dropped.saves_in_flight, .dropped = ++stamp_};
    for (auto& [serial, segment] : segments_) segment.pins.erase(shard);
}

bool Retention::needs(ShardId shard, Serial segment) const {
    const auto found = segments_.find(segment);
    return found != segments_.end() && found->second.pins.contains(shard);
}

std::vector<ShardId> Retention::shards_that_need(Serial segment) const {
    std::vector<ShardId> shards;
    if (const auto found = segments_.find(segment); found != segments_.end()) {
        for (const auto& [shard, pin] : found->second.pins) shards.push_back(shard);
    }
    return shards;
}

bool Retention::release(Serial segment) {
    const auto found = segments_.find(segment);
    if (found == segments_.end() || !found->second.pins.empty() || &found->second.pins == current_) return false;
    segments_.erase(found);
    return true;
}

std::uint64_t Retention::lap_bytes() const {
    return static_cast<std::uint64_t>(std::max(target_, now_ - segments_.begin()->second.start));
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
        const Clock slack = std::max(deadline_of(segment) - now_, target_ / 4 + 1);
        asks_per_byte_ = std::max(asks_per_byte_, static_cast<double>(turns_.size()) / static_cast<double>(slack));
    }
}

std::optional<ShardId> Retention::next_to_ask() {
    while (asks_due_ >= 1 && now_ >= paid_at_ && !turns_.empty()) {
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
