// A message that needs more said about it goes in an envelope. That is sealed, and so passes through letters, timers
// and mail as any message does.
#pragma once

#include "protocol/notice.hpp"

namespace tandem::runtime {

struct Envelope {
    enum class Kind : std::uint8_t {
        question,  // From ctx.ask. `ask` is the id of the asker's timer.
        reply,     // To the question with that `ask`, sent at `time` since 1970.
        timeout,   // That timer, whose message is the ask's purpose. See outside/ask_timers.hpp.
        repeat,    // A timer with the period `time`.
        returned,  // A tandem::Undelivered.
        dated,     // A timer for a time on the clocks, and not for a delay.
    };

    Kind kind = Kind::question;
    ByteView message;
    std::uint64_t ask = 0;
    Duration time{};
};

inline std::optional<Envelope> envelope_in(ByteView message, Envelope::Kind kind) {
    const std::optional<Envelope> envelope = unseal<Envelope>(message);
    return envelope && envelope->kind == kind ? envelope : std::nullopt;
}

// What the process gets when that timer fires.
inline ByteView event_of_timer(ByteView timer) {
    const std::optional<Envelope> envelope = unseal<Envelope>(timer);
    const bool only_says_when =
        envelope && (envelope->kind == Envelope::Kind::repeat || envelope->kind == Envelope::Kind::dated);
    return only_says_when ? envelope->message : timer;
}

// The message, out of its envelope if it has one.
inline ByteView opened(ByteView message) {
    const std::optional<Envelope> envelope = unseal<Envelope>(message);
    return envelope ? envelope->message : message;
}

}  // namespace tandem::runtime
