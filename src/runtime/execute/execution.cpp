#include "runtime/execute/execution.hpp"

#include <fmt/format.h>

#include "base/bounded_time.hpp"
#include "base/protocol_11.hpp"
#include "base/protocol_12.hpp"
#include "protocol/plain_ids.hpp"
#include "runtime/consume/branches.hpp"
#include "runtime/cut/restore.hpp"
#include "runtime/deploy/versions.hpp"
#include "runtime/execute/flat_loop.hpp"
#include "runtime/execute/run.hpp"
#include "runtime/execute/sweep.hpp"
#include "runtime/flow/agenda.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/flow/putting_off.hpp"
#include "runtime/old_rules.hpp"
#include "runtime/outside/positions.hpp"
#include "runtime/snapshot/audit.hpp"
#include "runtime/snapshot/loadability.hpp"
#include "runtime/state/index_check.hpp"

namespace tandem::runtime {
namespace {

// Sends that lag pass through several buffers on their way to the spill, and the heap would keep all that room.
bool has_set_a_burst_aside(const DebtChanges& changes) {
    constexpr std::int64_t burst_bytes = 256 << 10;
    std::int64_t bytes = 0;
    for (const auto& change : changes) bytes += change.second.bytes;
    return bytes >= burst_bytes;
}

class EventRunner {
public:
    EventRunner(Turn& turn, CommittedMoment last_entry) : turn_(turn), shard_(turn.shard), last_entry_(last_entry) {}

    template <int Tag>
    void operator()(const event::Unused<Tag>& /*unused*/) {
        throw std::runtime_error("an entry is of an unknown format");
    }

    void operator()(const event::Begin& begin) {
        shard_.random = static_cast<std::uint64_t>(begin.seed);
        shard_.era = era_after(shard_.era, shard_.now);
        shard_.outbox.begin_epoch(static_cast<std::uint64_t>(epoch_of(shard_.position.term)));
        shard_.digests.expect_new_primary();
        shard_.in_outage = false;
        set_full_disks(turn_, false);
    }

    // The flat loop has taken these, unless their tags are spelt as no primary writes them.
    void operator()(const event::Message& /*message*/) { (*this)(event::Unused<0>{}); }
    void operator()(const event::Request& /*request*/) { (*this)(event::Unused<0>{}); }

    void operator()(const event::Tick& tick) {
        turn_.ticked = true;
        if (!shard_.hold) run_agenda(turn_, tick.agenda);
    }

    void operator()(const event::Confirmed& confirmed) {
        const DebtChanges changes = shard_.outbox.confirm(confirmed, shard_.now, turn_.workspace.spill);
        turn_.workspace.has_freed_much |= has_set_a_burst_aside(changes);
        apply_debts(turn_, changes);
        update_earlier_runs(shard_, confirmed);
        if (shard_.splitting) hand_over(turn_, confirmed);
    }

    void operator()(const event::UseProtocol& use) { shard_.protocol = std::max(shard_.protocol, use.protocol); }

    void operator()(const event::OfferSalt& offer) {
        std::optional<wire::Fixed64>& salt = shard_.call_keys.salt;
        if (!salt) salt = offer.salt;
    }

    void operator()(const event::Outage& outage) { shard_.in_outage = outage.lasts; }

    void operator()(const event::FullDisks& full) { set_full_disks(turn_, full.lasts); }

    void operator()(const event::ClockStep& step) {
        shard_.clock_stepped = credible_steps(shard_.clock_stepped + credible_steps(step.by));
    }

    void operator()(const event::Split& split) { on_split(turn_, split); }

    // Each gateway subscribes again, and so learns of the new ids before it passes on a record.
    void operator()(const event::Forked& /*forked*/) {
        shard_.id_offset = id_offset_after(shard_.id_offset, shard_.now);
        shard_.subscriptions.expire(WallTime::max(), shard_.processes);
        doubt_positions(shard_);
        if (shard_.protocol >= since::branches) move_doubtful_tail(turn_);
    }

    void operator()(const event::Branches& listed) { follow_branches(shard_, listed.branches, last_entry_.time); }

    void operator()(const event::CommittedBefore& before) { note_committed(shard_, bounded(before.time), last_entry_); }

    void operator()(const event::IdsAbove& above) {
        above.plain_id == 0 ? jump_plain_ids(turn_, 0) : keep_plain_ids_above(turn_, above.plain_id);
    }

    void operator()(const event::Parted& parted) { note_parting(shard_, parted); }

    void operator()(const event::NewSplits& news) { on_split(turn_, news); }

    void operator()(const event::SplitInPlace& split) { on_split(turn_, split); }

    void operator()(const event::Inherit& /*inherit*/) { on_inherit(turn_); }

    void operator()(const event::Release& /*release*/) { on_release(turn_); }

    void operator()(const event::Park& park) {
        update_earlier_runs(shard_, park);
        shard_.respite.on_park(park);
        // When its entry ran again, the event that had failed may have been told to wait. It is then still to come.
        if (!turn_.has_old_rules && !shard_.caution.is_raised(shard_.now))
            shard_.caution.raise(Caution::any_message, shard_.now);
    }

    void operator()(const event::Divergence& divergence) {
        Process* const process = shard_.processes.find(divergence.process);
        if (process == nullptr || !process->is_alive()) return;
        if (process->is_parked() && !process->ties->parked->ends_by_itself()) return;
        park(turn_, *process, Parked::Why::state, std::string(divergence.reason));
    }

    void operator()(const event::Note& note) {
        wire::Reader reader(note.payload);
        const auto kind = reader.get<NoteKind>();
        if (kind == NoteKind::pace) return protocol_10::set_pace(turn_, reader.get<protocol_10::Pace>());
        if (kind != NoteKind::digests) {
            turn_.killed = true;  // The census has changed.
            return shard_.keys.set_closed(kind == NoteKind::keys_closed);
        }
        if (std::optional<Finding> finding = shard_.digests.check(reader.rest(), shard_.processes))
            turn_.finding = std::move(finding);
        audit_sample(turn_);
    }

private:
    Turn& turn_;
    ShardState& shard_;
    CommittedMoment last_entry_;  // Its times, whether or not it is committed.
};

void excuse_silence(ShardState& shard, const Entry& entry) {
    const Duration silence = entry.time - shard.now;
    shard.subscriptions.excuse_silence(silence);
    if (shard.in_outage) {
        shard.skip_to(entry.time);
        shard.next_sweep = shard.now + limits::sweep_interval;
        return;
    }
    if (silence <= limits::longest_served_silence) {
        if (shard.consumers) excuse_readers(shard, silence);
        return;
    }
    shard.unserved += silence;
}

void close_entry(Turn& turn) {
    ShardState& shard = turn.shard;
    Packing packing{&turn.layout(), limits::parcel_bytes};
    if (!shard.has_cuts) return shard.outbox.close_entry(packing, turn.outputs);
    packing.stamp = shard.cuts->stamp();
    const ByteView sends = shard.outbox.close_and_pack_entry(packing);
    if (turn.outputs != nullptr) turn.outputs->append(sends);
    shard.cuts->end_entry(sends);
}

std::uint64_t bytes_of_backlogs(const ShardState& shard) {
    if (!shard.consumers) return 0;
    std::uint64_t bytes = 0;
    for (const auto& [name, consumer] : shard.consumers->by_name) bytes += consumer.backlog.bytes();
    return bytes;
}

}  // namespace

std::string describe(const Turn& turn, const Mismatch& mismatch) {
    if (mismatch.is_of_whole_state)
        return "an earlier release has left another state than the primary's, so one of the two is being replaced";
    if (mismatch.process.empty()) return "the primary has run other events than this copy";
    const std::string what =
        mismatch.fingerprint == 0
            ? fmt::format("the state of {}", mismatch.process)
            : fmt::format("what {} did on {}", mismatch.process,
                          name_of_message(turn.shard, turn.workspace.programs, mismatch.fingerprint));
    return fmt::format("{}{} in entry {} differs from the primary's", what,
                       mismatch.exact ? "" : ", or an event shortly before it,",
                       static_cast<std::uint64_t>(mismatch.index));
}

void execute(Turn& turn, Entry entry) {
    const auto malformed = [&] {
        return std::runtime_error(
            fmt::format("entry {} is malformed", static_cast<std::uint64_t>(entry.position.index)));
    };
    const std::optional<ByteView> unpacked = unpack_events(entry.events, turn.workspace.events);
    if (!unpacked) throw malformed();
    entry.events = *unpacked;
    ShardState& shard = turn.shard;
    if (!shard.has_begun()) [[unlikely]] {
        require_protocol_first(entry);
    } else if (entry.position.term != shard.position.term && shard.branches.empty()) [[unlikely]] {
        note_pause(shard.pauses, {shard.now, entry.time});
    }
    // Disks that have come back from images look like those of a blackout.
    if (static_cast<std::uint32_t>(epoch_of(entry.position.term)) >=
        static_cast<std::uint32_t>(epoch_of(shard.position.term)) + epochs_skipped) [[unlikely]]
        doubt_positions(shard);
    // An unborn child has no state to compare, and its parent's digests replace its own.
    const bool is_unlevelled =
        shard.protocol < since::levelled_copies && shard.has_begun() && !is_unborn(shard, turn.workspace);
    const CommittedMoment last_entry{shard.now, shard.served()};
    shard.position = entry.position;
    turn.has_events = !entry.events.empty();
    turn.has_old_rules = shard.protocol < since::mailboxes;
    turn.workspace.transcriber.begin_entry(turn);
    begin_scheduling(turn, entry.time);
    const Duration silence = entry.time - shard.now;
    excuse_silence(shard, entry);
    shard.now = std::max(shard.now, entry.time);
    if (shard.hold) begin_held_entry(turn, entry);
    if (shard.has_cuts) Cuts::begin_entry(turn, entry);
    if (shard.now >= shard.next_sweep || (is_sweeping(shard) && !shard.hold)) sweep(turn, silence);
    const std::uint64_t backlogs_before = shard.has_full_disks ? bytes_of_backlogs(shard) : 0;
    turn.allowance_per_byte = 1 + limits::send_bytes_per_entry / (entry.events.size() + 1);
    for (wire::Reader events(entry.events); !events.done();) {
        if (!run_letters_and_requests(turn, events))
            wire::read_frame<event::Any>(events, EventRunner(turn, last_entry));
        if (!events.ok()) throw malformed();
    }
    turn.workspace.transcriber.catch_up(turn, std::numeric_limits<std::uint32_t>::max());
    if (turn.tries_loading) try_loading_all(turn);
    close_entry(turn);
    // Full disks take no input, so nothing else would bring the snapshot that frees their room.
    if (backlogs_before != 0) [[unlikely]]
        shard.killed_bytes += backlogs_before - std::min(backlogs_before, bytes_of_backlogs(shard));
    if (is_unlevelled && shard.protocol >= since::levelled_copies) [[unlikely]]
        begin_levelling(shard);
    if (shard.levelling && turn.ticked) [[unlikely]]
        go_on_levelling(shard);
    shard.residency.tend(turn.workspace.records);
    turn.workspace.spill.write_unwritten();
    if (turn.workspace.checks_indexes) check_indexes(shard);
}

}  // namespace tandem::runtime
