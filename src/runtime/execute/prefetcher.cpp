#include "runtime/execute/prefetcher.hpp"

#include "protocol/parcel.hpp"

namespace tandem::runtime {
namespace {

// An event's sends take about as many bytes as the event itself, and its digest half as many.
void prefetch_ends(const ShardState& shard, std::size_t event_bytes) {
    constexpr std::size_t most = 1024;
    const std::size_t bytes = std::min(event_bytes, most);
    prefetch_bytes(shard.tallies.data(), shard.tallies.size() * sizeof(Tally));
    prefetch_bytes(shard.digests.end(), bytes / 2);
    prefetch_bytes(shard.taken.end(), bytes / 4);
    prefetch_bytes(shard.outbox.end(), bytes + 1);
}

void prefetch_parts(const Process& process) {
    constexpr std::size_t most_of_a_state = 256;
    if (process.instance) {
        prefetch_bytes(process.instance.object(), std::min(process.instance.type().code.size, most_of_a_state));
    }
    prefetch_bytes(process.name.data());
    if (process.timers) prefetch_bytes(process.timers.get(), sizeof(TimerSet));
}

}  // namespace

ByteView Prefetcher::add(const ShardState& shard, ByteView events) {
    entries_.push_back({&shard, events.size()});
    const auto aim_at = [&](ByteView payload) {
        targets_.push_back({&shard.processes, hash64(addressee_of(payload))});
    };
    const auto aim_at_each = [&](const event::Message& message) {
        const Parcel parcel = Parcel::open(message.payload);
        wire::Reader letters(parcel.letters);
        aim_at(letters.rest());
        for (std::uint64_t seen = 1; seen < parcel.count && targets_.size() < capacity; ++seen) {
            read_author(letters);
            aim_at(letters.rest());
        }
    };
    const wire::Overloaded on_event{aim_at_each, [&](const event::Request& request) { aim_at(request.payload); },
                                    [](const auto& /*other*/) {}};
    wire::Reader reader(events);
    while (!reader.done() && targets_.size() < capacity) wire::read_frame<event::Any>(reader, on_event);
    return events.substr(0, events.size() - reader.rest().size());
}

void Prefetcher::run() const {
    for (const auto& [table, hash] : targets_) prefetch_bytes(table->first_slot(hash));
    boost::container::static_vector<const Process*, capacity> processes;
    for (const auto& [table, hash] : targets_) {
        if (const Process* const process = table->guess(hash)) processes.push_back(process);
    }
    for (const Process* const process : processes) prefetch_bytes(process, sizeof(Process));
    for (const auto& [shard, event_bytes] : entries_) prefetch_ends(*shard, event_bytes);
    for (const Process* const process : processes) prefetch_parts(*process);
}

}  // namespace tandem::runtime
