// The parts of a process that most never need: its kept mail, its parking, its share in back pressure, its watches
// and its log.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/spool.hpp"
#include "protocol/requests.hpp"
#include "runtime/limits.hpp"
#include "runtime/protocol_10/paced.hpp"
#include "runtime/state/holds.hpp"
#include "runtime/state/inputs_in_mail.hpp"
#include "runtime/state/letters.hpp"
#include "runtime/state/log_lines.hpp"
#include "runtime/state/replies_in_mail.hpp"
#include "runtime/state/unsent_age.hpp"

namespace tandem::runtime {

// Only mail is a `broadcast`. When its turn comes, it is handled as a message or dropped.
// Those from `watch` on are notes in the mail (execute/mail_notes.hpp).
enum class Cause : std::uint8_t {
    input,
    message,
    timer,
    exit,
    broadcast,
    watch,
    call_count,
    skipped_timer,
    ripe_deadlines
};

// Something for a process to handle. `Text` borrows its bytes on the hot path, and owns them when taken from the mail.
template <class Text>
struct BasicEvent {
    Cause cause = Cause::input;
    Text sender;  // For an input, the name of the token that sent it, if that is logged.
    Text message;
    ProducerId producer{};  // This and `seq` are for an input, or are a counter of calls and its count.
    std::uint64_t seq = 0;  // In the mail, the id of a watch's letter, or of an exit's that has yet to be accepted.

    [[nodiscard]] BasicEvent<ByteView> view() const { return {cause, sender, message, producer, seq}; }
    [[nodiscard]] ByteView sending_process() const { return cause == Cause::input ? ByteView() : ByteView(sender); }
    [[nodiscard]] InputsInMail::Id input_id() const { return {producer, seq}; }
    [[nodiscard]] bool is_note() const { return cause >= Cause::watch; }
    [[nodiscard]] bool is_from_process() const { return cause == Cause::message || cause == Cause::broadcast; }
};
using Event = BasicEvent<ByteView>;
using Mail = BasicEvent<std::string>;

struct Parked {
    enum class Why : std::uint8_t {
        event,    // The first of the mail failed.
        state,    // The state is too large or differs between copies, or a deploy could not convert it.
        quota,    // Back pressure. It ends by itself.
        deploy,   // Its next event is put off, for a coming deploy or as flow/putting_off.hpp says. It ends by itself,
                  // and is shown as back pressure.
        loading,  // The state cannot be loaded, and every copy holds it as bytes.
    };
    Why why = Why::event;
    std::string reason;
    WallTime since;

    [[nodiscard]] bool ends_by_itself() const { return why == Why::quota || why == Why::deploy; }
};

// Bytes that a process has sent and that are stuck in its own shard.
struct Debt {
    std::int64_t bytes = 0;
    std::int64_t overdue_sends = 0;
    friend bool operator==(const Debt&, const Debt&) = default;
};

using Names = std::set<std::string, std::less<>>;

// The ids of a process's watches on another, since it last had none.
struct WatchIds {
    std::uint64_t first = 0;
    std::uint64_t latest = 0;
};

// A client that waits for a deferred reply. execute/replies.hpp says what a ticket is.
struct Claim {
    ProducerId producer{};
    std::uint64_t ticket = 0;
    friend auto operator<=>(const Claim&, const Claim&) = default;
};

// An input or the timers, which have had to wait for broadcasts in the mail (all/broadcast_mail.hpp).
struct Waiter {
    wire::Fixed64 id{};  // Zero for the timers that were due at `since`.
    WallTime since;
    std::uint64_t broadcasts_ahead = 0;
    friend bool operator==(const Waiter&, const Waiter&) = default;
};

// See flow/turn_order.hpp.
struct TimersTurn {
    bool has_come = false;
    WallTime passed_since;  // Mail has been going ahead of a due timer since then, unless this is zero.
    friend bool operator==(const TimersTurn&, const TimersTurn&) = default;
};

struct Ties {
    std::optional<Parked> parked;
    Spool<Event>
        mail;  // Events that wait, because it is parked, or slow, or has not yet worked off what gathered then.
    std::uint64_t mail_bytes = 0;
    std::uint64_t inputs_in_mail = 0;
    std::uint64_t queued_inputs = 0;       // The last so many of those were told to wait, and are unacknowledged.
    bool saves_queued_inputs = false;      // If not, copies may differ in that count, and it never affects execution.
    std::uint64_t broadcasts_in_mail = 0;  // It follows from the mail.
    RepliesInMail replies_in_mail;         // Likewise.
    bool has_deadline_mark = false;        // Likewise.
    InputsInMail waiting_inputs;
    bool broadcasts_are_first = false;  // Spares moving them forward again. Never affects execution.
    bool presses_broadcasters = false;  // Until it has none left.
    std::vector<Waiter> waiters;        // Oldest first.
    Spool<Unsent> unsent;               // Letters for which their run had no room, and all that it has sent since.
    std::uint64_t unsent_leaving = 0;   // So many of those leave its group. It follows from them.
    UnsentAge unsent_age;

    TimersTurn timers_turn;
    bool outlasts_turn = false;  // In protocol 11: its last turn ran out of time before the mail did.
    protocol_10::Paced paced;

    Debt debt;
    Holds holds;
    Signal signal;  // What it asks of `feeders`.
    Names feeders;
    WallTime holds_queried;

    std::map<std::string, std::uint64_t, std::less<>> watchers;  // Each with the id of its latest watch.
    std::map<std::string, WatchIds, std::less<>> watching;
    // Those whose end this life has lately been told of, each with the sweeps since. They remember that by name.
    std::map<std::string, std::uint32_t, std::less<>> told_of;
    std::set<Claim> claims;  // The replies that this life owes.

    LogLines log;

    // At most. A parked process acknowledges all that it holds.
    [[nodiscard]] std::uint64_t acknowledged_inputs() const { return inputs_in_mail - (parked ? 0 : queued_inputs); }
    void count_queued_input(bool is_saved) {
        if (std::exchange(saves_queued_inputs, is_saved) != is_saved) queued_inputs = 0;
        queued_inputs = std::min(queued_inputs + 1, inputs_in_mail);
    }
    [[nodiscard]] bool needs_tick_at_once() const {
        return !unsent.empty() || paced.needs_tick_at_once(parked.has_value());
    }
    [[nodiscard]] bool has_backlog() const {
        return needs_tick_at_once() || (!mail.empty() && !parked) || timers_turn.has_come;
    }
    [[nodiscard]] std::size_t first_unsent_weight() const {
        return unsent.empty()
                   ? 0
                   : std::visit([](const auto& letter) { return weight_of(letter); }, unsent.front().letter());
    }

    [[nodiscard]] bool has_no_work() const {
        return !parked && !paced.on_trial && mail.empty() && unsent.empty() && debt == Debt{} && !timers_turn.has_come;
    }
    [[nodiscard]] bool awaits_sweep() const {
        return !holds.empty() || !told_of.empty() || !claims.empty() || !waiters.empty();
    }
    // Nothing here changes until a letter, a request or a sweep looks the process up.
    [[nodiscard]] bool is_still() const {
        if (has_backlog()) return false;
        return has_no_work() || (parked && !parked->ends_by_itself() && debt == Debt{});
    }
    [[nodiscard]] bool empty() const {
        return has_no_work() && !awaits_sweep() && feeders.empty() && !paced.limits_inputs() && watchers.empty() &&
               watching.empty() && log.lines.empty();
    }
};

}  // namespace tandem::runtime
