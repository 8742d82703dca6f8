// Which programs can run in one cluster. docs/formats.md says how a change is made under a new protocol.
#pragma once

#include <cstdint>
#include <string_view>

namespace tandem {

// Covers all that boxes must agree on: frames, the map, what is stored, and what replaying a log yields. A cluster
// runs one protocol, which its map names and only `tandem upgrade` raises.
using Protocol = std::uint32_t;

constexpr Protocol first_rolling_protocol = 6;    // Earlier programs ran only beside their own kind.
constexpr Protocol protocol_of_new_splits = 7;    // A shard logs only the splits that are new to it.
constexpr Protocol protocol_of_true_answers = 8;  // The cures of 0.5.1 that change a replay, a frame or a format.
constexpr Protocol protocol_of_0_6 = 9;           // All that 0.6.0 changes in a replay, a frame or a format.
constexpr Protocol protocol_of_0_6_1 = 10;        // The cures of 0.6.1 that change a replay, a frame or a format.
constexpr Protocol protocol_of_0_7 = 11;          // protocol_11.hpp names each difference.
constexpr Protocol oldest_protocol = 10;          // That of 0.6.1. This program has no rule of an earlier one.
constexpr Protocol newest_protocol = protocol_of_0_7;

// A program runs its newest protocol and the one before.
constexpr bool can_run(Protocol newest_of_program, Protocol of_cluster) {
    return of_cluster >= first_rolling_protocol && of_cluster <= newest_of_program &&
           of_cluster + 1 >= newest_of_program;
}

std::string_view program_version();

}  // namespace tandem
