#include "replication/log/backup.hpp"

#include "base/planted.hpp"

namespace tandem {

// What a copy took for committed before the shard's history forked may not be part of the new one.
bool Backup::is_open() {
    if (replica_.state() == Replica::State::opening) return false;
    if (std::exchange(has_begun_, true)) return true;
    const Epoch forked = lane_.plan_of(replica_.shard()).forked;
    if (epoch_of(replica_.log().last_position().term) < forked && epoch_of(term_) >= forked) replica_.skip_to({});
    if (replica_.log().last() == LogIndex{} && end_of_erased() != Position{}) replica_.skip_to(end_of_erased());
    return true;
}

// This box may have said that it has finished the erasure, while the primary still has the entries. So a log that
// begins afresh begins after them. The position is committed, and so is in this term's log, unless a fork has lost it.
Position Backup::end_of_erased() const {
    const Position through = replica_.saved().erasure().through;
    const bool stands = epoch_of(through.term) >= lane_.plan_of(replica_.shard()).forked && through.term <= term_;
    return stands ? through : Position{};
}

bool Backup::compare(Position position) {
    const Log& log = replica_.log();
    const bool has_it =
        TANDEM_PLANTED("logs-compared-by-index") ? position.index <= log.last() : log.contains(position);
    if (position.index > log.committed() && !has_it) {
        candidate_ = std::min(candidate_, log.last_that_may_lead_to(position));
        return false;
    }
    matched_ = std::max({matched_.value_or(LogIndex{}), position.index, log.committed()});
    return true;
}

void Backup::on(const peer::Append& append) {
    if (!is_open()) return;
    for_each_entry(append.entries, [&](const Entry& entry, ByteView bytes) { take(entry, bytes); });
    learn(append.committed, append.kept, append.held_back);
    if (replica_.log().last() > append.committed) {
        lane_.commit_awaits_disk = true;
        lane_.arrivals.on_entries_from(box_of(term_));
    }
    acknowledge();
}

void Backup::take(const Entry& entry, ByteView bytes) {
    const LogIndex previous = entry.position.index - 1;
    if (!compare({entry.previous_term, previous})) return;  // Beyond a gap, which the next probe will find.
    // Cutting only what differs matters: an entry that is already here may be committed without anyone knowing.
    if (previous < replica_.log().last()) {
        if (compare(entry.position)) return;
        replica_.cut_after(previous);
    }
    replica_.append(entry, bytes);
    matched_ = entry.position.index;
}

void Backup::learn(LogIndex committed, std::uint64_t kept, std::uint64_t held_back) {
    if (!matched_) return;
    replica_.keep_after(committed - std::min(kept, committed - LogIndex{}));
    replica_.allow_replay_through(committed - std::min(held_back, committed - LogIndex{}));
    const LogIndex known = std::min(committed, *matched_);
    if (known > replica_.log().committed()) replica_.commit_through(known);
    if (known == committed) replica_.note_current();
}

void Backup::on(const peer::Probe& probe) {
    bool has_it = is_open() && compare(probe.sent);
    if (!has_it && probe.skips) {
        replica_.skip_to(std::max(probe.sent, end_of_erased()));
        has_it = has_begun_ = true;
        matched_ = probe.sent.index;
    }
    learn(probe.committed, probe.kept, probe.held_back);
    replica_.catch_up_at_once();
    if (probe.ran_well && replica_.fault() && replica_.fault()->step == *probe.ran_well)
        replica_.on_fault_not_shared(*probe.ran_well);
    if (probe.repairs == differs_at()) replica_.mark_damaged("it differs from the primary's");
    report_status(has_it ? std::nullopt : std::optional(probe.stamp));
}

LogIndex Backup::held() const {
    if (TANDEM_PLANTED("no-sync")) return matched_.value_or(LogIndex{});
    const Log& log = replica_.log();
    return matched_ ? std::min(std::max(*matched_, log.committed()), log.durable()) : LogIndex{};
}

void Backup::acknowledge() {
    const bool unbroken = replica_.is_unbroken();
    if (!matched_ || (held() <= acknowledged_ && unbroken == was_unbroken_)) return;
    acknowledged_ = held();
    was_unbroken_ = unbroken;
    lane_.send(box_of(term_), peer::Ack{replica_.shard(), term_, acknowledged_, unbroken});
}

void Backup::sweep() {
    if (replica_.log().base().index < replica_.log().committed()) replica_.catch_up();
    if (replica_.readiness() != reported_ || replica_.fault() || differs_at() != reported_difference_)
        report_status(std::nullopt);
}

void Backup::report_status(std::optional<Instant> missed) {
    const Log& log = replica_.log();
    const auto& fault = replica_.fault();
    // A former primary has run entries that may yet be replaced, and what came of those says nothing of this log.
    const bool fault_stands = fault && fault->step.index <= log.committed();
    const LogIndex candidate = std::clamp(matched_.value_or(candidate_), log.committed(), log.last());
    reported_ = replica_.readiness();
    reported_difference_ = differs_at();
    const peer::Status status{.shard = replica_.shard(),
                              .term = term_,
                              .held = held(),
                              .unbroken = matched_ && replica_.is_unbroken(),
                              .candidate = log.position_at(candidate),
                              .committed = log.committed(),
                              .executed = std::min(replica_.executed(), log.committed()),
                              .readiness = reported_,
                              .lacks_room = lane_.is_catching_up || lane_.own_links.stands_aside() ||
                                            !lane_.relief.has_room_on(replica_.node()),
                              .fault = fault_stands ? std::optional(fault->step) : std::nullopt,
                              .difference = differs_at() <= log.committed() ? replica_.difference() : std::nullopt,
                              .missed = missed};
    if (replica_.transcripts().may_have_left_out_events())
        return lane_.send(box_of(term_), peer::HurriedStatus{status.shard, status});
    lane_.send(box_of(term_), status);
}

}  // namespace tandem
