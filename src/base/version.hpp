// Which programs can run in one cluster. docs/formats.md says how a change is made under a new protocol.
#pragma once

#include <cstdint>
#include <string_view>

namespace tandem {

// Covers all that boxes must agree on: frames, the map, what is stored, and what replaying a log yields. A cluster
// runs one protocol, which its map names and only `tandem upgrade` raises.
using Protocol = std::uint32_t;

constexpr Protocol oldest_protocol = 10;    // That of 0.6.1. This program has no rule of an earlier one.
constexpr Protocol protocol_of_0_7 = 11;    // protocol_11.hpp names each difference from the one before.
constexpr Protocol protocol_of_0_7_1 = 12;  // So does protocol_12.hpp.
constexpr Protocol newest_protocol = protocol_of_0_7_1;

// A program of a later release is taken to run its newest protocol and the one before.
constexpr bool can_run(Protocol newest_of_program, Protocol of_cluster) {
    const Protocol oldest_of_program = newest_of_program <= newest_protocol ? oldest_protocol : newest_of_program - 1;
    return of_cluster >= oldest_of_program && of_cluster <= newest_of_program;
}

std::string_view program_version();

}  // namespace tandem
