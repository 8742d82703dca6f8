#include "runtime/prefetcher.hpp"

namespace tandem::runtime {
namespace {

// Every letter, and an input, has the process's name right after its tag.
ByteView first_field(ByteView frame) {
    wire::Reader reader(frame);
    reader.varint();
    return reader.get<ByteView>();
}

void prefetch_ends(const ShardState& shard) {
    constexpr std::size_t an_entrys_worth = 96;
    prefetch(shard.tallies.data(), shard.tallies.size() * sizeof(Tally));
    prefetch(shard.digests.trail_end(), an_entrys_worth);
    prefetch(shard.digests.names_end());
    prefetch(shard.taken.end());
    prefetch(shard.outbox.end(), an_entrys_worth);
}

void prefetch_parts(const Process& process) {
    constexpr std::size_t most_of_a_state = 256;
    if (process.instance) {
        prefetch(process.instance.object(), std::min(process.instance.type().code.size, most_of_a_state));
    }
    if (process.timers) prefetch(process.timers.get(), sizeof(TimerSet));
}

}  // namespace

void Prefetcher::add(const ShardState& shard, ByteView events) {
    shards_.push_back(&shard);
    const auto aim_at = [&](ByteView payload) { targets_.push_back({&shard.processes, hash64(first_field(payload))}); };
    const wire::Overloaded on_event{[&](const event::Message& message) { aim_at(message.payload); },
                                    [&](const event::Request& request) { aim_at(request.payload); },
                                    [](const auto& /*other*/) {}};
    for (wire::Reader reader(events); !reader.done() && targets_.size() < capacity;) {
        wire::read_frame<event::Any>(reader, on_event);
    }
}

void Prefetcher::run() const {
    for (const auto& [table, hash] : targets_) prefetch(table->first_slot(hash));
    boost::container::static_vector<const Process*, capacity> processes;
    for (const auto& [table, hash] : targets_) {
        if (const Process* const process = table->guess(hash)) processes.push_back(process);
    }
    for (const Process* const process : processes) prefetch(process, sizeof(Process));
    for (const ShardState* const shard : shards_) prefetch_ends(*shard);
    for (const Process* const process : processes) prefetch_parts(*process);
}

}  // namespace tandem::runtime
