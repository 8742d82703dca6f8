#include "replication/repair/own_disk.hpp"

#include "replication/context.hpp"

namespace tandem {
namespace {

constexpr std::chrono::seconds time_for_witnesses_to_start{2};
// A witness that is away may have seen the lost disk further on than the one that tells of the loss, but not by this
// much: a busy disk ages by a few hundred a second.
constexpr std::uint64_t beyond_any_witness = std::uint64_t{1} << 36U;

}  // namespace

void OwnDisk::follow(const std::set<BoxId>& witnesses) {
    patient_until_ = patient_until_.value_or(lane_.now + time_for_witnesses_to_start);
    awaited_.clear();
    for (const BoxId box : witnesses) {
        if (box != lane_.self.box && !tell_from_.contains(box) && lane_.map->boxes[box].state != BoxState::removed)
            awaited_.insert(box);
    }
    if (!records_witnesses_) {
        records_witnesses_ = true;
        record_witnesses();
    }
    ask_if_due();
}

void OwnDisk::ask_if_due() {
    if (awaited_.empty() || lane_.now < ask_at_) return;
    ask_at_ = lane_.now + lane_.tuning.idle_heartbeat;
    const bool holds_up_a_vote = std::exchange(holds_up_a_vote_, false);
    const bool is_early = lane_.now < patient_until_;
    for (const BoxId box : awaited_) {
        if (holds_up_a_vote || is_early || lane_.map->boxes[box].serves()) lane_.send(box, peer::AskAgeSeen{});
    }
    if (holds_up_a_vote && !is_early) ask_through_another_witness();
}

// After a blackout every claim needs this box's vote, so one cut link would otherwise stop all its shards.
void OwnDisk::ask_through_another_witness() {
    if (tell_from_.empty()) return;
    const BoxId relay =
        std::next(tell_from_.begin(), static_cast<std::ptrdiff_t>(detours_++ % tell_from_.size()))->first;
    for (const BoxId box : awaited_) lane_.relays.send_through(relay, {box, lane_.self.lane}, peer::AskAgeSeen{});
}

bool OwnDisk::has_lost_what_was_seen(BoxId by, const peer::AgeSeen& seen) const {
    return awaited_.contains(by) && seen.age > std::max(greatest_lost_, lane_.store.age_told_before(by));
}

void OwnDisk::on(BoxId from, const peer::AgeSeen& seen) {
    if (has_lost_what_was_seen(from, seen)) {
        greatest_lost_ = seen.age + beyond_any_witness;
        lane_.store.skip_age_to(greatest_lost_);
    }
    if (awaited_.erase(from) == 0) return;
    is_known_to_a_witness_ = is_known_to_a_witness_ || seen.age != 0;
    // A lower age would make the witness forget, before this disk has recorded its loss.
    std::uint64_t& tell_from = tell_from_[from] = seen.age;
    if (records_witnesses_) tell_from = std::max(seen.age, record_witnesses());
}

std::uint64_t OwnDisk::record_witnesses() {
    std::vector<BoxId> witnesses;
    witnesses.reserve(tell_from_.size());
    for (const auto& [box, age] : tell_from_) witnesses.push_back(box);
    return lane_.store.confide_in(witnesses);
}

DiskAge OwnDisk::age_to_tell(BoxId box) const {
    const auto from = tell_from_.find(box);
    const std::uint64_t age = lane_.store.age().now;
    return from != tell_from_.end() && age >= from->second ? DiskAge{lane_.store.age_told_before(box), age} : DiskAge{};
}

bool OwnDisk::may_vote_in(const LineUp& line_up) {
    const auto must_answer = [&](BoxId box) { return line_up.find(box) != nullptr || lane_.map->boxes[box].serves(); };
    // The word of empty disks is worth nothing, so beside those alone it waits even for a witness that is down.
    const bool may_vote = awaited_.empty() || (lane_.now >= patient_until_ && is_known_to_a_witness_ &&
                                               std::ranges::none_of(awaited_, must_answer));
    holds_up_a_vote_ = holds_up_a_vote_ || !may_vote;
    return may_vote;
}

}  // namespace tandem
