// An ask lasts as long as its timer, whose envelope says all that the node knows of it. The envelope's `ask` holds the
// marks below, and from `since::ended_asks` on its `time` is when the ask was made.
#pragma once

#include "base/protocol_11.hpp"
#include "runtime/state/envelope.hpp"
#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

namespace ask_mark {
inline constexpr std::uint64_t open_call = 1;  // It is a call to a service, of which attempts may begin.
inline constexpr std::uint64_t unsent = 2;     // No gateway has been handed that call.
inline constexpr std::uint64_t cancelled = 4;  // An operator has brought its timeout forward.
inline constexpr std::uint64_t repeated = 8;   // That call has been handed out more than once.
}  // namespace ask_mark

// Once a restore or a recovery has undone a part of the past, any call may have been made in that part.
inline bool can_tell_unsent_calls(const ShardState& shard) {
    return shard.protocol >= since::ended_asks && shard.id_offset == 0;
}

inline std::string timer_of_ask(const ShardState& shard, ByteView purpose, std::uint64_t marks = 0) {
    const Duration made = shard.protocol >= since::ended_asks ? shard.now.time_since_epoch() : Duration{};
    return seal(Envelope{Envelope::Kind::timeout, purpose, marks, made});
}

inline std::string timer_of_call(const ShardState& shard, ByteView purpose) {
    return timer_of_ask(shard, purpose, ask_mark::open_call | (can_tell_unsent_calls(shard) ? ask_mark::unsent : 0));
}

inline std::string without_marks(Envelope timer, std::uint64_t marks) {
    timer.ask &= ~marks;
    return seal(timer);
}

inline bool is_unsent_call(const ShardState& shard, const Envelope& timer) {
    return (timer.ask & ask_mark::unsent) != 0 && can_tell_unsent_calls(shard);
}

inline abi::Ending ending_of_timeout(const ShardState& shard, const Envelope& timer) {
    return {.kind = abi::Ending::Kind::timeout,
            .sent_us = (is_unsent_call(shard, timer) ? abi::timeout_had_no_effect : 0) |
                       ((timer.ask & ask_mark::cancelled) != 0 ? abi::timeout_was_cancelled : 0)};
}

}  // namespace tandem::runtime
