// What a gateway and the lane beside it say to each other. The lane carries each request to its shard's primary and
// brings the answers back, in order unless a link breaks. It never retries: the gateway does.
#pragma once

#include <variant>

#include "base/layout.hpp"
#include "base/wire.hpp"

namespace tandem {

namespace from_gateway {

struct Request {
    ShardId shard = 0;
    std::uint64_t id = 0;  // Answers meant for an earlier run of the gateway can arrive, so ids start at random.
    ByteView payload;
    bool is_input = false;  // Under overload, inputs are turned away before reads and commands are.
    Edition edition = 0;
};

using Any = std::variant<Request>;

}  // namespace from_gateway

namespace to_gateway {

struct Answer {
    std::uint64_t id = 0;
    ByteView payload;
};

// The primary is overloaded and did not log the request.
struct Busy {
    std::uint64_t id = 0;
};

// Requests to this box or its answers may have been lost. Only a hint, which saves waiting for a timeout.
struct LinkBroke {
    BoxId box = 0;
};

// The shard has a new primary, or its node has been loaded again. Requests that are unanswered may have been lost.
struct Led {
    ShardId shard = 0;
    BoxId by = 0;
};

// Comes before answers: some log has committed a request at that time, and none of them is from a later entry. From
// `protocol_of_0_6` on.
struct Committed {
    WallTime time;
};

using Any = std::variant<Answer, Busy, LinkBroke, Led, Committed>;

}  // namespace to_gateway
}  // namespace tandem
