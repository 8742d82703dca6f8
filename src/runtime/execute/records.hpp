// Puts one event's records into its process's output, and gives them to the subscribers and consumers.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

class Publisher {
public:
    Publisher(Turn& turn, Process& process) : turn_(turn), process_(process) {}

    // `type` is the process's, or null if the module has none for it.
    void publish(const ProcessType* type, ByteView message) {
        ShardState& shard = turn_.shard;
        auto& [log, subscribers] = shard.output_of(process_);
        const Retention retention = type == nullptr ? Retention{} : type->retention;
        const Era began = log.enter(shard.era, shard.id_offset) ? shard.era : 0;
        const ByteView record = log.append(message, shard.served(), retention);
        shard.has_expiring |= log.has_expiring(retention);
        if (process_.instance) ++shard.tallies[process_.tally].records;
        if (turn_.outputs != nullptr && !has_reminded_) push(subscribers, {log.latest(), record, began});
        if (shard.consumers) has_filled_backlog_ |= keep_for_consumers(turn_, process_, log.latest(), message);
    }

    // If so, a consumer now holds the process, and the caller must `reconsider` it.
    [[nodiscard]] bool has_filled_backlog() const { return has_filled_backlog_; }

private:
    // A burst is not copied for each gateway. Told that it is behind, each fetches the rest at its readers' pace.
    void push(const std::vector<Subscriber>& subscribers, const answer::Records& records) {
        has_reminded_ = turn_.outputs->size() > limits::burst_bytes;
        for (const Subscriber& to : subscribers) {
            has_reminded_ ? turn_.answer(to, answer::Reminder{records.first}) : turn_.answer(to, records);
        }
    }

    Turn& turn_;
    Process& process_;
    bool has_reminded_ = false;
    bool has_filled_backlog_ = false;
};

}  // namespace tandem::runtime
