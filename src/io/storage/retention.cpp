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
    debt_ = std::max(debt_, 0.0) - share() * static_cast<double>(bytes);
    if (debt_ > 0) asks_due_ = std::min(asks_due_, 1.0);
}

// Deep in the reserve, another snapshot is more likely to stop the host than to make room.
void Retention::note_space(FreeSpace space) {
    space_ = space;
    if (space != FreeSpace::in_reserve || now_ <= deadline_of(segments_.begin()->second)) return;
    if (std::ranges::any_of(shards_, [](const auto& each) { return each.second.saves_in_flight != 0; })) return;
    debt_ = 0;
    asks_due_ = 1;
}

void Retention::inherit(const Survey& survey, const std::vector<SnapshotOutline>& snapshots) {
    for (const SnapshotOutline& outline : snapshots) {
        Shard& shard = shards_[outline.shard];
        if (shard.snapshot || shard.dropped != 0) continue;
        shard.snapshot = outline.position;
        shard.last_bytes = static_cast<Clock>(outline.bytes);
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

// Below zero, it gives back what was paid too much. Saves that were not asked for also go on while no journal is
// written, so they add only a bounded debt.
void Retention::charge(Clock bytes) {
    const Clock most = std::max(snapshot_bytes_of_a_lap_, target_) / 8 + std::abs(bytes);
    debt_ = std::min(debt_ + static_cast<double>(bytes), std::max(debt_, static_cast<double>(most)));
}

Retention::Stamp Retention::begin_save(ShardId shard, std::uint64_t bytes) {
    Shard& saving = shards_[shard];
    ++saving.saves_in_flight;
    saving.last_bytes = static_cast<Clock>(bytes);
    // No other save is charged, or a shard that saves again and again would keep the rest from their turns.
    if (saving.saves_in_flight == 1 && (saving.last_asked || is_ripe(shard)))
        charge(saving.last_bytes - std::exchange(saving.prepaid, 0));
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

bool Retention::is_saving(ShardId shard) const {
    const auto found = shards_.find(shard);
    return found != shards_.end() && found->second.saves_in_flight != 0;
}

bool Retention::is_ripe(ShardId shard) const {
    for (const auto& [serial, segment] : segments_) {
        if (segment.pins.contains(shard)) return 2 * (now_ - segment.start) >= static_cast<Clock>(lap_bytes());
    }
    return false;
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

double Retention::overgrowth() const {
    const Clock usual = std::max(target_, 3 * snapshot_bytes_of_a_lap_ / 2);
    return static_cast<double>(lap_bytes()) / static_cast<double>(usual) - 1;
}

// The journal settles at the size of a lap's snapshots, divided by this.
double Retention::share() const {
    if (space_ >= FreeSpace::scarce) return 2;
    return space_ == FreeSpace::tight || overgrowth() > 0 ? 1 : 2.0 / 3;
}

double Retention::least_share() const {
    return std::max(overgrowth(), space_ >= FreeSpace::nearly_gone ? share() : 0.0);
}

void Retention::estimate_sizes() {
    Clock bytes = 0;
    Clock known = 0;
    for (const auto& [id, shard] : shards_) {
        bytes += shard.last_bytes;
        known += shard.last_bytes != 0 ? 1 : 0;
    }
    mean_bytes_ = bytes / std::max<Clock>(known, 1);
}

// Shards take turns by their oldest segment. The pace is the slowest steady one that meets every segment's deadline;
// one that is near or past counts as a little way off, so catching up is never a burst.
void Retention::plan() {
    turns_.clear();
    asks_per_byte_ = 0;
    estimate_sizes();
    snapshot_bytes_of_a_lap_ = 0;
    boost::unordered_flat_set<ShardId> seen;
    for (const auto& [serial, segment] : segments_) {
        for (const auto& [id, pin] : segment.pins) {
            if (!seen.insert(id).second) continue;
            snapshot_bytes_of_a_lap_ += expected_bytes(shards_[id]);
            // A shard that has not answered is asked again, in case the request was lost or it runs again.
            const std::optional<Clock> asked = shards_[id].last_asked;
            if (!asked || now_ - *asked >= patience()) turns_.push_back({id, serial});
        }
        const Clock slack = std::max(deadline_of(segment) - now_, target_ / 4 + 1);
        asks_per_byte_ = std::max(asks_per_byte_, static_cast<double>(turns_.size()) / static_cast<double>(slack));
    }
}

std::optional<ShardId> Retention::next_to_ask() {
    while (asks_due_ >= 1 && debt_ <= 0 && !turns_.empty()) {
        const Turn turn = turns_.front();
        turns_.pop_front();
        Shard& shard = shards_[turn.shard];
        if (shard.saves_in_flight != 0 || !needs(turn.shard, turn.oldest_segment)) continue;
        asks_due_ -= 1;
        // At once, since a spare's snapshot takes a while to come, and others would be asked meanwhile.
        if (!shard.first_asked) charge(shard.prepaid = expected_bytes(shard));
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
