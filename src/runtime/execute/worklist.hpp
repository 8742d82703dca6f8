// An entry's letters and requests, decoded once, so that each can run while the memory of later ones is on its way.
//
// A node wakes to cold caches, and an event is then a chain of misses: index, record, state, and what the state points
// to. While one event runs, each of those is being fetched for a later one. Fetching changes nothing.
#pragma once

#include <bitset>
#include <span>
#include <vector>

#include "base/prefetch.hpp"
#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

class Worklist {
public:
    struct Item {
        enum class Kind : std::uint8_t { message, other_letter, request };

        ByteView to;
        ByteView from;
        ByteView body;  // A message, the whole frame of another letter, or a request's payload.
        std::uint64_t hash = 0;
        std::size_t slot = 0;  // Where `to` is likely to be in the index. Not the record, which an event may free.
        std::uint64_t request = 0;
        Endpoint origin;
        Kind kind = Kind::message;
    };

    void on_waking() { warm_.reset(); }

    // Reads the events up to one that is no parcel or request, and notes the parcels in `taken`. Only messages and
    // inputs cannot tell that later parcels have been noted, so it also stops after anything else.
    std::span<Item> read_stretch(wire::Reader& events, Taken& taken);

    // Before a stretch runs, and before each of its items.
    void begin_fetching(const ShardState& shard, std::size_t event_bytes);
    [[gnu::always_inline]] void fetch_ahead_of(Item* item, const ProcessTable& processes) {
        processes.awake().prefetch_slot(item[slot_lead].hash);
        item[record_lead].slot = processes.awake().prefetch_process(item[record_lead].hash);
        prefetch_parts(processes.awake().in(item[state_lead].slot));
        const std::size_t slot = item[vectors_lead].slot;
        if (!warm_[slot % warm_.size()]) prefetch_short_vectors(processes, slot);
    }

    // An entry of a few events is over before anything that it asks for could arrive. So the entries that a node wakes
    // for are first all given to the one call, and then all to the other.
    void fetch_slots(const ShardState& shard, ByteView events);
    void fetch_states();
    // The same for a node that has processes on disk, so that all its entries wait for that only once.
    void fetch_from_disk(const ShardState& shard, ByteView events);

private:
    // How many items ahead each link is asked for.
    static constexpr std::size_t slot_lead = 16;
    static constexpr std::size_t record_lead = 8;
    static constexpr std::size_t state_lead = 4;
    static constexpr std::size_t vectors_lead = 2;
    static constexpr std::size_t state_lines = 4;

    struct Target {
        const ProcessTable* table = nullptr;
        std::uint64_t hash = 0;
        std::size_t slot = 0;
    };

    // A fixed number of lines, since a loop as long as the state would be mispredicted whenever the type changes.
    [[gnu::always_inline]] static void prefetch_parts(const Process* process) {
        if (process == nullptr) return;
        prefetch_lines<state_lines>(process->instance.object());
        prefetch_lines<1>(process->name.data());
        prefetch_lines<2>(process->timers ? static_cast<const void*>(process->timers.get()) : process);
    }
    void fetch_those_at_rest(const ProcessTable& processes);
    void prefetch_short_vectors(const ProcessTable& processes, std::size_t slot);

    template <class NoteParcel>
    void read(wire::Reader& events, NoteParcel note_parcel);
    bool read_letters(ByteView letters);
    Item& add(Item::Kind kind, ByteView to, ByteView body);

    std::vector<Item> items_;  // At least `slot_lead` more than `count_`, so that looking ahead needs no check.
    std::size_t count_ = 0;
    std::vector<Target> targets_;
    std::vector<std::uint64_t> hashes_;
    std::bitset<4096> warm_;  // By slot: the states that have been searched for vectors since the node woke.
};

}  // namespace tandem::runtime
