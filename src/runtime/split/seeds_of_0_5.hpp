// How shards split before protocol 9. The parent saved the processes that it no longer owned as a *seed*, and sent that
// to its child in letters. A seed is a snapshot of the parent in which the processes that stay are only names.
// Old journals hold such splits, and one that began before `tandem upgrade` must be finished in the same way.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// For a parent that has just begun its bequest. The processes stay until they are shed.
void bequeath_seed(Turn& turn);
// Appends output::Send frames, which must go before any other to the child.
void append_seed(const ShardState& shard, Buffer& outputs);
void on_seed(Turn& turn, const letter::Seed& part);
void on_reseed(Turn& turn, const event::Reseed& reseed);

}  // namespace tandem::runtime
