// An entry's letters and requests, decoded once, so that each can run while the memory of later ones is on its way.
//
// A node wakes to cold caches, and an event is then a chain of misses: index, home, record, state, and what the state
// points to. Before each *batch* of events, each of those is asked for on behalf of a later batch. Fetching changes
// nothing.
//
// It is done in bursts because a processor may finish no later instruction until it has looked the prefetched page up,
// which takes 200 to 400 ns on a virtual machine. Only lookups that follow each other closely overlap
// (journal/fetching-in-bursts.md).
#pragma once

#include <span>
#include <vector>

#include "base/prefetch.hpp"
#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

class Worklist {
public:
    static constexpr std::size_t batch = 16;

    struct Item {
        enum class Kind : std::uint8_t { message, other_letter, input, other_request };

        ByteView to;
        ByteView from;
        ByteView body;  // A message, the whole frame of another letter, or a request's payload.
        std::uint64_t hash = 0;
        std::size_t place = 0;  // Where `to` is likely to be. Not the record, which an event may free.
        std::uint64_t request = 0;
        Endpoint origin;
        Kind kind = Kind::message;
    };

    // Reads the events up to one that is no parcel or request, and notes the parcels as taken. Only messages and
    // inputs cannot tell that later parcels have been noted, so it also stops after anything else.
    std::span<Item> read_stretch(wire::Reader& events, ShardState& shard);

    // Before a stretch runs, and before each of its items.
    void begin_fetching(const ShardState& shard, std::size_t event_bytes);
    [[gnu::always_inline]] void fetch_ahead_of(std::size_t nth, const ShardState& shard) {
        if (nth % batch == 0) fetch_for_batches(nth, shard.processes);
        // A store to a cold line holds up all later ones, and the processor foresees these too late.
        constexpr std::uintptr_t ahead = 4 * cache_line;
        for (const void* const end : {shard.digests.end(), shard.outbox.end(), shard.recent_inputs.end()})
            prefetch_line(reinterpret_cast<std::uintptr_t>(end) + ahead);
    }

    // An entry of a few events is over before anything that it asks for could arrive. So the entries that a node wakes
    // for are first all given to the one call, and then all to the other.
    void fetch_slots(const ShardState& shard, ByteView events);
    void fetch_states();
    // The same for a node that has processes on disk, so that all its entries wait for that only once.
    void fetch_from_disk(const ShardState& shard, ByteView events);

private:
    struct Target {
        const ProcessTable* table = nullptr;
        std::uint64_t hash = 0;
        std::size_t place = 0;
    };

    // Takes any two words of the state that could be the ends of a short std::vector for that. A wrong guess does no
    // harm. Most states are tried only where others of their type have had one.
    [[gnu::always_inline]] void prefetch_short_vectors(ProcessTable::State found) {
        constexpr std::uint32_t one_searched_in = 61;  // A prime, so that it keeps in step with no pattern of types.
        const auto* const state = static_cast<const char*>(found.object);
        if (state == nullptr) return;
        if (++states_seen_ == one_searched_in) [[unlikely]]
            search_for_vectors(state, *found.type);
        for (std::uint32_t words = found.type->vector_words; words != 0; words &= words - 1) {
            const ByteView items = short_vector_at(state + sizeof(void*) * std::countr_zero(words));
            prefetch_bytes(items.data(), items.size());
        }
    }
    [[gnu::always_inline]] static ByteView short_vector_at(const char* words) {
        constexpr std::uintptr_t longest = 1024;
        constexpr std::uintptr_t lowest_address = std::uintptr_t{1} << 40U;
        const auto begin = word_at<std::uintptr_t>(words);
        const std::uintptr_t bytes = word_at<std::uintptr_t>(words + sizeof(void*)) - begin;
        return bytes - 1 < longest && begin >= lowest_address ? ByteView(reinterpret_cast<const char*>(begin), bytes)
                                                              : ByteView();
    }
    void search_for_vectors(const char* state, const ProcessType& type);
    // Those of the stretch from `first` on, which may be fewer or none.
    [[nodiscard]] std::span<Item> items_from(std::size_t first, std::size_t count = batch) {
        first = std::min(first, count_);
        return std::span(items_).subspan(first, std::min(count, count_ - first));
    }
    void fetch_for_batches(std::size_t first, const ProcessTable& processes);
    void fetch_receivers_for_batches(std::size_t first, const ProcessTable& processes);
    void fetch_those_on_disk(const ProcessTable& processes);

    template <class NoteParcel>
    void read(wire::Reader& events, NoteParcel note_parcel);
    bool read_letters(ByteView letters);
    Item& add(Item::Kind kind, ByteView to, ByteView body);

    std::vector<Item> items_;  // The first `count_` are the stretch.
    std::size_t count_ = 0;
    std::vector<Target> targets_;
    std::uint32_t states_seen_ = 0;
};

}  // namespace tandem::runtime
