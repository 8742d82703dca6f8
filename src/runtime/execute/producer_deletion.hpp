// Deleting a producer visits every process that may know it, and those may all be on disk. Ticks
// do that in slices. Whatever could see the producer half deleted waits meanwhile.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

void delete_producer(Turn& turn, ProducerId producer);
// For a Tick.
void go_on_deleting_producers(Turn& turn);
void finish_deleting_producers(Turn& turn);

[[nodiscard]] inline bool is_being_deleted(const ShardState& shard, ProducerId producer) {
    return std::ranges::count(shard.deletions, producer, &ProducerDeletion::producer) != 0;
}

}  // namespace tandem::runtime
