#include "runtime/execute/execution.hpp"

#include <fmt/format.h>

#include "protocol/plain_ids.hpp"
#include "runtime/cut/restore.hpp"
#include "runtime/deploy/versions.hpp"
#include "runtime/execute/agenda.hpp"
#include "runtime/execute/flat_loop.hpp"
#include "runtime/execute/format_2.hpp"
#include "runtime/execute/producer_expiry.hpp"
#include "runtime/execute/replies.hpp"
#include "runtime/execute/run.hpp"
#include "runtime/execute/watches.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/snapshot/audit.hpp"
#include "runtime/snapshot/loadability.hpp"
#include "runtime/split/seeds_of_0_5.hpp"
#include "runtime/state/idleness.hpp"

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
    explicit EventRunner(Turn& turn) : turn_(turn), shard_(turn.shard) {}

    void operator()(const event::Unused& /*unused*/) { throw std::runtime_error("an entry is of an unknown format"); }

    void operator()(const event::BeginFormat2& begin) {
        shard_.random = static_cast<std::uint64_t>(begin.seed);
        if (begin.after_loss) shard_.outbox.begin_epoch(static_cast<std::uint64_t>(shard_.position.term));
        shard_.in_format_2 = true;
    }

    void operator()(const event::Begin& begin) {
        shard_.random = static_cast<std::uint64_t>(begin.seed);
        shard_.era = era_after(shard_.era, shard_.now);
        shard_.outbox.begin_epoch(static_cast<std::uint64_t>(epoch_of(shard_.position.term)));
        shard_.digests.expect_new_primary();
        shard_.later.in_outage = false;
        if (shard_.in_format_2) format_2::leave(turn_);
    }

    // The flat loop has taken these, unless their tags are spelt as no primary writes them.
    void operator()(const event::Message& /*message*/) { (*this)(event::Unused{}); }
    void operator()(const event::Request& /*request*/) { (*this)(event::Unused{}); }

    void operator()(const event::Tick& tick) {
        turn_.ticked = true;
        if (!shard_.hold) run_agenda(turn_, tick.agenda);
    }

    void operator()(const event::TickFormat2& /*tick*/) { format_2::tick(turn_); }

    void operator()(const event::Confirmed& confirmed) {
        const DebtChanges changes = shard_.outbox.confirm(confirmed, shard_.now, turn_.workspace.spill);
        turn_.workspace.has_freed_much |= has_set_a_burst_aside(changes);
        apply_debts(turn_, changes);
        update_earlier_runs(shard_, confirmed);
        if (shard_.splitting) hand_over(turn_, confirmed);
    }

    void operator()(const event::UseProtocol& use) { shard_.protocol = std::max(shard_.protocol, use.protocol); }

    void operator()(const event::Outage& outage) { shard_.later.in_outage = outage.lasts; }

    void operator()(const event::Split& split) { on_split(turn_, split); }

    void operator()(const event::Reseed& reseed) { on_reseed(turn_, reseed); }

    // Each gateway subscribes again, and so learns of the new ids before it passes on a record.
    void operator()(const event::Forked& /*forked*/) {
        shard_.later.since_9.id_offset = id_offset_after(shard_.id_offset(), shard_.now);
        shard_.subscriptions.expire(WallTime::max(), shard_.processes);
    }

    void operator()(const event::NewSplits& news) { on_split(turn_, news); }

    void operator()(const event::SplitInPlace& split) { on_split(turn_, split); }

    void operator()(const event::Inherit& /*inherit*/) { on_inherit(turn_); }

    void operator()(const event::Release& /*release*/) { on_release(turn_); }

    void operator()(const event::Park& park) { update_earlier_runs(shard_, park); }

    void operator()(const event::Divergence& divergence) {
        Process* const process = shard_.processes.find(divergence.process);
        if (process == nullptr || !process->is_alive()) return;
        if (process->is_parked() && !process->ties->parked->ends_by_itself()) return;
        park(turn_, *process, Parked::Why::state, std::string(divergence.reason));
    }

    void operator()(const event::Note& note) {
        wire::Reader reader(note.payload);
        const auto kind = reader.get<NoteKind>();
        if (kind == NoteKind::pace) return set_pace(turn_, reader.get<Pace>());
        if (kind != NoteKind::digests) return shard_.keys.set_closed(kind == NoteKind::keys_closed);
        if (std::optional<Finding> finding = shard_.digests.check(reader.rest())) turn_.finding = std::move(finding);
        audit_sample(turn_);
    }

private:
    Turn& turn_;
    ShardState& shard_;
};

void excuse_silence(ShardState& shard, const Entry& entry) {
    const Duration silence = entry.time - shard.now;
    shard.subscriptions.excuse_silence(silence);
    if (shard.later.in_outage) {
        shard.skip_to(entry.time);
        shard.next_sweep = shard.now + limits::sweep_interval;
        return;
    }
    if (silence <= limits::longest_served_silence) {
        if (shard.consumers) excuse_readers(shard, silence);
        return;
    }
    // 0.4.0 counted every silence, but the one in which it was replaced ends with a Begin of this version.
    if (!shard.in_format_2 || wire::Reader(entry.events).varint() == wire::tag_of<event::Any, event::Begin>) {
        shard.unserved += silence;
    }
}

// The latest records of a process that has ended go by their age alone, unless its type asks for more than is usual.
void expire_ended_output(ShardState& shard, const Process& ended, const Retention& retention) {
    if (shard.in_format_2 || retention.records > limits::output_records) return;
    if (ended.output->log.has_records_since(shard.served() - retention.age)) {
        shard.has_expiring = true;
        return;
    }
    Process& process = shard.processes.at(ended.place);
    OutputLog& log = process.output->log;
    if (!process.output->subscribers.empty() || log.latest() > LastRecords::highest) {
        log.drop_records(shard.protocol);
    } else {
        shard.last_records.add(process.name, log.runs(shard.protocol));
        process.output.reset();
        shard.has_expiring = true;  // The next sweep puts what is left to rest.
        shard.processes.tidy(process);
    }
}

// The log of a process that has ended goes by the age of its last line.
void expire_ended_log(ShardState& shard, const Process& ended) {
    shard.has_expiring = true;  // The next sweep deals with whatever is left.
    if (shard.now - ended.ties->log.lines.back().time <= limits::output_age) return;
    Process& process = shard.processes.at(ended.place);
    process.ties->log = {};
    shard.processes.tidy(process);
}

// Only a running process has these, so its record stays.
void expire_ties(ShardState& shard, Process& process) {
    shard.has_expiring = true;
    expire_claims(shard, process);
    expire_told_of(*process.ties);
    if (process.instance) shard.processes.tidy(process);
}

// It asks for a process to change only if it must, or every sweep would put all of them into the next snapshot.
void expire(ShardState& shard, const Process& process) {
    if (process.producers.has_replies())
        shard.processes.at(process.place).producers.expire_replies(shard.served(), shard.protocol);
    shard.has_expiring |= process.producers.has_replies();
    if (process.ties && !(process.ties->claims.empty() && process.ties->told_of.empty())) {
        expire_ties(shard, shard.processes.at(process.place));
    }
    if (process.has_log() && !process.is_alive()) return expire_ended_log(shard, process);
    if (!process.output) return;
    const ProcessType* const type = shard.type_of(process.name);
    const Retention retention = type == nullptr ? Retention{} : type->retention;
    if (process.output->log.has_expired(shard.served(), retention)) {
        shard.processes.at(process.place).output->log.trim(shard.served(), retention);
    }
    shard.has_expiring |= process.output->log.has_expiring(retention);
    if (!process.is_alive()) expire_ended_output(shard, process, retention);
}

// Rides on whatever entry comes next, so that an idle shard wakes for it only while something is to expire.
void sweep(Turn& turn) {
    ShardState& shard = turn.shard;
    shard.next_sweep = shard.now + limits::sweep_interval;
    shard.has_expiring = false;
    shard.keys.expire(shard.served());
    shard.subscriptions.expire(shard.now, shard.processes);
    shard.endings.expire();
    expire_consumers(shard);
    forget_expired_producers(shard);
    if (!shard.in_format_2) forget_finished_backlogs(shard);
    rest_idle_processes(shard, 0);
    for (std::size_t place = shard.processes.size(); place-- > 0;) {  // Backwards, since a removal moves the last one.
        const Process* const process = shard.processes.awake_at(place);
        if (process == nullptr) continue;
        if (process->has_holds()) {
            shard.has_expiring = true;
            query_holds(turn, shard.processes.at(place));
        }
        expire(shard, *process);
    }
    shard.last_records.merge();
}

void close_entry(Turn& turn) {
    ShardState& shard = turn.shard;
    Packing packing{&turn.layout(), shard.in_format_2 ? format_2::parcel_bytes : limits::parcel_bytes};
    if (!shard.has_cuts) return shard.outbox.close_entry(packing, turn.outputs);
    packing.stamp = shard.cuts->stamp();
    const ByteView sends = shard.outbox.close_and_pack_entry(packing);
    if (turn.outputs != nullptr) turn.outputs->append(sends);
    shard.cuts->end_entry(sends);
}

}  // namespace

std::string describe(const Turn& turn, const Mismatch& mismatch) {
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
    if (entry.position.term != shard.position.term && shard.protocol >= protocol_of_0_6) [[unlikely]]
        note_pause(shard.later.since_9.pauses, {shard.now, entry.time});
    shard.position = entry.position;
    turn.has_events = !entry.events.empty();
    turn.workspace.transcriber.begin_entry(turn);
    excuse_silence(shard, entry);
    shard.now = std::max(shard.now, entry.time);
    if (shard.hold) begin_held_entry(shard, entry);
    if (shard.has_cuts) Cuts::begin_entry(turn, entry);
    if (shard.now >= shard.next_sweep) {
        const std::size_t before = shard.last_records.size();
        sweep(turn);
        turn.killed |= shard.last_records.size() != before;  // The census has changed.
        turn.workspace.has_freed_much |=
            shard.last_records.size() > before + std::max(shard.processes.size() / 4, limits::kib);
        turn.workspace.held_state.drop_if_abandoned(shard.now);
    }
    if (shard.in_format_2) format_2::begin_entry(turn);
    turn.allowance_per_byte = 1 + limits::send_bytes_per_entry / (entry.events.size() + 1);
    const std::size_t known = shard.processes.size();
    for (wire::Reader events(entry.events); !events.done();) {
        if (!run_letters_and_requests(turn, events)) wire::read_frame<event::Any>(events, EventRunner(turn));
        if (!events.ok()) throw malformed();
    }
    turn.workspace.transcriber.catch_up(turn, std::numeric_limits<std::uint32_t>::max());
    if (shard.in_format_2) format_2::end_entry(turn);
    if (turn.tries_loading) try_loading_all(turn);
    if (shard.processes.size() > known && !turn.has_new_places) rest_idle_processes(shard, known);
    close_entry(turn);
}

}  // namespace tandem::runtime
