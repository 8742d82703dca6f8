// The calls with which a handler asks, replies later, refuses, repeats and logs.
#include "runtime/deploy/versions.hpp"
#include "runtime/execute/call.hpp"
#include "runtime/execute/replies.hpp"
#include "runtime/outside/ask_timers.hpp"
#include "runtime/outside/call_queues.hpp"
#include "runtime/outside/service_rules.hpp"

namespace tandem::runtime {

abi::Asker Call::defer() {
    if (event_.is_from_process()) return {to_abi(event_.sender), false, 0, question()};
    if (event_.cause != Cause::input) return {};
    digest("defer");
    if (Buffer& reply = turn_.workspace.reply; reply.empty()) {
        reply.append(seal(Notice{Notice::Kind::awaited, process_.name(), event_.producer, ticket(),
                                 shard_.now + limits::deferred_reply_wait}));
    }
    return {to_abi(process_.name()), true, static_cast<std::uint64_t>(event_.producer), ticket()};
}

std::uint64_t Call::ticket() const {
    return make_ticket(event_.seq, fresh_id());
}

abi::Refusal Call::reply_to(const abi::Asker& asker, ByteView message) {
    const ByteView name = from_abi(asker.process);
    if (!asker.is_client) return reply_to_process(name, asker.number, message);
    if (name != process_.name()) return refuse("only the process that a client asked can reply to it");
    const ProducerId producer{asker.producer};
    if (event_.cause == Cause::input && event_.producer == producer && ticket() == asker.number) {
        return reply(message);
    }
    if (const abi::Refusal refusal = admit(Effect::replied, message)) return refusal;
    digest_number(asker.producer + asker.number);
    perform<&Call::do_reply_later>(Claim{producer, asker.number}, message);
    return nullptr;
}

abi::Refusal Call::turn_down(ByteView why) {
    why = why.substr(0, limits::refusal_bytes);
    if (event_.is_from_process() && cannot_omit_send(event_.sender)) return rerun_is_unsafe;
    if (const abi::Refusal refusal = admit(Effect::refused, why)) return refusal;
    // A client's answer is no effect until the event is over, and a later reply replaces it.
    event_.cause == Cause::input ? do_turn_down(why) : perform<&Call::do_turn_down>(why);
    return nullptr;
}

abi::Refusal Call::ask(ByteView to, ByteView message, Duration timeout, ByteView purpose, std::uint64_t& id) {
    const std::uint32_t fingerprint = schema::fingerprint_in(purpose);
    if (std::ranges::count(process_.instance.type().rules->purposes, fingerprint) == 0) {
        return refuse(fmt::format("ask() needs the handler on(Context&, tandem::Timeout, const {}&)",
                                  name_of_message(shard_, turn_.workspace.programs, fingerprint)));
    }
    if (turn_.rerun != nullptr) return rerun_is_unsafe;  // The reply would bear the id of the earlier run's ask.
    if (const abi::Refusal refusal = admit_send(to, message))
        return names_service(shard_, to) ? call_service(to, message, timeout, purpose, id) : refusal;
    const std::string timer = timer_of_ask(shard_, purpose);
    if (const abi::Refusal refusal = schedule(timeout, purpose, timer, id)) return refusal;
    perform<&Call::do_send>(to, ByteView(seal(Envelope{Envelope::Kind::question, message, id})));
    return nullptr;
}

abi::Refusal Call::call_service(ByteView to, ByteView message, Duration timeout, ByteView purpose, std::uint64_t& id) {
    if (schema::Problem problem = check_call(shard_.protocol, process_.instance.type(), to, message))
        return refuse(std::move(*problem));
    if (const abi::Refusal refusal = admit(Effect::sent, message)) return refusal;
    digest(to);
    if (const abi::Refusal refusal = schedule(timeout, purpose, timer_of_call(shard_, purpose), id)) return refusal;
    if (holds_effects_) ensure(later_).is_unsent[id] = can_tell_unsent_calls(shard_);
    perform<&Call::do_call_service>(TimerKey{shard_.now + timeout, id}, to, message);
    return nullptr;
}

void Call::do_call_service(TimerKey timer, ByteView to, ByteView message) {
    if (queue_call(turn_, process_, timer, to, message)) handled_.filled_backlog = handled_.fed_congestion = true;
    observe(Effect::sent, to, message);
}

bool Call::end_ask(std::uint64_t id, ByteView purpose) {
    if (id == 0) {
        const auto is_its_timer = [&](ByteView timer) { return opened(timer) == purpose; };
        id = process_.timers.find_if(is_its_timer).value_or(TimerKey{}).id;
        if (id == 0) return true;
    }
    const std::optional<Envelope> timer = envelope_in(process_.timers.message_of(id), Envelope::Kind::timeout);
    const bool is_held = later_ && later_->is_unsent.contains(id);
    const bool is_unsent = is_held ? later_->is_unsent.at(id) : timer && is_unsent_call(shard_, *timer);
    cancel(id);
    return !is_unsent;
}

abi::Refusal Call::every(Duration period, ByteView message, std::uint64_t& id) {
    if (period < limits::shortest_period) return refuse("the period of every() must be at least a millisecond");
    return schedule(period, message, seal(Envelope{Envelope::Kind::repeat, message, 0, period}), id);
}

abi::Refusal Call::at(Duration from_now, ByteView message, std::uint64_t& id) {
    return schedule(from_now, message, seal(Envelope{Envelope::Kind::dated, message}), id);
}

void Call::log(ByteView line) {
    digest(line);
    perform<&Call::do_log>(line.substr(0, limits::log_line_bytes));
}

abi::Refusal Call::reply_to_process(ByteView to, std::uint64_t asked, ByteView message) {
    const ProcessType* const asker = shard_.type_of(to);
    const bool is_stray = asker == nullptr || asker->find_accepted(message) == nullptr;
    const std::optional<StrayReply> stray =
        is_stray ? std::optional(judge_stray_reply(turn_, to, message)) : std::nullopt;
    if (stray == StrayReply::is_late) return nullptr;
    const abi::Refusal refusal =
        stray == StrayReply::can_arrive ? admit_accepted_send(to, message) : admit_send(to, message);
    if (refusal != nullptr) return refusal;
    if (asked == 0) {
        perform<&Call::do_send>(to, message);
        return nullptr;
    }
    digest_number(asked);
    const Envelope envelope{Envelope::Kind::reply, message, asked, shard_.now.time_since_epoch()};
    perform<&Call::do_send>(to, ByteView(seal(envelope)));
    return nullptr;
}

void Call::do_reply_later(Claim claim, ByteView message) {
    if (turn_.rerun != nullptr) return;
    const auto reply = turn_.workspace.transcriber.pass(turn_, process_, line::DeferredReply{claim, message});
    if (reply) keep_deferred_reply(turn_, process_, reply->claim, reply->message);
    observe(Effect::replied, "", message);
}

void Call::do_turn_down(ByteView why) {
    if (turn_.rerun != nullptr) return;
    runtime::turn_down(turn_, process_, event_, why);
    observe(Effect::refused, why, {});
}

void Call::do_log(ByteView line) {
    ensure(process_.ties).log.add(shard_.now, line);
    observe(Effect::logged, line, {});
}

}  // namespace tandem::runtime
