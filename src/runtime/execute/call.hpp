// The node's side of tandem::Context, for one run of a handler: checks each call, digests it and carries it out.
#pragma once

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <array>
#include <functional>
#include <map>

#include "base/planted.hpp"
#include "runtime/all/broadcasts.hpp"
#include "runtime/deploy/versions.hpp"
#include "runtime/execute/records.hpp"
#include "runtime/execute/run.hpp"
#include "runtime/execute/watches.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {

// SplitMix64. Replays depend on it, so it can never change.
inline std::uint64_t next_random(std::uint64_t& state) {
    state += 0x9E3779B97F4A7C15U;
    std::uint64_t bits = state;
    bits = (bits ^ (bits >> 30U)) * 0xBF58476D1CE4E5B9U;
    bits = (bits ^ (bits >> 27U)) * 0x94D049BB133111EBU;
    return bits ^ (bits >> 31U);
}

inline void cancel_timer(ShardState& shard, Process& process, std::uint64_t id) {
    const bool had_deadlines = process.has_deadlines();
    process.timers.cancel(id);
    if (had_deadlines) index_deadlines(shard, process);
}

struct Handled {
    bool malformed = false;   // The message could not be decoded, so nothing ran.
    bool exits = false;       // The handler called exit(). Its instance is already gone.
    bool undone = false;      // It failed, and nothing is left of the event. Workspace::refusal says why.
    bool is_put_off = false;  // Nothing is left of the event either, since a coming module could not read its state.
    bool fed_congestion = false;
    bool filled_backlog = false;  // A consumer now holds the process.
    std::uint64_t digest = 0;     // Of everything that the handler did outside its own state.
    std::size_t effect_bytes = 0;
};

class Call {
public:
    // If `holds_effects`, nothing outside the process's state changes before `finish`.
    Call(Turn& turn, Process& process, const Event& event, Handled& handled, bool holds_effects)
        : turn_(turn),
          shard_(turn.shard),
          process_(process),
          event_(event),
          handled_(handled),
          holds_effects_(holds_effects) {}

    // Makes one of the handler's calls. An error of the node must not pass through the handler, which could catch it or
    // be blamed for it. So it is kept, and that call and all later ones do nothing.
    template <class Act>
    [[gnu::always_inline]] abi::Refusal shield(const Act& act) {
        if (later_ && later_->node_error) [[unlikely]]
            return nullptr;
        try {
            if constexpr (std::is_void_v<decltype(act(*this))>) {
                act(*this);
            } else {
                return act(*this);
            }
        } catch (const std::exception& error) {
            ensure(later_).node_error = error.what();
        }
        return nullptr;
    }

    // Once the handler has ended, in whatever way. The copy then stops as damaged, and nothing of the entry leaves.
    void throw_node_error() const {
        if (later_ && later_->node_error) [[unlikely]]
            throw std::runtime_error(*later_->node_error);
    }

    // For a handler that has returned.
    void finish() {
        if (later_) [[unlikely]]
            do_what_was_put_off();
    }

    abi::Refusal send(ByteView to, ByteView message) {
        if (const abi::Refusal refusal = admit_send(to, message)) return refusal;
        perform<&Call::do_send>(to, message);
        return nullptr;
    }

    abi::Refusal broadcast(ByteView prefix, ByteView message) {
        const ProcessType* const type = shard_.type_of(prefix);
        if (type == nullptr || prefix.size() > 2 * limits::key_bytes) {
            return refuse(fmt::format(
                "cannot broadcast to {:?}: a prefix is a type of process, a slash, and perhaps the start of a key",
                prefix.substr(0, 2 * limits::key_bytes)));
        }
        if (type->find_accepted(message) == nullptr) return refuse_unaccepted("broadcast to", prefix, *type, message);
        if (cannot_omit_send(process_.name())) return rerun_is_unsafe;  // It is for the sender's own group too.
        handled_.effect_bytes +=
            turn_.layout().size() * weight_of(letter::Broadcast{{}, process_.name(), {}, prefix, message});
        if (const abi::Refusal refusal = admit(Effect::sent, message)) return refusal;
        digest(prefix);
        perform<&Call::do_broadcast>(prefix, message);
        return nullptr;
    }

    abi::Refusal emit(ByteView message) {
        if (const abi::Refusal refusal = admit(Effect::emitted, message)) return refusal;
        perform<&Call::do_emit>(message);
        return nullptr;
    }

    // Nobody waits for an answer to a timer or an exit. Of several replies to an input, the last counts.
    abi::Refusal reply(ByteView message) {
        if (event_.is_from_process()) return reply_to_process(event_.sender, question(), message);
        if (event_.cause != Cause::input) return nullptr;
        if (const abi::Refusal refusal = admit(Effect::replied, message)) return refusal;
        turn_.workspace.reply.clear();
        turn_.workspace.reply.append(message);
        observe(Effect::replied, "", message);
        return nullptr;
    }

    // These are in asks.cpp.
    abi::Asker defer();
    abi::Refusal reply_to(const abi::Asker& asker, ByteView message);
    abi::Refusal turn_down(ByteView why);
    abi::Refusal ask(ByteView to, ByteView message, Duration timeout, ByteView purpose, std::uint64_t& id);
    bool end_ask(std::uint64_t id, ByteView purpose);
    abi::Refusal every(Duration period, ByteView message, std::uint64_t& id);
    abi::Refusal at(Duration from_now, ByteView message, std::uint64_t& id);

    abi::Refusal after_delivered(WallTime time, ByteView message, std::uint64_t& id) {
        const WallTime latest = shard_.now + std::chrono::years(1000);
        return schedule</*IsDeadline=*/true>(std::clamp(time, WallTime{}, latest) - shard_.now, message, message, id);
    }

    abi::Refusal table(std::uint32_t fingerprint, const void*& value) {
        schema::Problem problem = find_table(turn_, fingerprint, value);
        return problem ? refuse(std::move(*problem)) : nullptr;
    }

    // `kept` is the message, or an envelope around it.
    template <bool IsDeadline = false>
    [[gnu::always_inline]] abi::Refusal schedule(Duration delay, ByteView message, ByteView kept, std::uint64_t& id) {
        const ProcessType& type = process_.instance.type();
        if (type.find_accepted(message) == nullptr) {
            return refuse_unaccepted("set a timer for", process_.name(), type, message);
        }
        if (turn_.rerun != nullptr && turn_.rerun->outlasted(delay)) [[unlikely]]
            return rerun_is_unsafe;
        look_at_timers();
        if (timer_count_ >= limits::timers_per_process) {
            return refuse(fmt::format("a process may have at most {} timers", limits::timers_per_process));
        }
        if (const abi::Refusal refusal = admit(Effect::scheduled, message)) return refusal;
        digest_number(static_cast<std::uint64_t>(delay.count()));
        ++timer_count_;
        if (last_timer_ == 0) last_timer_ = fresh_id();
        id = ++last_timer_;
        perform<IsDeadline ? &Call::do_set_deadline : &Call::do_schedule>(TimerKey{shard_.now + delay, id}, kept);
        return nullptr;
    }

    void cancel(std::uint64_t id) {
        digest_number(id);
        look_at_timers();
        if (holds_effects_) [[unlikely]]
            ensure(later_).is_unsent[id] = false;
        perform<&Call::do_cancel>(id);
    }

    void log(ByteView line);  // In asks.cpp.

    std::uint64_t random() {
        const std::uint64_t value = next_random(own_stream());
        digest_number(value);
        return value;
    }

    [[nodiscard]] ByteView caller() const { return event_.cause == Cause::input ? event_.sender : ByteView(); }

    void exit() {
        digest("exit");
        handled_.exits = true;
    }

    abi::Refusal watch(ByteView name) {
        if (shard_.type_of(name) == nullptr || !is_process_name(name)) return refuse_name("watch", name);
        if (process_.instance.type().find_accepted(exited_message(name)) == nullptr) {
            return refuse("watch() needs a handler for tandem::Exited");
        }
        digest(name);
        perform<&Call::do_watch>(name);
        return nullptr;
    }

private:
    using Effect = Observer::Effect;

    struct Later {
        std::vector<std::function<void()>> effects;
        Names watches;                            // They wait to see whether the event sends to the process as well.
        std::map<std::uint64_t, bool> is_unsent;  // For `end_ask`: the timers that the held effects set or cancel.
        std::optional<std::string> node_error;
    };

    static std::string owned(ByteView bytes) { return std::string(bytes); }
    static auto owned(const auto& value) { return value; }

    template <auto Act, class... Arguments>
    [[gnu::always_inline]] void perform(Arguments... arguments) {
        if (holds_effects_) [[unlikely]]
            return hold<Act>(arguments...);
        (this->*Act)(arguments...);
    }
    template <auto Act, class... Arguments>
    [[gnu::cold]] void hold(Arguments... arguments) {
        ensure(later_).effects.emplace_back([this, ... kept = owned(arguments)] { (this->*Act)(kept...); });
    }

    [[gnu::cold]] void do_what_was_put_off() {
        for (const auto& effect : later_->effects) effect();
        for (const std::string& name : later_->watches) begin_watch(turn_, process_, name, fresh_id(), false);
    }

    [[gnu::always_inline]] void do_send(ByteView to, ByteView message) {
        if (turn_.rerun != nullptr) [[unlikely]]
            return;
        if (later_) [[unlikely]]
            watch_before_sending(to);
        send_letter(turn_, process_, letter::Message{to, process_.name(), message});
        if (process_.pressed && feeds_congestion(turn_, process_, to)) handled_.fed_congestion = true;
        observe(Effect::sent, to, message);
    }

    [[gnu::cold]] void watch_before_sending(ByteView to) {
        if (later_->watches.erase(std::string(to)) != 0) begin_watch(turn_, process_, to, fresh_id(), true);
    }

    [[nodiscard]] std::uint64_t question() const {
        return turn_.workspace.occasion == nullptr ? 0 : turn_.workspace.occasion->question;
    }

    // These are in asks.cpp too.
    abi::Refusal call_service(ByteView to, ByteView message, Duration timeout, ByteView purpose, std::uint64_t& id);
    void do_call_service(TimerKey timer, ByteView to, ByteView message);
    [[nodiscard]] std::uint64_t ticket() const;
    abi::Refusal reply_to_process(ByteView to, std::uint64_t asked, ByteView message);
    void do_reply_later(Claim claim, ByteView message);
    void do_turn_down(ByteView why);
    void do_log(ByteView line);

    void do_broadcast(ByteView prefix, ByteView message) {
        send_broadcast(turn_, process_, prefix, message);
        observe(Effect::sent, fmt::format("{}*", prefix), message);
    }

    void do_emit(ByteView message) {
        if (turn_.rerun != nullptr) return;
        const auto record = turn_.workspace.transcriber.pass(turn_, process_, line::Record{message});
        if (!record) return;
        publisher_.publish(&process_.instance.type(), record->message);
        if (publisher_.has_filled_backlog()) [[unlikely]]
            handled_.filled_backlog = handled_.fed_congestion = true;
        observe(Effect::emitted, process_.latest_record(), record->message);
    }

    void do_schedule(TimerKey key, ByteView message) {
        process_.timers.follow_clock_steps(shard_.clock_stepped);
        process_.timers.add(key, message);
        shard_.timers.enqueue(process_, key);
        shard_.timers.note_delay(key.due, key.due - shard_.now);
        observe(Effect::scheduled, key.due - shard_.now, message);
    }

    void do_set_deadline(TimerKey key, ByteView message) {
        process_.timers.follow_clock_steps(shard_.clock_stepped);
        process_.timers.add_deadline(key, message);
        tend_deadlines(shard_, process_);
        observe(Effect::scheduled, key.due - shard_.now, message);
    }

    void do_cancel(std::uint64_t id) { cancel_timer(shard_, process_, id); }

    void do_watch(ByteView name) { ensure(later_).watches.emplace(name); }

    // Only as the event found them, so that it makes no difference whether effects are held.
    void look_at_timers() {
        if (std::exchange(has_seen_timers_, true)) return;
        timer_count_ = process_.timers.size();
        if (timer_count_ != 0) last_timer_ = process_.timers.last_id();
    }

    // The same for every call within one step, and no other step's.
    [[nodiscard]] std::uint64_t fresh_id() const {
        std::uint64_t step = shard_.random + (static_cast<std::uint64_t>(shard_.position.index) << 32U) + turn_.ordinal;
        if (TANDEM_PLANTED("seed-not-logged") && turn_.outputs == nullptr) ++step;
        return short_id(next_random(step));
    }

    // Not the shard's, or one handler that drew more or less on a replay would change what all later ones drew.
    std::uint64_t& own_stream() {
        if (stream_) return *stream_;
        const std::array<std::uint64_t, 4> place{shard_.random, static_cast<std::uint64_t>(shard_.position.index),
                                                 turn_.ordinal, process_.events};
        return stream_.emplace(hash64(process_.name(), hash64({reinterpret_cast<const char*>(&place), sizeof place})));
    }

    // Letters within a group are in no log, so their receivers have been set back with their sender.
    [[nodiscard]] bool cannot_omit_send(ByteView to) const {
        return turn_.rerun != nullptr && (!turn_.rerun->is_delivered || stays_in_group(to, process_.name()));
    }

    [[gnu::always_inline]] abi::Refusal admit_send(ByteView to, ByteView message) {
        const ProcessType* const type = shard_.type_of(to);
        if (type == nullptr || !type->has_sound_key(to)) return refuse_name("send to", to);
        if (type->find_accepted(message) == nullptr) return refuse_unaccepted("send to", to, *type, message);
        return admit_accepted_send(to, message);
    }

    [[gnu::always_inline]] abi::Refusal admit_accepted_send(ByteView to, ByteView message) {
        if (cannot_omit_send(to)) [[unlikely]]
            return rerun_is_unsafe;
        if (const abi::Refusal refusal = admit(Effect::sent, message)) return refusal;
        digest(to);
        return nullptr;
    }

    abi::Refusal admit(Effect effect, ByteView message) {
        constexpr std::size_t bookkeeping = 64;
        handled_.effect_bytes += bookkeeping + message.size();
        if (message.size() > limits::message_bytes || handled_.effect_bytes > limits::event_effect_bytes) [[unlikely]] {
            return refuse_size(message);
        }
        if ((effect == Effect::emitted || effect == Effect::replied) &&
            shard_.program->is_too_deep_for_clients(message)) [[unlikely]]
            return refuse_depth();
        handled_.digest = hash64(message, handled_.digest + static_cast<std::uint64_t>(effect));
        return nullptr;
    }

    void digest(ByteView bytes) { handled_.digest = hash64(bytes, handled_.digest); }
    void digest_number(std::uint64_t number) {
        std::uint64_t mixed = handled_.digest ^ number;
        handled_.digest = next_random(mixed);
    }

    [[gnu::always_inline]] void observe(Effect effect, const auto& detail, ByteView message) const {
        if (turn_.workspace.observer != nullptr) [[unlikely]]
            tell_observer(effect, detail, message);
    }
    [[gnu::cold]] void tell_observer(Effect effect, auto detail, ByteView message) const {
        turn_.workspace.observer->on_effect(process_, effect, fmt::format("{}", detail), opened(message));
    }

    abi::Refusal refuse(std::string why) { return (turn_.workspace.refusal = std::move(why)).c_str(); }

    [[gnu::cold]] abi::Refusal refuse_size(ByteView message) {
        if (message.size() > limits::message_bytes) {
            return refuse(fmt::format("a message of {} bytes is over the limit of 1 MiB", message.size()));
        }
        return refuse(fmt::format("one event may send, emit and schedule at most {} MiB",
                                  limits::event_effect_bytes / limits::mib));
    }

    [[gnu::cold]] abi::Refusal refuse_depth() {
        return refuse(fmt::format("a record or reply is nested more than {} deep", schema::max_output_depth));
    }

    [[gnu::cold]] abi::Refusal refuse_name(std::string_view action, ByteView name) {
        return refuse(fmt::format("cannot {} {:?}: {}", action, name.substr(0, 2 * limits::key_bytes),
                                  explain_bad_name(shard_.program, name)));
    }

    [[gnu::cold]] abi::Refusal refuse_unaccepted(std::string_view action, ByteView name, const ProcessType& type,
                                                 ByteView message) {
        const std::string kind = name_of_message(shard_, turn_.workspace.programs, schema::fingerprint_in(message));
        return refuse(
            fmt::format("cannot {} {}: {}", action, name, schema::explain_unaccepted(*type.description, kind)));
    }

    Turn& turn_;
    ShardState& shard_;
    Process& process_;
    const Event& event_;
    Handled& handled_;
    bool holds_effects_;
    bool has_seen_timers_ = false;
    std::size_t timer_count_ = 0;
    std::uint64_t last_timer_ = 0;
    std::optional<std::uint64_t> stream_;
    Publisher publisher_{turn_, process_};
    std::unique_ptr<Later> later_;
};

}  // namespace tandem::runtime
