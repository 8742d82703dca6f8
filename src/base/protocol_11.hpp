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
constexpr Protocol mailboxes = protocol_of_0_7;       // Logging an event puts it in a mailbox, and the primary chooses.
constexpr Protocol pushed_replies = protocol_of_0_7;  // A deferred reply is sent when it is ready.
constexpr Protocol branches = protocol_of_0_7;        // A shard logs the branch of history that it serves.
constexpr Protocol guarded_erasures = protocol_of_0_7;  // No input for an erased name is logged unasked.
constexpr Protocol named_callers = protocol_of_0_7;     // No handler is resumed into an input that lacks its caller.
constexpr Protocol ended_asks = protocol_of_0_7;        // An ask can be ended, and a waiting handler cancelled.
constexpr Protocol brief_pages = protocol_of_0_7;       // A reader can ask for only a little of its backlog.
constexpr Protocol queries = protocol_of_0_7;           // A cut can be opened for a query.
constexpr Protocol placed_keys = protocol_of_0_7;       // An input's idempotency key follows its process in a split.
constexpr Protocol buried_names = protocol_of_0_7;      // A broadcast is not for the names that have ended.

// What boxes send and store.
constexpr Protocol compact_entries = protocol_of_0_7;    // An entry's events have their compact form.
constexpr Protocol packed_frames = protocol_of_0_7;      // Lanes send each other peer::Packed.
constexpr Protocol bundles = protocol_of_0_7;            // Lanes send inputs and their answers in bundles.
constexpr Protocol counted_work = protocol_of_0_7;       // Boxes report where their time and their bytes go.
constexpr Protocol bases_at_upgrades = protocol_of_0_7;  // An upgrade ends once every copy has saved a new base.
constexpr Protocol one_beat = protocol_of_0_7;           // The cluster keeps one beat.
constexpr Protocol reported_room = protocol_of_0_7;      // Boxes report how much room they have.
constexpr Protocol third_spares = protocol_of_0_7;       // A shard may have six members.
constexpr Protocol token_shares = protocol_of_0_7;       // Tokens have priorities and rates.
constexpr Protocol sign_on = protocol_of_0_7;            // The map may name a provider of signed tokens.
constexpr Protocol mended_copies = protocol_of_0_7;      // A copy is mended from a peer, in place of a load.
constexpr Protocol awaited_copies = protocol_of_0_7;     // A primary says when acknowledgements wait for a copy.

}  // namespace tandem::since
