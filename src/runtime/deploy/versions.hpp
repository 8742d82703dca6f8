// Messages outlive the module that sent them, in mail, timers and parcels. These look in every module that a shard has
// run or prepared.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// The module that knows this version of a message, or null.
const Program* program_knowing(const ShardState& shard, Programs& programs, std::uint32_t fingerprint);
// The name of the message's type.
std::string name_of_message(const ShardState& shard, Programs& programs, std::uint32_t fingerprint);

// Puts the message, which `type` does not accept as it is, into the workspace in the version that `type` does accept.
// It takes a step if the message has an upgrade hook.
[[nodiscard]] schema::Problem convert_message(Turn& turn, const ProcessType& type, ByteView message,
                                              const AllowedLoss& loss);
// The same by a gateway's rules, so that an input which was held up is not applied after its repeat has been refused.
[[nodiscard]] schema::Problem convert_input(Turn& turn, const ProcessType& type, ByteView message);
// Whether the message is to be discarded if it cannot be converted.
bool may_lose_message(Turn& turn, ByteView message, const AllowedLoss& loss);

}  // namespace tandem::runtime
