// Which programs can run in one cluster. docs/formats.md says how a change is made under a new protocol.
#pragma once

#include <cstdint>
#include <string_view>

namespace tandem {

// Covers all that boxes must agree on: frames, the map, what is stored, and what replaying a log yields. A cluster
// runs one protocol, which its map names and only `tandem upgrade` raises.
using Protocol = std::uint32_t;

constexpr Protocol protocol_of_0_7 = 11;  // protocol_11.hpp names each difference.
constexpr Protocol oldest_protocol = 10;  // That of 0.6.1. This program has no rule of an earlier one.
constexpr Protocol newest_protocol = protocol_of_0_7;

// A program runs its newest protocol and the one before.
constexpr bool can_run(Protocol newest_of_program, Protocol of_cluster) {
    return of_cluster >= oldest_protocol && of_cluster <= newest_of_program && of_cluster + 1 >= newest_of_program;
}

std::string_view program_version();

}  // namespace tandem
