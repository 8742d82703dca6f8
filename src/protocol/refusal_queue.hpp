// A producer can have its inputs' refusals kept until it acknowledges them. They lie in a hidden consumer, so the
// requests for consumers serve them, and splits, backups and erasures cover them. Only from `since::queued_refusals`
// on.
#pragma once

#include <fmt/format.h>

#include "protocol/input_notes.hpp"
#include "protocol/requests.hpp"

namespace tandem {

// No client can give a consumer such a name, and these sort after all others.
inline constexpr std::string_view refusal_queue_name = "\x7F";

inline std::string name_of_refusal_queue(ProducerId producer) {
    return fmt::format("{}{:x}", refusal_queue_name, static_cast<std::uint64_t>(producer));
}

// A queue's prefix is this, and then the prefix of the processes whose refusals it keeps. No process has such a name.
// As a request's `reach`, it finds only that owner's queue.
inline std::string mark_of_queue_owner(OwnerId owner) {
    return fmt::format("#{:08x}", static_cast<std::uint32_t>(owner));
}
inline constexpr std::size_t queue_owner_mark_size = 9;
// Follows the mark in a person's queue, since no one prefix covers all that a person may send to.
inline constexpr std::string_view only_own_inputs = "\x7F";

// The message of a KeptRecord, whose number is the input's.
struct QueuedRefusal {
    enum class Cause : std::uint8_t {
        handler,
        dropped,  // By an operator, while it waited at a parked process.
    };
    Cause cause = Cause::handler;
    ByteView reason;
    ByteView input;
};

}  // namespace tandem
