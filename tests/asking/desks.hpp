// A desk answers questions, at once or when told to. A caller asks desks, and notes how each ask ends.
#pragma once

#include <tandem/tandem.hpp>

namespace desks {

struct Open {};
TANDEM_FIELDS(Open)

// Answered with twice the number: at once, or `after_ms` later, or with -1 on the next Release. A negative number is
// refused, and 13 throws in the first version.
struct Question {
    int number = 0;
    int after_ms = 0;
};
TANDEM_FIELDS(Question, number, after_ms)

struct Release {
    bool exits = false;
};
TANDEM_FIELDS(Release, exits)

struct Close {};
TANDEM_FIELDS(Close)

struct Beat {};
TANDEM_FIELDS(Beat)

struct Answer {
    int twice = 0;
};
TANDEM_FIELDS(Answer, twice)

// With no timeout it is a plain send.
struct Ask {
    std::string desk;
    Question question;
    int timeout_ms = 0;
    bool cancels = false;
    bool exits = false;
};
TANDEM_FIELDS(Ask, desk, question, timeout_ms, cancels, exits)

struct Ended {
    int number = 0;
    std::string how;
    friend bool operator==(const Ended&, const Ended&) = default;
};
TANDEM_FIELDS(Ended, number, how)

// Emits a Rang `count` times, a period apart; or, with no count, once at that many milliseconds since 1970.
struct Ring {
    std::int64_t milliseconds = 0;
    int count = 0;
};
TANDEM_FIELDS(Ring, milliseconds, count)

struct Rang {
    tandem::Time at;
};
TANDEM_FIELDS(Rang, at)

}  // namespace desks
