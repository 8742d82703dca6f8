#include "runtime/cut/restore.hpp"

#include <algorithm>

#include "base/bounded_time.hpp"
#include "base/protocol_11.hpp"
#include "base/protocol_12.hpp"
#include "protocol/cut_items.hpp"
#include "protocol/notice.hpp"
#include "protocol/parcel.hpp"
#include "protocol/plain_ids.hpp"
#include "runtime/consume/branches.hpp"
#include "runtime/consume/parts.hpp"
#include "runtime/consume/saving.hpp"
#include "runtime/execute/input_checks.hpp"
#include "runtime/execute/inputs.hpp"
#include "runtime/execute/run.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/outside/call_keys.hpp"
#include "runtime/outside/call_queues.hpp"
#include "runtime/outside/positions.hpp"
#include "runtime/serve/erasing.hpp"
#include "runtime/serve/resume_tallies.hpp"
#include "runtime/snapshot/snapshot.hpp"
#include "runtime/split/estate.hpp"

namespace tandem::runtime {
namespace {

using Phase = Hold::Phase;

constexpr std::string_view unreadable =
    "the backup holds something that this version of Tandem cannot read, or a shard was split during the restore. "
    "This cluster can take no more of it, so start a new one";

bool read_whole(ByteView bytes, const auto& read) {
    wire::Reader in(bytes);
    read(in);
    return in.ok() && in.done();
}

// An outcome replaces a notice that it is still to come, and an erasure replaces the outcome.
int finality_of(ByteView reply) {
    if (is_erased_reply(reply)) return 3;
    if (notice_in(reply, Notice::Kind::awaited) || notice_in(reply, Notice::Kind::parked)) return 0;
    return reply.empty() ? 1 : 2;
}

SeenInRestore& seen_in_restore(ShardState& shard) {
    return shard.seen_in_restore;
}

// Each returns false if the item is malformed.
class ItemLoader {
public:
    explicit ItemLoader(Turn& turn) : turn_(turn), shard_(turn.shard), hold_(*turn.shard.hold) {}

    bool operator()(const item::Head& head) {
        hold_.postponement = hold_.served - bounded(head.served);
        shard_.restored_clock_stepped = {};
        if (restores_behind(shard_.era) == 0) jump_ids(shard_.id_offset);
        shard_.era = std::max(shard_.era, era_after_restore(head.era, shard_.now));
        // They came from loading the backup's modules, and not from what its cluster did.
        shard_.call_keys.name_forms.clear();
        return head.state_format == snapshot_format && read_whole(head.allowed_losses, [&](wire::Reader& in) {
                   shard_.losses.running = in.get<AllowedLoss>();
               });
    }

    bool operator()(const item::LeastProtocol& least) const { return shard_.protocol >= least.protocol; }

    bool operator()(const item::IdsAbove& above) {
        keep_ids_above(above.plain_id);
        return true;
    }

    bool operator()(const item::Recoveries& recoveries) {
        shard_.restored_recoveries = recoveries.hash;
        return true;
    }

    bool operator()(const item::Branches& saved) {
        restore_branches(shard_, saved.branches);
        return true;
    }

    bool operator()(const item::Unsettled& /*mark*/) {
        shard_.is_settling = true;
        return true;
    }

    bool operator()(const item::Clock& clock) {
        shard_.skip_to(bounded(clock.now));
        // A backup does not say which expired producers its cluster had dropped.
        WallTime& forgotten_by = shard_.producer_expiry.forgotten_by;
        forgotten_by = std::max(forgotten_by, bounded(clock.now));
        return true;
    }

    bool operator()(const item::ClockSteps& steps) {
        shard_.restored_clock_stepped = credible_steps(steps.stepped);
        return true;
    }

    // A split leaves each half a copy of the other's keys and endings, which goes stale. A backup has both copies.
    bool operator()(const item::Tables& tables) {
        return read_whole(tables.endings, [&](wire::Reader& in) { shard_.endings.absorb(in); }) &&
               read_whole(tables.last_records, [&](wire::Reader& in) { absorb_last_records(in); }) &&
               read_whole(tables.producer_names, [&](wire::Reader& in) { shard_.producer_names.load(in); });
    }

    // It waits with its author, ahead of those that the author had not yet sent, and so keeps its place for its pair.
    bool operator()(const item::Letter& in_flight) {
        if (check_name(turn_, in_flight.author)) return false;
        return read_whole(in_flight.frame, [&](wire::Reader& in) {
            wire::read_frame<letter::Any>(in, [&](const auto& letter) {
                Process& author = shard_.processes.find_or_add(in_flight.author);
                keep_unsent(turn_, author, letter);
                reconsider(turn_, author);
            });
        });
    }

    bool operator()(const item::SharedTable& table) {
        load_table(shard_, table, turn_.workspace);
        return true;
    }

    bool operator()(const item::Key& key) {
        return read_whole(key.record, [&](wire::Reader& in) {
            const auto is_truer = [&](Key& loaded, const Key& known) {
                if (!key.process.empty() || merge_tallies(loaded, known)) return true;
                // A process comes after its own shard's keys.
                const bool has_own =
                    !shard_.processes.name_with_hash(static_cast<std::uint64_t>(known.process)).empty();
                return !has_own && finality_of(loaded.reply) > finality_of(known.reply);
            };
            Key loaded = Key::load(in);
            if (loaded.has_left) return in.fail();
            postpone_time(loaded.since, hold_.postponement);
            if (!loaded.point || turn_.layout().shard_at(*loaded.point) == shard_.id)
                shard_.keys.absorb(std::move(loaded), is_truer);
        });
    }

    bool operator()(const item::Process& saved) {
        const auto module = std::ranges::find(shard_.ran, saved.module);
        if (turn_.shard_of(saved.name()) != shard_.id) return false;
        const std::span<const ModuleHash> modules(module, module == shard_.ran.end() ? 0 : 1);
        const std::size_t place = shard_.processes.find_or_add(saved.name()).place;
        const auto load = [&](wire::Reader& in) { load_process(shard_, in, modules, turn_.workspace); };
        if (!read_whole(saved.record, load)) {
            forget_process(shard_, std::string(saved.name()));  // Half of one would make a snapshot that cannot load.
            return false;
        }
        Process& process = shard_.processes.at(place);
        settle_in(process);
        tell_fate(turn_.workspace.observer, process, Observer::Fate::restored);
        shard_.processes.tidy(process);
        shard_.residency.rest_if_idle(place, turn_.workspace.records);
        return true;
    }

    // Its numbers and times were the old cluster's. Without them, the operator has to choose how the event goes on.
    bool operator()(const item::EventHadRun& run) {
        if (check_name(turn_, run.process)) return false;
        shard_.earlier_runs.push_back({.process = std::string(run.process)});
        return true;
    }

    bool operator()(const item::Consumer& consumer) {
        restore_consumer(shard_, consumer);
        return true;
    }

    bool operator()(const item::ConsumerBirth& birth) { return restore_birth(shard_, birth); }
    bool operator()(const item::Acknowledged& saved) { return restore_acknowledgement(shard_, saved); }
    bool operator()(const item::Backlog& part) { return restore_backlog(turn_, part); }

    bool operator()(const item::Positions& saved) {
        restore_positions(shard_, saved);
        return true;
    }

    bool operator()(const AcknowledgedParts& saved) {
        acknowledge_parts(acknowledged_parts_of(shard_, saved.consumer), saved);
        return true;
    }

    bool operator()(const CallKeyBasis& saved) { return restore_call_keys(turn_, saved); }

    bool operator()(const auto& /*of_a_scan*/) const { return false; }

private:
    void jump_ids(IdOffset past) { shard_.id_offset = id_offset_after(past, shard_.now); }

    // The old cluster's clock may have been ahead of this one's.
    void keep_ids_above(PlainId id) {
        if (id >= shard_.id_offset && shard_.id_offset != 0) jump_ids(id);
    }

    void absorb_last_records(wire::Reader& in) {
        shard_.last_records.absorb(in);
        keep_ids_above(shard_.last_records.highest_id());
    }

    void settle_in(Process& process) {
        if (process.instance) ++shard_.tallies[process.tally].processes;
        if (process.output) {
            OutputLog& log = process.output->log;
            log.postpone(hold_.postponement);
            keep_ids_above(log.latest_id());
        }
        process.producers.postpone(hold_.postponement);
        if (!process.producers.erased_numberings().empty()) seen_in_restore(shard_).erased_producer = true;
        if (!process.timers.empty()) {
            process.timers.follow_clock_steps(shard_.restored_clock_stepped);
            process.timers.rebase_clock_steps(shard_.clock_stepped);
        }
        if (!process.ties) return;
        // The old cluster's back pressure came from its outboxes, which this one does not have.
        process.ties->holds.clear();
        process.ties->feeders.clear();
        process.ties->queued_inputs = 0;  // A held shard acknowledges their repeats.
        owe_only_unsent(turn_, process);
    }

    Turn& turn_;
    ShardState& shard_;
    Hold& hold_;
};

void load_part(Turn& turn, ByteView bytes) {
    Hold& hold = *turn.shard.hold;
    hold.received += bytes.size();
    hold.partial_item += bytes;
    ByteView stream = hold.partial_item;
    for (ByteView next = take_item(stream); !next.empty() && hold.phase == Phase::loading; next = take_item(stream)) {
        const std::optional<item::Any> item = decode_item(next);
        if (!item || !std::visit(ItemLoader(turn), *item)) hold.phase = Phase::failed;
    }
    if (stream.size() != hold.partial_item.size()) hold.partial_item = std::string(stream);
    turn.shard.has_expiring = true;
    turn.shard.forget_surveys();
    turn.killed = true;  // The census has changed.
}

void finish_loading(Turn& turn) {
    sort_backlogs(turn);
    const SeenInRestore seen = seen_in_restore(turn.shard);
    if (seen.input && (seen.erased_producer || has_lately_erased_any(turn.shard))) turn.note_erased_trace();
}

void answer_held(Turn& turn, Subscriber client, ByteView payload) {
    wire::Reader reader(payload);
    if (reader.varint() == wire::tag_of<request::Any, request::Input>) {
        seen_in_restore(turn.shard).input = true;
        const auto input = reader.get<request::Input>();
        if (reader.ok() && turn.shard.hold->phase == Phase::loaded)
            return take_held_input(turn, client, input, reader.rest());
    }
    turn.answer(client, answer::Held{});
}

void release(Turn& turn) {
    ShardState& shard = turn.shard;
    shard.was_restored = shard.hold->phase == Phase::loaded;
    shard.hold.reset();
    seen_in_restore(shard) = {};
    if (!shard.was_restored) return;
    doubt_positions(shard);
    // Another history may have given out ids during the hold. This era has no record yet, so its offset can change.
    jump_plain_ids(turn, 0);
}

// As `Hold::received`, for a shard that has lost its part of the backup. It may be given that again.
constexpr std::uint64_t lost_stream = std::numeric_limits<std::uint64_t>::max();

bool is_in_a_restore(const ShardState& shard) {
    return shard.hold && shard.hold->received != lost_stream;
}

schema::Problem check_unused(const ShardState& shard, wire::Fixed64 backup) {
    if (is_in_a_restore(shard) && (shard.hold->backup == backup || awaits_backup(shard))) return std::nullopt;
    if (is_in_a_restore(shard) && shard.hold->phase == Phase::loaded)
        return "this cluster has been restored from another backup or cut, and takes no second. Restore into a new one";
    if (is_in_a_restore(shard)) return "another backup is being restored into this cluster";
    // A recovery gives the cluster's tables to a shard that it has emptied, and holds that again.
    const bool has_own_tables = shard.tables && !(shard.hold && shard.protocol >= since::restores_after_recoveries);
    if (!shard.was_restored && !has_readers(shard) && !has_own_tables && shard.tallies.empty() &&
        shard.processes.size() == 0)
        return std::nullopt;
    return "this cluster has been used, or has readers. Restore into a new one";
}

schema::Problem take_step(Turn& turn, const request::Restore& restore) {
    ShardState& shard = turn.shard;
    switch (restore.step) {
        case RestoreStep::check:
            return check_unused(shard, restore.backup);
        case RestoreStep::begin:
            if (schema::Problem problem = check_unused(shard, restore.backup)) return problem;
            if (is_in_a_restore(shard) && !awaits_backup(shard)) return std::nullopt;
            ensure(shard.hold) = {restore.backup, shard.served()};
            forget_salts_of_queues(shard);
            return std::nullopt;
        case RestoreStep::hold_again:
            if (!shard.hold) ensure(shard.hold) = {{}, shard.served(), Phase::loaded, lost_stream};
            return std::nullopt;
        case RestoreStep::abandon:
            if (awaits_backup(shard)) release(turn);
            return std::nullopt;
        case RestoreStep::finish:
            if (!shard.hold || shard.hold->backup != restore.backup) return "this backup is not being restored";
            if (shard.hold->phase == Phase::failed) return std::string(unreadable);
            if (awaits_backup(shard) || !shard.hold->partial_item.empty()) return "a part of the backup is missing";
            if (std::exchange(shard.hold->phase, Phase::loaded) == Phase::loading) finish_loading(turn);
            return std::nullopt;
        case RestoreStep::check_release:
        case RestoreStep::release:
            if (shard.hold && shard.hold->phase != Phase::loaded) {
                return "the restore is not finished. Run tandem restore again with the same backup";
            }
            if (shard.hold && restore.step == RestoreStep::release) release(turn);
            return std::nullopt;
        default:
            break;
    }
    return "the request is malformed";
}

bool has_work_to_settle(ShardState& shard) {
    const auto has_backlog = [&](const std::string& name) {
        const Process* const process = shard.processes.find_to_read(name);
        return process != nullptr && process->ties && process->ties->has_backlog();
    };
    if (std::ranges::any_of(shard.awaiting_tick, has_backlog)) return true;
    if (shard.broadcasts && !shard.broadcasts->pending.empty()) return true;
    Buffer sends;
    shard.outbox.append_unconfirmed(sends);
    return !sends.empty();
}

void take_settling_step(Turn& turn, Subscriber client, RestoreStep step) {
    ShardState& shard = turn.shard;
    if (shard.protocol < since::mail_while_held) return turn.answer(client, answer::Busy{});
    const bool was_settling = shard.is_settling;
    // A late copy of either step must not stop a shard that runs, nor hasten one that has yet to.
    if (step == RestoreStep::begin_settling && shard.hold) shard.is_settling = true;
    if (step == RestoreStep::end_settling && !shard.hold) shard.is_settling = false;
    turn.killed |= shard.is_settling != was_settling;  // The census has changed.
    if (turn.outputs == nullptr) return;
    turn.answer(client,
                answer::Settling{was_settling, was_settling && has_work_to_settle(shard), shard.outbox.last_number()});
}

// What an ended process's watchers are to hear waits with its unsent letters, since a letter would release its
// receiver.
void keep_letters_unsent(Turn& turn) {
    turn.budget = 0;
    turn.allowance = 0;
}

// Whether it is a kill or an erasure, with or without conditions.
bool ends_a_process(ByteView request) {
    wire::Reader reader(request);
    const std::uint64_t tag = reader.varint();
    if (tag == wire::tag_of<request::Any, request::Fenced>)
        return ends_a_process(reader.get<request::Fenced>().command);
    if (tag == wire::tag_of<request::Any, request::Guarded>)
        return ends_a_process(reader.get<request::Guarded>().command);
    return !request.empty() && request::is_any_of<request::Kill, request::Erase>(request);
}

}  // namespace

bool can_be_told_while_held(const ShardState& shard) {
    return shard.protocol >= since::mail_while_held && is_in_a_restore(shard) && shard.hold->phase == Phase::loaded;
}

void serve_restore(Turn& turn, Subscriber client, const request::Restore& restore) {
    if (restore.step >= RestoreStep::check_settling && restore.step <= RestoreStep::end_settling)
        return take_settling_step(turn, client, restore.step);
    const Hold* const hold = turn.shard.hold.get();
    const answer::Restoring before{hold != nullptr || turn.shard.is_settling, hold != nullptr && hold->received != 0};
    const schema::Problem problem = take_step(turn, restore);
    problem ? turn.answer(client, answer::Refused{*problem}) : turn.answer(client, before);
}

void serve_restore(Turn& turn, Subscriber client, const request::RestorePart& part) {
    const Hold* const hold = turn.shard.hold.get();
    if (hold == nullptr || hold->backup != part.backup || part.offset > hold->received) {
        return turn.answer(client, answer::Refused{"the shard does not expect this part of this backup"});
    }
    const std::uint64_t repeated = hold->received - part.offset;
    if (hold->phase == Phase::loading && repeated < part.bytes.size()) load_part(turn, part.bytes.substr(repeated));
    hold->phase == Phase::failed ? turn.answer(client, answer::Refused{unreadable})
                                 : turn.answer(client, answer::Done{});
}

void serve_restore(Turn& turn, Subscriber client, const request::EraseInRestore& erase) {
    ShardState& shard = turn.shard;
    if (shard.protocol < since::guarded_erasures) return turn.answer(client, answer::Busy{});
    if (!is_in_a_restore(shard) || shard.hold->backup != erase.backup || shard.hold->phase == Phase::failed)
        return turn.answer(client, answer::Refused{"this backup is not being restored"});
    answer::ErasedInRestore erased;
    if (erase.lists_names && turn.outputs != nullptr) erased.names = find_erased_names(shard);
    keep_letters_unsent(turn);
    sort_backlogs(turn);
    erased.running = erase_what_backup_has(turn, erase.entries);
    shard.is_settling |= erased.running != 0;
    turn.answer(client, erased);
}

// Only a shard that has been released sends to a process, and none is released before all are loaded.
void begin_held_entry(Turn& turn, const Entry& entry) {
    ShardState& shard = turn.shard;
    shard.unserved = shard.now - shard.hold->served;
    shard.next_sweep = shard.now + limits::sweep_interval;
    bool has_parcel = false;
    const auto on_parcel = [&](const event::Message& message) {
        wire::for_each_frame<letter::Any>(Parcel::open(message.payload).letters, [&]<class Letter>(const Letter&) {
            has_parcel |= !std::is_same_v<Letter, letter::Handover> && !std::is_same_v<Letter, letter::Seed>;
        });
    };
    wire::for_each_frame<event::Any>(entry.events, wire::Overloaded{on_parcel, [](const auto&) {}});
    if (has_parcel && (shard.hold->phase == Phase::loaded || awaits_backup(shard))) release(turn);
}

bool admit_while_held(Turn& turn, Subscriber client, ByteView request) {
    using namespace request;  // NOLINT(google-build-using-namespace)
    if (!turn.shard.hold) {   // It is settling.
        if (!awaits_release(request)) return true;
        turn.answer(client, answer::Held{});
        return false;
    }
    if (can_be_told_while_held(turn.shard) && ends_a_process(request)) {
        keep_letters_unsent(turn);
        return turn.shard.is_settling = true;
    }
    if (awaits_release(request)) {
        answer_held(turn, client, request);
        return false;
    }
    if (turn.shard.hold->phase == Phase::loaded ||
        is_any_of<Restore, RestorePart, EraseInRestore, FindLogEnd, WhichModules>(request))
        return true;
    if (awaits_backup(turn.shard) && is_any_of<Check, DryCheck, KeepCheck, Prepare, PrepareIfFit, Switch>(request))
        return true;
    turn.answer(client, answer::Busy{});  // Half a shard would give wrong answers.
    return false;
}

}  // namespace tandem::runtime
