// The types with which processes ask, answer later, and hear that a message was turned down.
#pragma once

#include <chrono>

#include "tandem/fields.hpp"

namespace tandem {

// `on(Context&, Timeout, const Purpose&)` runs when no reply to `Context::ask` has come in time.
struct Timeout {
    // False only for a call to a service of which no attempt has begun, and none will.
    bool may_have_taken_effect = true;
    bool was_cancelled = false;  // By `tandem cancel`, before its time.
};

// A reply that came after its ask had timed out, been cancelled or been answered. A process that asks needs a
// handler for it, or `tandem::ignoring<tandem::Late<Reply>>`.
template <class Reply>
struct Late {
    Reply reply;
    std::chrono::sys_time<std::chrono::microseconds> sent;  // The replier's `now()`.
};

// Whoever waits for a reply, from `Context::defer`. Empty by default.
struct Asker {
    std::string process;  // The one that asked or, for a client, the one that it asked.
    bool is_client = false;
    std::uint64_t producer = 0;
    std::uint64_t number = 0;
    explicit operator bool() const { return !process.empty(); }
    friend bool operator==(const Asker&, const Asker&) = default;
};
TANDEM_FIELDS(Asker, process, is_client, producer, number)

// Comes back to the sender of a message that could not start its receiver, or that the receiver refused.
struct Undelivered {
    std::string name;  // The receiver's.
    std::string type;  // The message's.
    std::string why;
};
TANDEM_FIELDS(Undelivered, name, type, why)

}  // namespace tandem
