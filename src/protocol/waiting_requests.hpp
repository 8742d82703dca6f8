// Listing the handlers that wait, and cancelling them. All are from `since::ended_asks` on.
#pragma once

#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tandem {

// An ask, a sleep or a receive that has no result yet.
struct OpenWait {
    std::string what;  // Such as "ask crews/book Book for Booked".
    WallTime until;
    std::uint32_t failures = 0;  // Of a call to a service.
    std::string last_failure;
};

// An async handler in TypeScript. In C++, each open ask counts as one, under the name of its purpose.
struct WaitingHandler {
    std::string name;
    WallTime began;  // Zero if that is not known.
    std::vector<OpenWait> waits;
};

struct WaitingProcess {
    std::string name;
    std::uint64_t count = 0;
    std::vector<WaitingHandler> handlers;  // The oldest of those.
};

inline constexpr std::string_view nothing_waits = "no handler of the process is waiting";

namespace request {

// Ends all that the process's handlers wait for. Answered by Done, NotFound, or Refused if none waits. `once` is as in
// Kill.
struct Cancel {
    ByteView process;
    wire::Fixed64 once{};
};

// For every shard. Answered by Waiting.
struct ListWaiting {
    ByteView prefix;
    ByteView after;    // Only names above this.
    Duration older{};  // Only handlers that began so long ago.
    std::uint32_t limit = 0;
    bool names_only = false;
};

// For every shard, after a KeyResumeAll. A repeat under that key then finds a `parked_by` of zero, and acts on no
// process. Answered by ResumeTally.
struct FinishCommandOfAll {
    wire::Fixed64 once{};
};

}  // namespace request

namespace answer {

// It may have fewer than were asked for, or none, though more follow.
struct Waiting {
    std::vector<WaitingProcess> processes;  // By name.
    std::string more_after;                 // Empty if none follow.
    WallTime now;
};

}  // namespace answer
}  // namespace tandem
