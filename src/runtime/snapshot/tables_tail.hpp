// The end of a snapshot's tables. Its fields come in groups, and it stops after the last group in which any field has
// left its default. So a new protocol adds a group, and a box that does not know it can load the snapshot until then.
#pragma once

#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

void save_tables_tail(const ShardState& shard, Buffer& out);
// After the consumers have been loaded. A field that is left out gets its default.
void load_tables_tail(ShardState& shard, wire::Reader& in);

}  // namespace tandem::runtime
