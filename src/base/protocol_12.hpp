// Every difference between protocols 11 and 12 has a name here, and code tests it as `protocol >= since::NAME`.
// The release that drops protocol 11 deletes each name together with the other side of its branches.
#pragma once

#include "base/version.hpp"

namespace tandem::since {

// What a replay yields.

// A shard knows how far past its position a producer has sent.
constexpr Protocol furthest_numbers = protocol_of_0_7_1;

// After the upgrade, copies compare their whole states.
constexpr Protocol levelled_copies = protocol_of_0_7_1;

// A process's timers and mail take turns, and a timer that waits stays a timer (runtime/flow/turn_order.hpp).
constexpr Protocol turn_order = protocol_of_0_7_1;

// A deadline waits only for the broadcasts that its own process gets, and one that is put back counts again.
constexpr Protocol own_broadcasts = protocol_of_0_7_1;

// An input that would wait in the mail is not taken while a deploy is coming that could not take it.
constexpr Protocol inputs_before_deploys = protocol_of_0_7_1;

// A listing can have the processes that only their mail keeps alive.
constexpr Protocol listed_mail = protocol_of_0_7_1;

// The tables that a recovery gave to a held shard do not make it too used for a restore.
constexpr Protocol restores_after_recoveries = protocol_of_0_7_1;

// A call to a service that the number 0 names fails in its handler.
constexpr Protocol refused_zero_names = protocol_of_0_7_1;

// A shard that has handed a call out twice says of its refusal that the call may have taken effect.
constexpr Protocol doubted_refusals = protocol_of_0_7_1;

// An erasure in a held cluster reaches every shard that has logged a part of the backup.
constexpr Protocol erasures_while_held = protocol_of_0_7_1;

// A process's log tells of each refusal that reaches no sender.
constexpr Protocol logged_refusals = protocol_of_0_7_1;

// No line of a batch passes a refused one, whether that has a key or a number.
constexpr Protocol ordered_refusals = protocol_of_0_7_1;

// A shard keeps its refusal of a client library's input under that input's key.
constexpr Protocol kept_refusals = protocol_of_0_7_1;

// What boxes send and store.

// A shard that a recovery has set back gets the others' count of restores and their queues of refusals.
constexpr Protocol revived_refusals = protocol_of_0_7_1;

// Only a command that obeys a backup's ledger of erasures may begin a restore.
constexpr Protocol obeyed_ledgers = protocol_of_0_7_1;

// A ledger of erasures has the owners of an erased process's producers.
constexpr Protocol owners_in_ledgers = protocol_of_0_7_1;

// The digest of an input with a key depends only on its value and its token's owner.
constexpr Protocol portable_keys = protocol_of_0_7_1;

// A process's record says how many of the inputs in its mail are unacknowledged.
constexpr Protocol saved_queued_inputs = protocol_of_0_7_1;

// The map says in which version it came to this protocol.
constexpr Protocol dated_upgrades = protocol_of_0_7_1;

// A primary goes on committing while it claims its next term.
constexpr Protocol renewals = protocol_of_0_7_1;

// A promise says whether its disk has lost entries that matter, so an empty one no longer counts as lost by itself.
constexpr Protocol voters_judge_their_disks = protocol_of_0_7_1;

// A box may move to another zone, as a pod does whose volume any node can mount.
constexpr Protocol moved_boxes = protocol_of_0_7_1;

}  // namespace tandem::since
