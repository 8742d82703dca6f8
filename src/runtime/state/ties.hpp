// The parts of a process that most never need: its kept mail, its parking, its share in back pressure and its watches.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/spool.hpp"
#include "protocol/requests.hpp"
#include "runtime/state/letters.hpp"

namespace tandem::runtime {

enum class Cause : std::uint8_t { input, message, timer, exit };

// Something for a process to handle. `Text` borrows its bytes on the hot path, and owns them when taken from the mail.
template <class Text>
struct BasicEvent {
    Cause cause = Cause::input;
    Text sender;
    Text message;
    ProducerId producer{};  // This and `seq` are for an input.
    std::uint64_t seq = 0;
};
using Event = BasicEvent<ByteView>;
using Mail = BasicEvent<std::string>;

struct Parked {
    enum class Why : std::uint8_t {
        event,  // The first of the mail failed.
        state,  // The state is too large, or a deploy could not convert it.
        quota,  // Back pressure. It ends by itself.
    };
    Why why = Why::event;
    std::string reason;
    WallTime since;
};

// Bytes that a process has sent and that are stuck in its own shard.
struct Debt {
    std::int64_t bytes = 0;
    std::int64_t overdue_sends = 0;
    friend bool operator==(const Debt&, const Debt&) = default;
};

using Names = std::set<std::string, std::less<>>;

struct Ties {
    std::optional<Parked> parked;
    Spool<Event> mail;  // Events that wait, because it is parked or has not yet worked off what gathered then.
    std::uint64_t mail_bytes = 0;
    std::uint64_t inputs_in_mail = 0;
    bool draining = false;  // It is in ShardState::draining.

    std::uint32_t slice = 0;  // How many messages it may handle before it must wait for a Tick. Zero: any number.
    std::uint32_t slice_used = 0;

    Debt debt;
    std::map<std::string, Signal, std::less<>> holds;  // What congested receivers have asked of it.
    Signal signal;                                     // What it asks of `feeders`.
    Names feeders;

    Names watchers;
    Names watching;

    [[nodiscard]] bool has_used_slice() const { return slice != 0 && slice_used >= slice; }
    [[nodiscard]] bool awaits_tick() const { return has_used_slice() && !mail.empty() && !parked; }

    [[nodiscard]] bool empty() const {
        return !parked && slice == 0 && mail.empty() && !draining && debt == Debt{} && holds.empty() &&
               feeders.empty() && watchers.empty() && watching.empty();
    }
};

}  // namespace tandem::runtime
