// A handler's only way to the world. Every answer comes from the log, so all copies of a process see the same.
#pragma once

#include <charconv>
#include <stdexcept>

#include "tandem/asking.hpp"
#include "tandem/describer.hpp"
#include "tandem/zone.hpp"

namespace tandem {

// Valid while the handler runs. A call that is turned down, such as a send to a malformed name, throws
// std::invalid_argument.
class Context {
public:
    explicit Context(abi::Context& node) : node_(node) {}
    Context(const Context&) = delete;
    Context& operator=(const Context&) = delete;
    ~Context() = default;

    // This process's name, "type/key".
    [[nodiscard]] std::string_view self() const { return {node_.self.data, node_.self.size}; }
    // The part of that name after the first slash.
    [[nodiscard]] std::string_view key() const { return self().substr(self().find('/') + 1); }
    // Empty for a client's input.
    [[nodiscard]] std::string_view sender() const { return {node_.sender.data, node_.sender.size}; }
    // For a client's input, the name of the token that sent it. Empty for any other event.
    template <class Unused = void>
    [[nodiscard]] std::string_view caller() const {
        static_cast<void>(&detail::use_of_caller<Unused>);
        const abi::Bytes name = node_.calls->caller(&node_);
        return {name.data, name.size};
    }
    // Never goes back, and stands still while a handler runs.
    [[nodiscard]] Time now() const { return Time(std::chrono::microseconds(node_.now_us)); }
    // By its IANA name, such as "Europe/Berlin". The rules are part of the module, and so the same on every box.
    // NOLINTNEXTLINE(readability-convert-member-functions-to-static)
    [[nodiscard]] Zone zone(std::string_view name) const { return Zone(name); }
    std::uint64_t random() { return node_.calls->random(&node_); }

    // Arrives exactly once, after this process's earlier messages to the same receiver.
    template <class Message>
    void send(std::string_view name, const Message& message) {
        require(node_.calls->send(&node_, {name.data(), name.size()}, Encoded<>(message).bytes()));
    }

    // As a send to each process whose name starts with the prefix, such as "meter/", and that is alive when the
    // message reaches its shard. It starts no process.
    template <class Message>
    void broadcast(std::string_view prefix, const Message& message) {
        require(node_.calls->broadcast(&node_, {prefix.data(), prefix.size()}, Encoded<>(message).bytes()));
    }

    // Appends to this process's output, which clients read.
    template <class Record>
    void emit(const Record& record) {
        require(node_.calls->emit(&node_, Encoded<Use::emitted>(record).bytes()));
    }

    // Answers the client's input, or the process that sent this message.
    template <class Value>
    void reply(const Value& value) {
        require(node_.calls->reply(&node_, Encoded<>(value).bytes()));
    }

    // Sends the message. Exactly one of these then runs, unless the returned id is cancelled first:
    //     on(Context&, const Reply&, const Purpose&)
    //     on(Context&, tandem::Timeout, const Purpose&)
    // The name may also be "SERVICE/path", of a service that TANDEM_MODULE declares. Its refusal ends the ask too, if
    // there is a handler on(Context&, const tandem::Undelivered&, const Purpose&).
    template <class Message, class Rep, class Period, class Purpose>
    TimerId ask(std::string_view name, const Message& message, std::chrono::duration<Rep, Period> timeout,
                const Purpose& purpose) {
        TimerId timer;
        require(node_.calls->ask(&node_, {name.data(), name.size()}, Encoded<>(message).bytes(),
                                 whole_microseconds(timeout), Encoded<>(purpose).bytes(), &timer.id));
        return timer;
    }

    // As `cancel` for an ask: neither handler runs, and a service is not tried again. Returns false only for a call to
    // a service of which no attempt has begun. Otherwise the ask may have taken effect, and a reply may come late.
    template <class Unused = void>
    [[nodiscard]] bool end_ask(TimerId ask) {
        static_cast<void>(&detail::use_of_end_ask<Unused>);
        return ask && node_.calls->end_ask(&node_, ask.id, {});
    }

    // Lets a later event reply to whoever caused this one. A client is kept waiting for that.
    [[nodiscard]] Asker defer() {
        abi::Asker asker{};
        node_.calls->defer(&node_, &asker);
        return {{asker.process.data, asker.process.size}, asker.is_client, asker.producer, asker.number};
    }

    // Does nothing if the asker is empty.
    template <class Value>
    void reply(const Asker& asker, const Value& value) {
        const abi::Asker given{
            {asker.process.data(), asker.process.size()}, asker.is_client, asker.producer, asker.number};
        if (asker) require(node_.calls->reply_to(&node_, &given, Encoded<>(value).bytes()));
    }

    // In place of a reply: a client gets 422 and this text, and a process gets tandem::Undelivered. It undoes nothing.
    void refuse(std::string_view why) { require(node_.calls->refuse(&node_, {why.data(), why.size()})); }

    // Joins texts, numbers, enums, durations and times into a line for `tandem logs`.
    template <class... Parts>
    void log(const Parts&... parts) {
        std::string line;
        (append_part(line, parts), ...);
        node_.calls->log(&node_, {line.data(), line.size()});
    }

    // Delivers the message to this process once, and never early.
    template <class Rep, class Period, class Message>
    TimerId after(std::chrono::duration<Rep, Period> delay, const Message& message) {
        return set_timer(whole_microseconds(delay), message, TimerId{});
    }

    // As `after`, but it follows the clocks if they are stepped forward. A time that has passed fires at once.
    template <class Unit, class Message>
    TimerId at(std::chrono::sys_time<Unit> time, const Message& message) {
        const std::chrono::microseconds from_now(whole_microseconds(time.time_since_epoch()) - node_.now_us);
        return set_timer(whole_microseconds(from_now), message, TimerId{abi::timer_is_dated});
    }

    // Delivers the message at each whole period from now, until it is cancelled. Periods that were missed count as one.
    template <class Rep, class Period, class Message>
    TimerId every(std::chrono::duration<Rep, Period> period, const Message& message) {
        TimerId timer;
        require(node_.calls->every(&node_, whole_microseconds(period), Encoded<>(message).bytes(), &timer.id));
        return timer;
    }

    // As a timer for `time`, but it also waits until this process has handled all that any process sent it before
    // then. So a failover cannot make a prompt answer look late.
    template <class Message>
    TimerId after_delivered(Time time, const Message& message) {
        TimerId timer;
        require(node_.calls->after_delivered(&node_, time.time_since_epoch().count(), Encoded<>(message).bytes(),
                                             &timer.id));
        return timer;
    }

    // The shared table that TANDEM_MODULE declares with this type. Until it is first set, it is a Table{}.
    template <class Table>
    [[nodiscard]] const Table& table() const {
        const void* value = nullptr;
        require(node_.calls->table(&node_, fingerprint_of<Table>, &value));
        return *static_cast<const Table*>(value);
    }

    // Does nothing if the timer is spent or the id is empty.
    void cancel(TimerId timer) {
        if (timer) node_.calls->cancel(&node_, timer.id);
    }

    // After this event, frees the state and cancels the timers. A later message starts a new process.
    void exit() { node_.calls->exit(&node_); }

    // Delivers tandem::Exited once, when that process exits. A failover is not an exit.
    void watch(std::string_view name) { require(node_.calls->watch(&node_, {name.data(), name.size()})); }

private:
    using Use = detail::OutgoingType::Use;

    template <Use How = Use::sendable>
    class Encoded {
    public:
        template <class Message>
        explicit Encoded(const Message& message) {
            static_cast<void>(&detail::outgoing_type<Message, How>);
            detail::put_message(out_, message);
        }
        [[nodiscard]] abi::Bytes bytes() const { return {out_.view().data(), out_.view().size()}; }

    private:
        detail::Scratch out_;
    };

    template <class Message>
    TimerId set_timer(std::int64_t delay_us, const Message& message, TimerId timer) {
        require(node_.calls->after(&node_, delay_us, Encoded<>(message).bytes(), &timer.id));
        return timer;
    }

    // Clamped first, so that a delay such as hours::max() cannot overflow into the past.
    template <class Delay>
    static std::int64_t whole_microseconds(Delay delay) {
        constexpr std::chrono::microseconds longest = std::chrono::years(1000);
        const std::chrono::duration<double> seconds = delay;
        if (!(seconds.count() > 0)) return 0;
        if (seconds >= longest) return longest.count();
        return std::chrono::ceil<std::chrono::microseconds>(delay).count();
    }

    template <class Part>
    static void append_part(std::string& line, const Part& part) {
        if constexpr (std::is_same_v<Part, bool>) {
            line += part ? "true" : "false";
        } else if constexpr (detail::Number<Part> && !std::is_same_v<Part, char>) {
            std::array<char, 32> digits{};
            line.append(digits.data(),
                        std::to_chars(digits.data(), digits.data() + digits.size(), +detail::plain(part)).ptr);
        } else {
            line += part;
        }
    }

    static void require(abi::Refusal refusal) {
        if (refusal != nullptr) throw std::invalid_argument(refusal);
    }

    abi::Context& node_;
};

}  // namespace tandem
