// What a parent leaves to its child as bytes. An *estate* is a snapshot of the parent, but for its outbox. So a table
// that is added to a shard goes to both halves of a split without any code here.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// The first saves the tables. The caller appends a record for each process, key and block that they count.
Buffer begin_estate(ShardState& parent);
std::string end_estate(Buffer estate);
// Into a shard that has run nothing. Throws as `load_snapshot` does.
// Returns the time of the parent's last entry in it.
WallTime load_estate(Turn& turn, ByteView estate);
// For each process that a child has been left, since its parent answers for what was sent. It may remove the record.
void cancel_debts(Turn& turn, std::size_t place);

// Drops the processes that the shard does not own, and their records in its backlogs.
void shed(Turn& turn);
// Tells nobody, since the process lives on in the other half, or has never run here.
void forget_process(ShardState& shard, const std::string& name);

}  // namespace tandem::runtime
