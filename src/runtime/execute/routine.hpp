// The way of nearly every event, which is inlined wherever events are delivered. An event is *routine* if none of the
// cases in execute/careful_delivery.hpp applies. Both ways end in the same `run_handler` and `account`.
#pragma once

#include "runtime/deploy/deploy.hpp"
#include "runtime/execute/careful_delivery.hpp"
#include "runtime/execute/delivery.hpp"
#include "runtime/execute/handler.hpp"
#include "runtime/snapshot/audit.hpp"

namespace tandem::runtime {

// For an event that has run.
[[gnu::always_inline]] inline void account(Turn& turn, Process& process, const Event& event, const Handled& handled) {
    ShardState& shard = turn.shard;
    shard.digests.record(handled.digest, process.place, schema::fingerprint_in(event.message), shard.position.index);
    shard.last_active = process.place + 1;
    Tally& tally = shard.tallies[process.tally];
    tally.inputs += event.cause == Cause::input ? 1 : 0;
    tally.messages += event.is_from_process() ? 1 : 0;
    ++process.events;
    process.instance.note_run();
    process.rate.count(shard.now);
    if (handled.fed_congestion) [[unlikely]] {
        if (handled.filled_backlog) reconsider(turn, process);
        if (event.is_from_process()) press_feeder(turn, process, event);
    }
    if (handled.exits) {
        --tally.processes;
        forget_instance(turn, process);
    } else if (is_audit_due(process)) {
        audit(turn, process);
    }
    // After an exit, its mail may start it again.
    if (process.ties && (handled.exits || !process.ties->unsent.empty())) reconsider(turn, process);
}

// Null unless the event is routine.
[[gnu::always_inline]] inline const ProcessType::Accepted* find_routine(const Turn& turn, const Process& process,
                                                                        ByteView message) {
    const ShardState& shard = turn.shard;
    if (!process.instance || process.ties) return nullptr;
    if (turn.old.times_events && protocol_10::is_to_be_timed(turn, process)) [[unlikely]]
        return nullptr;
    if (!turn.parks.empty() || shard.puts_events_off() || shard.has_full_disks || shard.caution.is_raised(shard.now))
        return nullptr;
    if (turn.workspace.transcriber.logs_a_failure() || is_left_behind(shard, process)) return nullptr;
    const ProcessType::Accepted* const accepted = process.instance.type().find_accepted(message);
    return accepted == nullptr || accepted->is_only_for_asks || vets_on_delivery(shard, *accepted) ? nullptr : accepted;
}

// False if the message is malformed. The process must not be parked.
[[gnu::always_inline]] inline bool run_event(Turn& turn, Process& process, const Event& event) {
    const ProcessType::Accepted* const accepted = find_routine(turn, process, event.message);
    if (accepted == nullptr) [[unlikely]]
        return run_with_care(turn, process, event);
    const Handled handled = run_handler(turn, process, event, accepted->name, /*is_saved=*/false);
    if (!handled.malformed) [[likely]]
        account(turn, process, event, handled);
    return !handled.malformed;
}

[[gnu::always_inline]] inline void end_event(Turn& turn, Process& process, const Event& event, bool has_run) {
    if (turn.workspace.handler_time.has_sample()) [[unlikely]]
        charge_time(turn, process, event, has_run);
    turn.workspace.transcriber.end_event(turn, process, event.cause);
}

// Encloses `run`, which is called unless the event must be kept as mail.
[[gnu::always_inline]] inline void run_or_keep(Turn& turn, Process& process, const Event& event, const auto& run) {
    turn.workspace.transcriber.begin_event(turn, process);
    if (turn.is_watchful || process.ties) [[unlikely]] {
        if (must_keep(turn, process, event)) return keep_event(turn, process, event);
    }
    run();
    end_event(turn, process, event, /*has_run=*/true);
}

[[gnu::always_inline]] inline Process& receiver_of(Turn& turn, const letter::Message& letter) {
    if (turn.shard.prepared != nullptr) [[unlikely]]
        switch_if_sender_has(turn, letter);
    Process* const likely = turn.shard.processes.find_at(turn.addressee_place, letter.to);
    return likely != nullptr ? *likely : turn.shard.processes.find_or_add(letter.to);
}

[[gnu::always_inline]] inline void receive_message(Turn& turn, const letter::Message& letter) {
    Process& process = receiver_of(turn, letter);
    const Event event{Cause::message, letter.from, letter.message};
    run_or_keep(
        turn, process, event, [&]() __attribute__((always_inline)) {
            if (!run_event(turn, process, event)) [[unlikely]]
                park_on_malformed(turn, process, event);
        });
    turn.shard.processes.tidy(process);
}

}  // namespace tandem::runtime
