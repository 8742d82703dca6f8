#include "runtime/execute/careful_delivery.hpp"

#include <fmt/format.h>

#include <tandem/asking.hpp>
#include <tandem/encoding.hpp>

#include "base/rare.hpp"
#include "runtime/deploy/coming.hpp"
#include "runtime/deploy/deploy.hpp"
#include "runtime/deploy/versions.hpp"
#include "runtime/execute/replies.hpp"
#include "runtime/execute/routine.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/flow/putting_off.hpp"
#include "runtime/outside/ask_timers.hpp"
#include "runtime/serve/census.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

constexpr std::string_view a_switch = "a deploy to switch";

[[gnu::cold]] void make_wait(Turn& turn, Process& process, std::string_view awaited) {
    park(turn, process, Parked::Why::deploy, fmt::format("it waits for {}, and then goes on by itself", awaited));
}

// Its sender may have switched already, and may count on the prepared module's handler, as for the type of a reply.
bool may_be_ahead_of_switch(const Turn& turn, const Event& event) {
    const ShardState& shard = turn.shard;
    return shard.prepared != nullptr && shard.expects_deploy() && turn.rerun == nullptr && event.is_from_process() &&
           turn.shard_of(event.sender) != shard.id;
}

[[gnu::cold]] void park_on(Turn& turn, Process& process, const Event& event, std::string reason) {
    TANDEM_RARE("parked on an event");
    const bool has_run = !turn.workspace.transcriber.note_failure(turn, process, reason);
    if (has_run) {
        note_earlier_run(turn.shard, process);
        reason += event_has_run;
    }
    turn.workspace.loops.note_park(process.name(), schema::fingerprint_in(opened(event.message)), reason,
                                   turn.shard.now);
    park(turn, process, Parked::Why::event, std::move(reason));
    keep_mail(turn, process, event, MailEnd::front);
    raise_caution(turn.shard, *process.ties);
    if (!has_run && may_be_ahead_of_switch(turn, event)) make_wait(turn, process, a_switch);
    // So that a process which parks on some copies only is the one that is found to differ.
    turn.shard.digests.record(hash64("parked"), process.place, schema::fingerprint_in(opened(event.message)),
                              turn.shard.position.index);
}

[[gnu::cold]] void park_as_logged(Turn& turn, Process& process, const Event& event, const event::Park& park) {
    turn.shard.respite.on_failure(park, process.name(), event.message, turn.shard.now);
    park_on(turn, process, event, park.reason);
}

[[gnu::cold]] void put_off(Turn& turn, Process& process, const Event& event, std::string_view awaited) {
    if (process.events == 0) undo_start(turn, process);
    make_wait(turn, process, awaited);
    keep_mail(turn, process, event, MailEnd::front);
}

[[gnu::cold]] void put_off_until_deploy(Turn& turn, Process& process, const Event& event) {
    TANDEM_RARE("an event waits for a deploy");
    put_off(turn, process, event, a_switch);
}

// A reply, or word of a message that was turned down, is for a life that has ended.
bool may_start(Turn& turn, Process& process, const ProcessType& type, const Event& event) {
    if (is_sealed(event.message) && !envelope_in(event.message, Envelope::Kind::question)) return false;
    if (starts_on(turn, type, opened(event.message))) return true;
    TANDEM_RARE("a message does not start its process");
    turn_down(turn, process, event, cannot_start);
    if (process.ties) reconsider(turn, process);
    return false;
}

// Starting is a step of its own, so a process whose first event fails parks with a state that can be shown.
[[gnu::noinline]] bool start(Turn& turn, Process& process, const Event& event) {
    const ProcessType* const type = turn.shard.type_of(process.name());
    if (type == nullptr) {  // The sender ran another version.
        park_on(turn, process, event, explain_bad_name(turn.shard.program, process.name()));
        return false;
    }
    if (!may_start(turn, process, *type, event)) return false;
    if (const event::Park* const park = turn.take_park({process.name()})) {
        park_as_logged(turn, process, event, *park);
        return false;
    }
    const RunningStep step(turn, process.name(), "starting");
    if (const schema::Problem problem = process.instance.start(*type)) {
        if (turn.workspace.transcriber.has_run_well()) step.fail("threw: " + *problem);
        park_on(turn, process, event, step.explain("threw: " + *problem));  // There is nothing to undo.
        return false;
    }
    process.tally = tally_of(turn.shard, type->name);
    ++turn.shard.tallies[process.tally].processes;
    return true;
}

// An event that the log shows to have run well must do so again, and only a transcript can show that.
Duration cpu_limit_for(const Turn& turn, const Process& process, const Event& event) {
    if (turn.transcript) return usual_cpu_limit;
    return turn.workspace.loops.cpu_limit(process.name(), schema::fingerprint_in(event.message), turn.shard.now);
}

Handled run_timed_if_due(Turn& turn, Process& process, const Event& event, std::string_view message_type,
                         bool is_saved) {
    const auto restore = [](Activity* activity) { activity->cpu_limit = usual_cpu_limit; };
    const std::unique_ptr<Activity, decltype(restore)> activity(&turn.workspace.activity, restore);
    activity->cpu_limit = cpu_limit_for(turn, process, event);
    protocol_10::Stopwatch& stopwatch = turn.workspace.old.stopwatch;
    const bool is_timed = protocol_10::is_to_be_timed(turn, process);
    const Instant started = is_timed ? stopwatch.start() : Instant{};
    const Handled handled = run_handler(turn, process, event, message_type, is_saved);
    if (std::optional<protocol_10::Pace> pace = is_timed ? stopwatch.stop(process, started) : std::nullopt)
        turn.old.new_pace = std::move(pace);
    return handled;
}

// Whether the shard's caution covers this event.
bool calls_for_caution(Turn& turn, const Process& process, const Event& event) {
    const ProcessType& type = process.instance.type();
    Caution& caution = turn.shard.caution;
    return caution.is_raised(turn.shard.now) &&
           caution.admit(process, schema::fingerprint_in(event.message), turn.shard.now) &&
           !type.chores->distrusts(type.saving(process.name()));
}

// Whether the latest deploy may discard this message, for which the process has no use any more.
[[gnu::cold]] bool may_discard(Turn& turn, const Event& event) {
    return may_lose_message(turn, opened(event.message), turn.shard.losses.running);
}

bool is_part_of_ask(const Turn& turn, const ProcessType& type, const ProcessType::Accepted& accepted) {
    const Occasion* const occasion = turn.workspace.occasion;
    if (occasion == nullptr || !occasion->ending) return false;
    return occasion->ending->kind != abi::Ending::Kind::timeout || type.is_purpose(accepted);
}

// Ends the ask that the event answers, and charges the event to the process's slice.
void spend(Turn& turn, Process& process, const Event& event) {
    const Occasion* const occasion = turn.workspace.occasion;
    if (occasion != nullptr && occasion->answered != 0) cancel_timer(turn.shard, process, occasion->answered);
    if (process.ties && process.ties->paced.slice != 0 && event.cause != Cause::input) ++process.ties->paced.slice_used;
}

// `event` is `original` in the version that the process accepts.
bool run_accepted(Turn& turn, Process& process, const Event& original, const Event& event,
                  const ProcessType::Accepted& accepted) {
    if (accepted.is_only_for_asks) [[unlikely]] {
        if (!is_part_of_ask(turn, process.instance.type(), accepted) && may_discard(turn, original)) return true;
    }
    const BeforeDeploy admitted = turn.shard.expects_deploy() ? admit_before_deploy(turn, process) : BeforeDeploy::runs;
    if (admitted != BeforeDeploy::runs &&
        turn.workspace.transcriber.puts_off(turn, process, {.has_run = false}, admitted == BeforeDeploy::waits))
        [[unlikely]] {
        put_off_until_deploy(turn, process, original);
        return true;
    }
    if (const event::Park* const park = turn.take_park(subject_of(process, event))) [[unlikely]] {
        park_as_logged(turn, process, original, *park);
        return true;
    }
    const bool is_saved = admitted != BeforeDeploy::runs || calls_for_caution(turn, process, original);
    if (is_saved) {
        turn.workspace.state.clear();
        process.save_state(turn.workspace.state);
    }
    if (const auto failure = turn.workspace.transcriber.logged_failure()) [[unlikely]] {
        turn.take_step({process.name()});
        park_on(turn, process, original, std::string(failure->reason));
        return true;
    }
    const Handled handled = run_timed_if_due(turn, process, event, accepted.name, is_saved);
    if (handled.is_put_off) [[unlikely]] {
        put_off_until_deploy(turn, process, original);
        return true;
    }
    if (handled.undone) [[unlikely]] {
        // The event's sends may have left, so one copy must not undo it by itself.
        if (turn.workspace.transcriber.has_run_well())
            throw Fault(turn.workspace.activity.step, process.name(), turn.workspace.refusal);
        park_on(turn, process, original, std::move(turn.workspace.refusal));
        return true;
    }
    // Nothing is spent, since a copy that follows the logged failure spends nothing either.
    if (handled.malformed) [[unlikely]]
        return false;
    spend(turn, process, event);
    account(turn, process, event, handled);
    return true;
}

// Brings a part of the event to the version that the process accepts. Empty if the event is dropped or parked instead.
std::optional<std::string> accepted_version(Turn& turn, Process& process, const Event& original, ByteView message) {
    const ProcessType& type = process.instance.type();
    const bool is_accepted = type.find_accepted(message) != nullptr;
    schema::Problem problem = is_accepted ? std::nullopt : convert_to_deliver(turn, type, message);
    if (!problem) {
        std::string accepted(is_accepted ? message : turn.workspace.converted.view());
        problem = vet_delivery(turn, type, message, accepted);
        if (!problem) return accepted;
        if (leaves_to_prepared_module(turn, process)) {
            put_off_until_deploy(turn, process, original);
            return std::nullopt;
        }
    }
    if (!may_lose_message(turn, message, turn.shard.losses.running))
        park_on(turn, process, original, std::move(*problem));
    return std::nullopt;
}

[[gnu::noinline]] bool run_converted(Turn& turn, Process& process, const Event& original, ByteView message) {
    const std::optional<std::string> accepted = accepted_version(turn, process, original, message);
    if (!accepted) return true;
    Event event = original;
    event.message = *accepted;
    return run_accepted(turn, process, original, event, *process.instance.type().find_accepted(event.message));
}

// A deploy has dropped the ask's purpose. The reply goes to its plain handler, or else counts as late.
[[gnu::cold]] abi::Ending ending_without_purpose(Turn& turn, const ProcessType& type, const Envelope& reply) {
    const std::string name =
        name_of_message(turn.shard, turn.workspace.programs, schema::fingerprint_in(reply.message));
    const auto accepted = std::ranges::find(type.accepts, name, &ProcessType::Accepted::name);
    const bool is_late = accepted != type.accepts.end() && accepted->is_only_for_asks;
    return {.kind = is_late ? abi::Ending::Kind::late : abi::Ending::Kind::reply, .sent_us = reply.time.count()};
}

// A reply is matched with its ask only now, when it is handled, so that no timeout can come between.
[[gnu::noinline]] bool run_sealed(Turn& turn, Process& process, const Event& original) {
    using Kind = Envelope::Kind;
    const std::optional<Envelope> envelope = unseal<Envelope>(original.message);
    if (!envelope) return false;
    Occasion occasion;
    std::optional<std::string> purpose;
    if (envelope->kind == Kind::question) {
        occasion.question = envelope->ask;
    } else if (envelope->kind == Kind::timeout) {
        occasion.ending = ending_of_timeout(turn.shard, *envelope);
    } else if (envelope->kind == Kind::reply) {
        const ByteView timer = process.timers.message_of(envelope->ask);
        if (const std::optional<Envelope> ask = envelope_in(timer, Kind::timeout)) {
            purpose = accepted_version(turn, process, original, ask->message);
            if (!purpose && process.is_parked()) return true;
            occasion.answered = envelope->ask;
            occasion.ending = purpose ? abi::Ending{.kind = abi::Ending::Kind::reply, .purpose = to_abi(*purpose)}
                                      : ending_without_purpose(turn, process.instance.type(), *envelope);
        } else {
            TANDEM_RARE("a reply is late");
            occasion.ending = {.kind = abi::Ending::Kind::late, .sent_us = envelope->time.count()};
        }
    } else if (process.instance.type().find_accepted(envelope->message) == nullptr) {
        const auto [name, type, why] = decode_message<Undelivered>(envelope->message).value_or(Undelivered{});
        ensure(process.ties).log.add(turn.shard.now, fmt::format("{} to {} was not delivered: {}", type, name, why));
        return true;
    }
    const auto forget = [](Workspace* workspace) { workspace->occasion = nullptr; };
    const std::unique_ptr<Workspace, decltype(forget)> even_after_a_fault(&turn.workspace, forget);
    turn.workspace.occasion = &occasion;
    return run_converted(turn, process, original, envelope->message);
}

bool upgrade_for(Turn& turn, Process& process, const Event& event) {
    schema::Problem problem = upgrade(turn, process);
    if (!problem) return true;
    park_on(turn, process, event, std::move(*problem));
    return false;
}

}  // namespace

bool run_with_care(Turn& turn, Process& process, const Event& event) {
    if (!process.instance && !start(turn, process, event)) return true;
    if (must_put_off(turn, process, event)) {
        put_off(turn, process, event, "its shard");
        return true;
    }
    if (is_left_behind(turn.shard, process) && !upgrade_for(turn, process, event)) return true;
    const ProcessType::Accepted* const accepted = process.instance.type().find_accepted(event.message);
    if (accepted == nullptr || vets_on_delivery(turn.shard, *accepted)) {
        return is_sealed(event.message) ? run_sealed(turn, process, event)
                                        : run_converted(turn, process, event, event.message);
    }
    return run_accepted(turn, process, event, event, *accepted);
}

void park_on_malformed(Turn& turn, Process& process, const Event& event) {
    if (!may_discard(turn, event)) park_on(turn, process, event, "the message cannot be decoded");
}

void undo_start(Turn& turn, Process& process) {
    --turn.shard.tallies[process.tally].processes;
    process.instance.reset();
}

}  // namespace tandem::runtime
