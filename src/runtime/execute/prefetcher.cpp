#include "runtime/execute/prefetcher.hpp"

#include <span>

#include "base/prefetch.hpp"
#include "protocol/parcel.hpp"

namespace tandem::runtime {
namespace {

// How many events ahead each link is asked for.
constexpr std::size_t slot_lead = 16;
constexpr std::size_t record_lead = 8;
constexpr std::size_t state_lead = 4;
constexpr std::size_t vectors_lead = 2;

// An event's sends take about as many bytes as the event itself, and its digest half as many.
void prefetch_ends(const ShardState& shard, std::size_t event_bytes) {
    constexpr std::size_t most = 512;  // The processor's own prefetcher follows on from there.
    const std::size_t bytes = std::min(event_bytes, most);
    prefetch_bytes(shard.tallies.data(), shard.tallies.size() * sizeof(Tally));
    prefetch_bytes(shard.digests.end(), bytes / 2);
    prefetch_bytes(shard.taken.end(), bytes / 4);
    prefetch_bytes(shard.outbox.end(), bytes + 1);
}

constexpr std::size_t state_lines = 4;

// A fixed number of lines, since a loop as long as the state would be mispredicted whenever the type changes.
void prefetch_parts(const Process* process) {
    if (process == nullptr) return;
    prefetch_lines<state_lines>(process->instance.object());
    prefetch_lines<1>(process->name.data());
    prefetch_lines<2>(process->timers ? static_cast<const void*>(process->timers.get()) : process);
}

// Takes any two words of the state that could be the ends of a short std::vector for that. A wrong guess does no harm.
void prefetch_short_vectors(const Process* process) {
    constexpr std::uintptr_t longest = 1024;
    constexpr std::uintptr_t lowest_address = std::uintptr_t{1} << 40U;
    if (process == nullptr || process->instance.object() == nullptr) return;
    const auto* const state = static_cast<const char*>(process->instance.object());
    const std::size_t size = std::min(process->instance.type().code.size, state_lines * cache_line);
    for (std::size_t at = 0; at + sizeof(std::vector<char>) <= size; at += sizeof(void*)) {
        const auto begin = word_at<std::uintptr_t>(state + at);
        const std::uintptr_t bytes = word_at<std::uintptr_t>(state + at + sizeof(void*)) - begin;
        if (bytes - 1 < longest && begin >= lowest_address) prefetch_bytes(std::bit_cast<const void*>(begin), bytes);
    }
}

}  // namespace

void Prefetcher::on_waking() {
    targets_.clear();
    next_ = 0;
    warm_.reset();
}

void Prefetcher::aim(const ShardState& shard, ByteView events) {
    constexpr std::size_t most_targets = 65'536;
    const ProcessTable& processes = shard.processes;
    const auto aim_at = [&](ByteView payload) {
        const std::uint64_t hash = hash64(addressee_of(payload));
        if (targets_.size() < slot_lead) processes.prefetch_slot(hash);
        targets_.push_back({&processes, hash});
    };
    const auto aim_at_each = [&](const event::Message& message) {
        const Parcel parcel = Parcel::open(message.payload);
        wire::Reader letters(parcel.letters);
        aim_at(letters.rest());
        for (std::uint64_t seen = 1; seen < parcel.count && targets_.size() < most_targets; ++seen) {
            read_author(letters);
            aim_at(letters.rest());
        }
    };
    const wire::Overloaded on_event{aim_at_each, [&](const event::Request& request) { aim_at(request.payload); },
                                    [](const auto& /*other*/) {}};
    for (wire::Reader reader(events); !reader.done() && targets_.size() < most_targets;) {
        wire::read_frame<event::Any>(reader, on_event);
    }
    prefetch_ends(shard, events.size());
}

void Prefetcher::fetch_first(std::size_t records, std::size_t states) {
    const auto first = [&](std::size_t count) { return std::span(targets_).first(std::min(count, targets_.size())); };
    for (Target& target : first(records)) target.slot = target.table->prefetch_record(target.hash);
    for (const Target& target : first(states)) prefetch_parts(target.table->awake_in(target.slot));
}

void Prefetcher::begin(const ShardState& shard, ByteView events) {
    targets_.clear();
    next_ = 0;
    aim(shard, events);
    fetch_first(record_lead, state_lead);
}

void Prefetcher::advance(const ProcessTable& processes) {
    const std::size_t left = targets_.size() - next_;
    if (left <= vectors_lead) return;
    Target* const coming = &targets_[next_++];
    if (left > slot_lead) processes.prefetch_slot(coming[slot_lead].hash);
    if (left > record_lead) coming[record_lead].slot = processes.prefetch_record(coming[record_lead].hash);
    if (left > state_lead) prefetch_parts(processes.awake_in(coming[state_lead].slot));
    const std::size_t slot = coming[vectors_lead].slot;
    if (warm_[slot % warm_.size()]) return;
    warm_[slot % warm_.size()] = true;
    prefetch_short_vectors(processes.awake_in(slot));
}

}  // namespace tandem::runtime
