// A shard's part of the queues that protocol/refusal_queue.hpp describes.
#pragma once

#include "protocol/refusal_queue.hpp"
#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Makes the queue, unless another owner has it.
void serve_refusal_queue(Turn& turn, Subscriber client, const request::PutConsumer& put);
// Does nothing unless the producer's owner has asked for a queue. Another token's queue sees nothing and holds nobody
// up.
void queue_refusal(Turn& turn, const Process& process, const Event& input, QueuedRefusal::Cause cause, ByteView reason);
// The producer's new inputs must then wait. Those that wait in a mail are still queued, so none is lost.
bool has_full_refusal_queue(const Turn& turn, ProducerId producer, OwnerId sender);
std::vector<BacklogSummary> list_refusal_queues(const ShardState& shard);
void drop_refusal_queue(ShardState& shard, ProducerId producer);

}  // namespace tandem::runtime
