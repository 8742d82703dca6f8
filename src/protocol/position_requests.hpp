// For producers whose numbers run through all processes, as a log's offsets do. From protocol 9 on.
//
// Such a producer's *position* is a number up to which all its inputs have their outcomes. Every shard keeps one, and
// the lowest counts. A cut or a recovery takes each shard at a different moment, so a position that lay in only one
// shard could be ahead of the inputs that another has.
#pragma once

#include <vector>

#include "base/wire.hpp"
#include "protocol/branches.hpp"
#include "protocol/input_notes.hpp"

namespace tandem {

struct ProducerPosition {
    wire::Fixed64 producer{};
    std::uint64_t reach = 0;  // A hash of the token's prefix, or zero. A token can speak only for what it reaches.
    std::uint64_t through = 0;
    friend bool operator==(const ProducerPosition&, const ProducerPosition&) = default;
};

// The highest number that the shard has taken from such a producer is kept and read as one more position, under this
// reach. Unlike anything that the producer notes by itself, no cut or recovery can part it from the inputs.
constexpr std::uint64_t mark_of_furthest = 0xF0A7'7E57;
constexpr std::uint64_t reach_of_furthest(std::uint64_t reach) {
    return mark_of_furthest << 32U | reach >> 32U;
}
constexpr bool is_reach_of_furthest(std::uint64_t reach) {
    return reach >> 32U == mark_of_furthest;
}

namespace request {

// For every shard. It raises the position if that has reached `from`, and is answered by ProducersPosition.
// From protocol 10 on it is sent within a Fenced, whose subject is the producer.
struct RaisePosition {
    ProducerPosition to;
    std::uint64_t from = 0;
    ByteView name;  // The producer's, for listing.
};

// From `since::owned_producers` on, in place of a RaisePosition. The first token that raises a producer's position owns
// it, and any other is answered Refused.
struct RaiseOwnPosition {
    RaisePosition raise;
    std::uint64_t reach = 0;  // Of the token's prefix, even if it raises a position of its own.
    OwnerId owner{};
    BranchId timeline{};  // In which the producer read its position. In any other, the position does not rise.
};

// For every shard. Answered by ProducersPosition.
struct ReadPosition {
    wire::Fixed64 producer{};
    std::uint64_t reach = 0;
};

}  // namespace request

namespace answer {

struct ProducersPosition {
    std::uint64_t through = 0;
};

}  // namespace answer
}  // namespace tandem
