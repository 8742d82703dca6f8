// What a gateway and the lane beside it say to each other. The lane carries each request to its shard's primary and
// brings the answers back, in order unless a link breaks. It never retries: the gateway does.
#pragma once

#include <array>
#include <optional>
#include <variant>

#include "base/layout.hpp"
#include "base/wire.hpp"

namespace tandem {

// Inputs need credit. Reads and operators' commands do not, so that no flood can lock them out.
enum class RequestKind : std::uint8_t {
    other,
    input,
    light_input,  // Of a client that has few open. It goes ahead of the others.
    // These three are from `since::token_shares` on.
    high_input,
    low_input,
    rate_report,  // Its payload is a RateReport, and it is not logged.
};

// In the order in which a primary takes them. Each has a credit of its own.
inline constexpr std::array kinds_of_input{RequestKind::light_input, RequestKind::high_input, RequestKind::input,
                                           RequestKind::low_input};
// Any other kind counts as an ordinary input.
constexpr std::size_t place_of(RequestKind kind) {
    if (kind == RequestKind::light_input) return 0;
    if (kind == RequestKind::high_input) return 1;
    return kind == RequestKind::low_input ? 3 : 2;
}

// So many inputs of each kind may be on their way from a gateway to a shard, unless that has granted fewer.
inline constexpr std::uint32_t full_credit = 32768;

namespace from_gateway {

struct Request {
    ShardId shard = 0;
    std::uint64_t id = 0;  // Answers meant for an earlier run of the gateway can arrive, so ids start at random.
    ByteView payload;
    RequestKind kind = RequestKind::other;
    Edition edition = 0;

    [[nodiscard]] bool is_input() const { return kind != RequestKind::other && kind != RequestKind::rate_report; }
};

// The gateway has taken so many more inputs of a token that has a rate. Answered by a RateLevel.
struct RateReport {
    std::uint64_t token = 0;
    std::uint32_t rate = 0;
    std::optional<std::uint32_t> taken;  // Empty if it has been offered none, and only asks.
};

using Any = std::variant<Request>;

}  // namespace from_gateway

namespace to_gateway {

struct Answer {
    std::uint64_t id = 0;
    ByteView payload;
};

// The same answer to several requests. From `since::bundles` on.
struct Answers {
    std::uint64_t first_id = 0;
    ByteView payload;
    ByteView steps;  // A varint for each later id, which exceeds the one before by so much.

    // It stops at a malformed step.
    void for_each(const auto& handle) const {
        wire::Reader reader(steps);
        for (std::uint64_t id = first_id; reader.ok(); id += reader.varint()) handle(Answer{id, payload});
    }
};

// The primary has neither logged the request nor kept it.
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

// Comes before answers: some log has committed a request at that time, and none of them is from a later entry.
struct Committed {
    WallTime time;
};

// From a primary at which the gateway's inputs of that kind wait, or their acknowledgements do. It is repeated for as
// long as it holds.
struct Credit {
    ShardId shard = 0;
    RequestKind kind = RequestKind::input;
    std::optional<std::uint64_t> taken;  // The input with this id is logged, so it and those before it need no credit.
    std::uint32_t inputs = 0;            // So many more may be on their way or waiting.
    bool is_holding = false;             // Some are waiting.
};

struct RateLevel {
    std::uint64_t token = 0;
    std::int64_t thousandths = 0;  // Of an input, that the token has left. It may be in debt.
    std::uint32_t gateways = 0;    // That share those.
};

using Any = std::variant<Answer, Busy, LinkBroke, Led, Committed, Credit, RateLevel, Answers>;

}  // namespace to_gateway
}  // namespace tandem
