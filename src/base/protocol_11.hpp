// Every difference between protocols 10 and 11 has a name here, and code tests it as `protocol >= since::NAME`.
// The release that drops protocol 10 deletes each name together with the other side of its branches.
#pragma once

#include "base/version.hpp"

namespace tandem::since {

// What a replay yields.
constexpr Protocol owned_producers = protocol_of_0_7;    // A producer belongs to the token that first used it.
constexpr Protocol vouched_repeats = protocol_of_0_7;    // A repeat that cannot be compared needs its sender's word.
constexpr Protocol queued_refusals = protocol_of_0_7;    // A shard keeps a producer's refusals for it, if it asks.
constexpr Protocol checked_open_asks = protocol_of_0_7;  // A deploy may not drop the handler that ends an open ask.
constexpr Protocol ordered_keys = protocol_of_0_7;       // The refusal of a keyed line holds back those behind it.
constexpr Protocol mail_while_held = protocol_of_0_7;    // A restored cluster takes an admin's inputs before it acts.

// What boxes send and store.
constexpr Protocol compact_entries = protocol_of_0_7;    // An entry's events have their compact form.
constexpr Protocol packed_frames = protocol_of_0_7;      // Lanes send each other peer::Packed.
constexpr Protocol counted_work = protocol_of_0_7;       // Boxes report where their time and their bytes go.
constexpr Protocol bases_at_upgrades = protocol_of_0_7;  // An upgrade ends once every copy has saved a new base.

}  // namespace tandem::since
