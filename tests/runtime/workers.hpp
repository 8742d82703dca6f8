// The runtime tests' processes. A worker does whatever its message says, so each test writes its own little program.
#pragma once

#include <atomic>
#include <tandem/tandem.hpp>

#include "runtime/node_core.hpp"

namespace tandem::rig {

enum class Verb : std::uint8_t {
    add,            // `number`, to the total.
    send,           // The rest of the script, to `text`.
    send_each,      // The rest of the script, to `text`, `number` times.
    send_unwanted,  // A message that no process accepts, to `text`.
    reply,          // The total, with `number` bytes of text.
    emit,           // `number` records of the total, with `text`.
    emit_context,   // The sender and the time.
    emit_random,
    emit_unsteady,  // Something that differs from copy to copy.
    keep_unsteady,
    after,  // The rest of the script, in `number` milliseconds.
    cancel,
    exit,
    watch,
    spin,  // Sends itself the script `number` times, for ever.
    fail,
    fail_while_small,  // Throws unless the total is at least `number`.
    toil,              // Takes `number` microseconds by the handler clock.
    grow,              // The state, by `number` bytes.
    follow_whim,       // Throws if whim() is negative. Otherwise it draws and sends to `text` that many times.
    send_whim,         // The rest of the script, to `text`, whim() times.
    after_whim,        // The rest of the script, in `number` milliseconds, whim() times.
    cancel_id,         // The timer whose id is `number`.
    send_random,       // A report of a random number, to `text`.
    broadcast,         // The rest of the script, to the prefix `text`.
    deadline,          // The rest of the script, once all that was sent within `number` milliseconds has arrived.
    refuse,            // For the reason in `text`.
    defer,             // Sends the asker to the process `text`, which returns it when it is told to `settle`.
    settle,            // Has the oldest asker that it was sent answered with `number`.
    keep_odd,          // Leaves a state that is saved, and cannot be loaded.
};

struct Action {
    Verb verb = Verb::add;
    std::int64_t number = 0;
    std::string text;
};
TANDEM_FIELDS(Action, verb, number, text)

struct Script {
    std::vector<Action> actions;
};
TANDEM_FIELDS(Script, actions)

struct Report {
    std::int64_t number = 0;
    std::string text;
    friend bool operator==(const Report&, const Report&) = default;
};
TANDEM_FIELDS(Report, number, text)

struct Due {
    Asker asker;
    std::optional<std::int64_t> answer;
};
TANDEM_FIELDS(Due, asker, answer)

// The schema allows any number, and only the module's own decoding refuses an odd one.
struct Even {
    std::int64_t value = 0;
};

}  // namespace tandem::rig

template <>
struct tandem::SavedAs<tandem::rig::Even> {
    static std::int64_t save(const rig::Even& even) { return even.value; }
    static rig::Even load(std::int64_t value) {
        return value % 2 == 0 ? rig::Even{value} : throw std::domain_error("odd");
    }
};

namespace tandem::rig {

struct AddEven {
    Even even;
};
TANDEM_FIELDS(AddEven, even)

struct Worker {
    std::int64_t total = 0;
    TimerId timer;
    std::string ballast;
    std::vector<Asker> askers;
    Even even;

    void on(Context& context, const Script& script);
    void on(Context& context, const Report& report) { context.emit(report); }
    void on(Context& context, const Exited& exited) { context.emit(Report{0, exited.name}); }
    void on(Context& /*context*/, const AddEven& add) { total += add.even.value; }
    void on(Context& context, const Due& due) {
        due.answer ? context.reply(due.asker, Report{*due.answer, ""}) : askers.push_back(due.asker);
    }
};
TANDEM_FIELDS(Worker, total, timer, ballast, askers, even)

// Three versions of an account, for deploys.
namespace v1 {
struct Pay {
    std::int64_t cents = 0;
};
TANDEM_FIELDS(Pay, cents)
struct PayLater {
    std::string to;
    std::int64_t seconds = 0;
};
TANDEM_FIELDS(PayLater, to, seconds)
struct Account {
    std::int64_t cents = 0;
    void on(Context& /*context*/, const Pay& pay) { cents += pay.cents; }
    void on(Context& context, const PayLater& later) {
        if (later.seconds == 0) return context.send(later.to, Pay{1});
        context.after(std::chrono::seconds(later.seconds), Pay{1});
    }
};
TANDEM_FIELDS(Account, cents)
}  // namespace v1

// Adds fields, and doubles every payment.
namespace v2 {
struct Pay {
    std::int64_t tip = 0;
    std::int64_t cents = 0;
};
TANDEM_FIELDS(Pay, tip, cents)
struct Account {
    std::int64_t tips = 100;
    std::int64_t cents = 0;
    void on(Context& /*context*/, const Pay& pay) {
        tips += pay.tip;
        cents += 2 * pay.cents;
    }
    void on(Context& context, const v1::PayLater& later) { context.send(later.to, Pay{5, 1}); }
};
TANDEM_FIELDS(Account, tips, cents)
}  // namespace v2

// Changes the state's meaning, with a hook that cannot handle a debt.
namespace v3 {
struct Account {
    std::string balance;
    void upgrade(const v1::Account& earlier) {
        if (earlier.cents < 0) throw std::domain_error("overdrawn");
        balance = std::to_string(earlier.cents) + " cents";
    }
    void on(Context& /*context*/, const v1::Pay& /*pay*/) {}
};
TANDEM_FIELDS(Account, balance)
}  // namespace v3

// Each has workers, "w/...", those that no Report starts, "job/...", and that version of accounts, "account/...".
inline constexpr ModuleHash first_version{1};
inline constexpr ModuleHash second_version{2};
inline constexpr ModuleHash third_version{3};
std::shared_ptr<const Module> test_module(ModuleHash hash);
ModuleHash add_test_module(abi::Entry entry);
ModuleHash add_test_module(std::shared_ptr<const Module> module);

// Moves only when a handler says so, as a worker does when it toils.
Instant handler_clock();
void move_handler_clock(Duration time);
const std::atomic<Duration>& handler_time();

// What a handler should not depend on. A test changes it to make a replay differ from the first run.
std::int64_t& whim();

}  // namespace tandem::rig
