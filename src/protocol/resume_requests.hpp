// What makes a resume of all processes act once under its idempotency key. From protocol 10 on.
#pragma once

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tandem {
namespace request {

// For every shard, within a Fenced and before any process is resumed. It changes nothing if the shard has the key.
// Answered by ResumeTally, or by Reused.
struct KeyResumeAll {
    wire::Fixed64 once{};  // Also that of the commands on the single processes.
    wire::Fixed64 digest{};
};

}  // namespace request

namespace answer {

struct ResumeTally {
    WallTime parked_by;  // The time of the first fence under that key.
    std::uint64_t resumed = 0;
    std::uint64_t refused = 0;
    ByteView refusal;  // The latest, unless there has been an erasure since.
};

}  // namespace answer
}  // namespace tandem
