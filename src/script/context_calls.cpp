// The calls of a handler's context, which go to the node.
#include <tandem/asking.hpp>
#include <tandem/zone.hpp>

#include "script/calls.hpp"

namespace tandem::script {

class Event::ContextCall : Call {
public:
    using Call::Call;

    static std::span<const Entry> entries() {
        static constexpr std::array all = std::to_array<Entry>({
            {"self", &run<ContextCall, &ContextCall::self>},
            {"key", &run<ContextCall, &ContextCall::key>},
            {"sender", &run<ContextCall, &ContextCall::sender>},
            {"caller", &run<ContextCall, &ContextCall::caller>},
            {"now", &run<ContextCall, &ContextCall::now>},
            {"random", &run<ContextCall, &ContextCall::random>},
            {"send", &run<ContextCall, &ContextCall::address<&abi::Calls::send>>},
            {"broadcast", &run<ContextCall, &ContextCall::address<&abi::Calls::broadcast>>},
            {"emit", &run<ContextCall, &ContextCall::emit>},
            {"reply", &run<ContextCall, &ContextCall::reply>},
            {"replyTo", &run<ContextCall, &ContextCall::reply_to>},
            {"defer", &run<ContextCall, &ContextCall::defer>},
            {"endDeferral", &run<ContextCall, &ContextCall::end_deferral>},
            {"refuse", &run<ContextCall, &ContextCall::refuse>},
            {"log", &run<ContextCall, &ContextCall::log>},
            {"after", &run<ContextCall, &ContextCall::after>},
            {"at", &run<ContextCall, &ContextCall::at>},
            {"every", &run<ContextCall, &ContextCall::every>},
            {"afterDelivered", &run<ContextCall, &ContextCall::after_delivered>},
            {"cancel", &run<ContextCall, &ContextCall::cancel>},
            {"ask", &run<ContextCall, &ContextCall::ask>},
            {"endAsk", &run<ContextCall, &ContextCall::end_ask>},
            {"watch", &run<ContextCall, &ContextCall::watch>},
            {"exit", &run<ContextCall, &ContextCall::exit>},
            {"table", &run<ContextCall, &ContextCall::table>},
            {"zoneOffset", &run<ContextCall, &ContextCall::zone_offset>},
            {"zoneToUtc", &run<ContextCall, &ContextCall::zone_to_utc>},
        });
        return all;
    }

private:
    // From milliseconds, and within a thousand years as the node requires.
    std::int64_t next_us() {
        constexpr auto longest = static_cast<double>(std::chrono::microseconds(std::chrono::years(1000)).count());
        constexpr double us_per_ms = 1000;
        return static_cast<std::int64_t>(std::ceil(std::clamp(next_number() * us_per_ms, -longest, longest)));
    }

    abi::Bytes next_message(TypeId type, detail::Scratch& out) {
        event_.write_message(type, next(), out);
        return bytes_of(out.view());
    }

    // One of Tandem's own structs, which has the same fields in both languages.
    template <class Own>
    Own next_own(TypeId type) {
        detail::Scratch out;
        ValueWriter(shapes(), out, engine_).write_whole(type, next());
        Own own;
        if (!decode_value(out.view(), own)) throw Malformed();
        return own;
    }

    [[nodiscard]] const OwnTypes& own() const { return event_.program_.plan.own; }
    static abi::Bytes bytes_of(std::string_view text) { return {text.data(), text.size()}; }
    static abi::Asker to_abi(const Asker& asker) {
        return {bytes_of(asker.process), asker.is_client, asker.producer, asker.number};
    }

    [[nodiscard]] abi::Context* node() const {
        if (event_.node_ == nullptr) throw Trap("the context and random numbers exist only inside a handler");
        return event_.node_;
    }

    static Value require(abi::Refusal refusal) {
        if (refusal != nullptr) throw std::invalid_argument(refusal);
        return undefined;
    }

    Value self() { return engine_.string({node()->self.data, node()->self.size}); }
    Value sender() { return engine_.string({node()->sender.data, node()->sender.size}); }
    Value now() { return engine_.number(event_.now_ms()); }
    Value random() { return engine_.number(static_cast<double>(node()->calls->random(node()) >> 11U) * 0x1p-53); }
    Value watch() { return require(node()->calls->watch(node(), bytes_of(next_text()))); }

    Value refuse() {
        require(node()->calls->refuse(node(), bytes_of(next_text())));
        event_.has_refused_client_ = node()->sender.size == 0;
        return undefined;
    }

    Value caller() {
        const abi::Bytes name = node()->calls->caller(node());
        return engine_.string({name.data, name.size});
    }

    Value key() {
        const std::string_view name(node()->self.data, node()->self.size);
        return engine_.string(name.substr(name.find('/') + 1));
    }

    // At the top level and in a hook there is no log to write to.
    Value log() {
        if (event_.node_ != nullptr) node()->calls->log(node(), bytes_of(next_text()));
        return undefined;
    }

    Value exit() {
        node()->calls->exit(node());
        event_.has_exited_ = true;
        return undefined;
    }

    template <auto Send>
    Value address() {
        const TypeId type = next_type();
        const std::string to = next_text();
        detail::Scratch out;
        require((node()->calls->*Send)(node(), bytes_of(to), next_message(type, out)));
        if (Send == &abi::Calls::send) event_.note_sent(type, to);
        return undefined;
    }

    Value emit() {
        detail::Scratch out;
        return require(node()->calls->emit(node(), next_message(next_type(), out)));
    }

    Value reply() {
        std::ignore = node();  // It throws outside a handler.
        const TypeId type = next_type();
        return require(event_.reply(type, next()));
    }

    Value defer() {
        abi::Asker asker{};
        node()->calls->defer(node(), &asker);
        const Asker kept{{asker.process.data, asker.process.size}, asker.is_client, asker.producer, asker.number};
        return event_.read(own().asker, encode_value(kept));
    }

    Value reply_to() {
        const TypeId type = next_type();
        const auto asker = next_own<Asker>(own().asker);
        const abi::Asker given = to_abi(asker);
        detail::Scratch out;
        if (!asker) return undefined;
        const abi::Refusal refusal = node()->calls->reply_to(node(), &given, next_message(type, out));
        return refusal == nullptr || event_.ignores_reply(given, type) ? undefined : require(refusal);
    }

    // To a client, an empty reply is none. A process that asked can only time out.
    Value end_deferral() {
        const auto asker = next_own<Asker>(own().asker);
        const abi::Asker given = to_abi(asker);
        return asker.is_client ? require(node()->calls->reply_to(node(), &given, {})) : undefined;
    }

    // `to_us` turns the script's time or delay into the one that the node takes.
    Value schedule(auto call, const auto& to_us, TimerId timer = {}) {
        const TypeId type = next_type();
        const std::int64_t us = to_us(next_us());
        detail::Scratch out;
        require(call(node(), us, next_message(type, out), &timer.id));
        event_.note_timer(type, us);
        return event_.read(own().timer, encode_value(timer));
    }

    static std::int64_t not_negative(std::int64_t us) { return std::max<std::int64_t>(us, 0); }
    Value after() { return schedule(node()->calls->after, not_negative); }
    Value every() { return schedule(node()->calls->every, not_negative); }
    Value after_delivered() { return schedule(node()->calls->after_delivered, std::identity()); }
    Value at() {
        const auto from_now = [&](std::int64_t us) { return not_negative(us - node()->now_us); };
        return schedule(node()->calls->after, from_now, TimerId{abi::timer_is_dated});
    }

    Value cancel() {
        if (const Value given = ContextCall(*this).next(); given == undefined || given == null) return undefined;
        if (const auto timer = next_own<TimerId>(own().timer)) node()->calls->cancel(node(), timer.id);
        return undefined;
    }

    Value ask() {
        const TypeId type = next_type();
        const std::string to = next_text();
        detail::Scratch message;
        const abi::Bytes request = next_message(type, message);
        const std::int64_t timeout_us = not_negative(next_us());
        detail::Scratch purpose;
        std::uint64_t timer = 0;
        require(node()->calls->ask(node(), bytes_of(to), request, timeout_us, next_message(own().awaited, purpose),
                                   &timer));
        return engine_.number(static_cast<double>(timer));
    }

    // A module without signals gets here only for a cancellation, which no node that lacks this call sends.
    Value end_ask() {
        const auto timer = static_cast<std::uint64_t>(next_number());
        detail::Scratch purpose;
        const bool may_have_taken_effect = node()->calls->end_ask(node(), timer, next_message(own().awaited, purpose));
        return tagged(engine_tag_bool, may_have_taken_effect ? 1 : 0);
    }

    Value table() {
        const void* value = nullptr;
        require(node()->calls->table(node(), event_.program_.fingerprints[next_type()], &value));
        State& state = *static_cast<State*>(const_cast<void*>(value));  // `writable_store` keeps it as it is.
        return event_.read_table(state);
    }

    Value zone_offset() {
        const Zone zone(next_text());
        const std::chrono::milliseconds offset = zone.offset_at(Time(std::chrono::microseconds(next_us())));
        return engine_.number(static_cast<double>(offset.count()));
    }

    Value zone_to_utc() {
        const Zone zone(next_text());
        const LocalTime local{std::chrono::microseconds(next_us())};
        const Time time = zone.to_sys(local, next() == tagged(engine_tag_bool, 1) ? Choose::latest : Choose::earliest);
        return engine_.number(std::chrono::duration<double, std::milli>(time.time_since_epoch()).count());
    }
};

std::span<const Event::Call::Entry> Event::Call::of_context() {
    return ContextCall::entries();
}

}  // namespace tandem::script
