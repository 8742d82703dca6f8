// Loads a backup's items into an unused shard, through its log, and holds the shard until it is released.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

void serve_restore(Turn& turn, Subscriber client, const request::Restore& restore);
void serve_restore(Turn& turn, Subscriber client, const request::RestorePart& part);
void serve_restore(Turn& turn, Subscriber client, const request::EraseInRestore& erase);

// These two are only for a shard that is held. The first may release it.
void begin_held_entry(Turn& turn, const Entry& entry);
// False if it has answered the request itself.
bool admit_while_held(Turn& turn, Subscriber client, ByteView request);

// The shard is held and still empty, so it can take any module.
inline bool awaits_backup(const ShardState& shard) {
    return shard.hold && shard.hold->received == 0;
}

// Whether it takes an admin's inputs, kills and erasures.
bool can_be_told_while_held(const ShardState& shard);

}  // namespace tandem::runtime
