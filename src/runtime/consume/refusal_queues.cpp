#include "runtime/consume/refusal_queues.hpp"

#include "base/protocol_11.hpp"
#include "runtime/consume/consumers.hpp"

namespace tandem::runtime {
namespace {

constexpr std::ptrdiff_t most_refusal_queues = 10'000;

// Null if there is none.
Consumer* find_refusal_queue(ShardState& shard, ProducerId producer) {
    const bool has_any = shard.consumers && shard.consumers->by_name.rbegin()->first.starts_with(refusal_queue_name);
    return has_any ? find_consumer(shard, name_of_refusal_queue(producer)) : nullptr;
}

bool is_queue_of(OwnerId owner, const Consumer& queue) {
    return queue.spec.prefix.starts_with(mark_of_queue_owner(owner));
}

bool keeps_refusals_at(const Consumer& queue, const Process& process, ProducerId producer) {
    const std::string_view prefix = std::string_view(queue.spec.prefix).substr(queue_owner_mark_size);
    const OwnerId owner = process.producers.owner(producer);  // Nobody's, if it was sent before the upgrade.
    if (prefix == only_own_inputs) return is_queue_of(owner, queue);
    return process.name().starts_with(prefix) && (owner == OwnerId::nobody || is_queue_of(owner, queue));
}

}  // namespace

void serve_refusal_queue(Turn& turn, Subscriber client, const request::PutConsumer& put) {
    ShardState& shard = turn.shard;
    if (shard.protocol < since::queued_refusals) return turn.answer(client, answer::Busy{});
    auto& by_name = ensure(shard.consumers).by_name;
    Consumer* queue = find_consumer(shard, put.spec.name);
    if (queue == nullptr) {
        if (std::distance(by_name.lower_bound(refusal_queue_name), by_name.end()) >= most_refusal_queues) {
            return turn.answer(client,
                               answer::Refused{fmt::format("a cluster keeps the refusals of {} producers: delete some",
                                                           most_refusal_queues)});
        }
        queue = &by_name[put.spec.name];
        queue->latest = restores_behind(shard.era) * stamps_per_restore;
    } else if (!put.spec.prefix.starts_with(queue->spec.prefix.substr(0, queue_owner_mark_size))) {
        return turn.answer(client, answer::Refused{"the refusals of that producer are kept for another token"});
    }
    queue->spec = put.spec;
    turn.answer(client, answer::Done{});
}

void queue_refusal(Turn& turn, const Process& process, const Event& input, QueuedRefusal::Cause cause,
                   ByteView reason) {
    Consumer* const queue = input.seq == 0 ? nullptr : find_refusal_queue(turn.shard, input.producer);
    if (queue == nullptr || !keeps_refusals_at(*queue, process, input.producer)) return;
    queue->latest = std::max(queue->latest + 1, stamp_at(*queue, turn.shard.now));
    const std::string refusal = wire::encode(QueuedRefusal{cause, reason, input.message});
    queue->backlog.append(block_site(turn), {wire::Fixed64{queue->latest}, process.name(), input.seq, refusal});
}

bool has_full_refusal_queue(const Turn& turn, ProducerId producer, OwnerId sender) {
    const Consumer* const queue = find_refusal_queue(turn.shard, producer);
    return queue != nullptr && queue->backlog.bytes() >= share_of(queue->spec, turn.layout(), turn.shard.id) &&
           is_queue_of(sender, *queue);
}

std::vector<BacklogSummary> list_refusal_queues(const ShardState& shard) {
    std::vector<BacklogSummary> queues;
    if (!shard.consumers) return queues;
    const auto& by_name = shard.consumers->by_name;
    for (auto queue = by_name.lower_bound(refusal_queue_name); queue != by_name.end(); ++queue)
        queues.push_back({queue->second.spec});
    return queues;
}

void drop_refusal_queue(ShardState& shard, ProducerId producer) {
    if (find_refusal_queue(shard, producer) == nullptr) return;
    shard.consumers->by_name.erase(name_of_refusal_queue(producer));
    if (shard.consumers->by_name.empty()) shard.consumers.reset();
}

}  // namespace tandem::runtime
