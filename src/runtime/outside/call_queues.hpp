// The calls that a shard's processes have made to outside services. A call is open for as long as its asker has the
// ask's timer, marked as a call's. So a reply, a timeout, a cancellation and an exit all end it, with no word to the
// queues, which only say where to look. They are consumers that no client can name, and so pass through snapshots,
// splits, backups and erasures as those do.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// For a handler that has set a `timer_of_call`. True if the queue is full: `reconsider` the process after its handler.
bool queue_call(Turn& turn, Process& asker, TimerKey timer, ByteView to, ByteView request);

// Empty unless the producer's numbers are the counts of calls to a service. To forget those would repeat keys.
std::string_view service_counted_by(const ShardState& shard, ProducerId producer);

// For a restore, whose cluster may have begun with services that the backup lacks.
void forget_salts_of_queues(ShardState& shard);

struct CallProgress {
    std::string to;
    std::uint32_t failures = 0;
    std::string last_failure;
};
using CallsByAsk = std::map<std::pair<std::string, std::uint64_t>, CallProgress>;  // By the asker and its timer's id.
// It reads only so much of each queue, and so may miss some.
CallsByAsk find_calls_of(const ShardState& shard, const Names& askers);

// For the status. It looks at the first few calls of each queue, and takes the others to be like them.
std::vector<BacklogSummary> summarize_calls(ShardState& shard);

void serve_calls(Turn& turn, Subscriber client, const request::TakeCalls& take);
void serve_calls(Turn& turn, Subscriber client, const request::AnswerCall& outcome);
void serve_calls(Turn& turn, Subscriber client, const request::ListCalls& list);

}  // namespace tandem::runtime
