// The calls that a shard's processes have made to outside services. A call is open for as long as its asker has the
// ask's timer, marked as a call's. So a reply, a timeout, a cancellation and an exit all end it, with no word to the
// queues, which only say where to look. They are consumers that no client can name, and so pass through snapshots,
// splits, backups and erasures as those do.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// The message of the timer of an ask to a service.
std::string timer_of_call(ByteView purpose);

// For a handler that has set that timer. True if the queue is full: `reconsider` the process after its handler.
bool queue_call(Turn& turn, Process& asker, TimerKey timer, ByteView to, ByteView request);

// Empty unless the producer's numbers are the counts of calls to a service. To forget those would repeat keys.
std::string_view service_counted_by(const ShardState& shard, ProducerId producer);

// For a restore, whose cluster may have begun with services that the backup lacks.
void forget_salts_of_queues(ShardState& shard);

void serve_calls(Turn& turn, Subscriber client, const request::TakeCalls& take);
void serve_calls(Turn& turn, Subscriber client, const request::AnswerCall& outcome);
void serve_calls(Turn& turn, Subscriber client, const request::ListCalls& list);

}  // namespace tandem::runtime
