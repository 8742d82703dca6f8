// Finds a copy that differs from its primary, and says at which event. Every copy hashes what each event did. The
// primary logs two bytes for each event, which locate a difference, and a 64-bit running total, which proves it.
#pragma once

#include <bit>
#include <optional>
#include <string>

#include "base/fifo.hpp"
#include "base/ids.hpp"
#include "base/version.hpp"
#include "base/wire.hpp"

namespace tandem::runtime {

class ProcessTable;

struct Mismatch {
    bool exact = false;  // If not, the difference is at this event or one shortly before it.
    std::string process;
    std::uint32_t fingerprint = 0;  // Of the event's message; zero for an audit of the state.
    LogIndex index{};
    bool is_of_whole_state = false;  // See levelling.hpp.
};

// What a logged note has shown that is news.
struct Finding {
    bool differs = false;
    wire::Fixed64 total{};          // This copy's, at the note's last event.
    std::optional<Mismatch> cause;  // If the copy agreed until now.
};

class Digests {
public:
    // `place` is the process's in the table, which calls `keep_name` before another gets it.
    [[gnu::always_inline]] void record(std::uint64_t digest, std::uint32_t place, std::uint32_t fingerprint,
                                       LogIndex index) {
        // One-to-one in the old total, so a difference can only be undone by another one.
        total_ = (std::rotl(total_, rotation) ^ digest) * factor;
        if (trail_.size() == longest_trail * sizeof(Event)) [[unlikely]]
            forget(longest_trail);
        ++count_;
        latest_index_ = index;
        new (trail_.reserve(sizeof(Event))) Event{total_, place, fingerprint, static_cast<std::uint32_t>(index)};
        trail_.grow(sizeof(Event));
    }
    // A digest that belongs to no one process.
    void record_for_shard(std::uint64_t digest, LogIndex index) { record(digest, no_place, 0, index); }
    // For a process that leaves its place, perhaps before its events have been checked.
    void keep_name(std::size_t place, std::string_view name);
    // Leaves it as if it had just been loaded. The total still proves a difference in the events so far.
    void forget_events() { forget(trail_.size() / sizeof(Event)); }

    [[nodiscard]] bool has_unproposed() const { return (proposed_ < count_ && !trail_.empty()) || owes_note_; }
    // Appends a note's payload, for the events since the last one.
    void propose(Buffer& note);
    // For a new primary: its predecessor may not have logged the last digests.
    void propose_again() {
        proposed_ = 0;
        owes_note_ = differs_;  // So that the others learn what they are now compared with.
    }
    void expect_new_primary() { has_new_primary_ = true; }

    // Compares with a logged note, as far as this copy remembers the events, and then forgets them.
    std::optional<Finding> check(ByteView note, const ProcessTable& processes);

    // How many events there have been, and how many of them await no note any more.
    [[nodiscard]] std::uint64_t count() const { return count_; }
    [[nodiscard]] std::uint64_t forgotten() const { return count_ - trail_.size() / sizeof(Event); }

    // Where the next event will be recorded, for prefetching.
    [[nodiscard]] const void* end() const { return trail_.view().end(); }

    void save(Buffer& out) const;
    void load(wire::Reader& in);

private:
    struct Event {
        std::uint64_t total = 0;  // With this event.
        std::uint32_t place = 0;
        std::uint32_t fingerprint = 0;
        std::uint32_t index = 0;  // Its lowest bytes.
    };
    struct KeptName {
        std::uint64_t events_before = 0;
        std::size_t place = 0;
        std::string name;
    };

    static constexpr std::uint32_t no_place = UINT32_MAX;
    static constexpr int rotation = 23;
    static constexpr std::uint64_t factor = 0x9E3779B97F4A7C15U;
    // Bounds the trail when the host drops notes. The total still covers what is forgotten.
    static constexpr std::size_t longest_trail = std::size_t{1} << 20U;

    [[nodiscard]] Event event_at(std::uint64_t event) const;
    [[nodiscard]] wire::Fixed64 total_of(std::uint64_t events) const;
    [[nodiscard]] static std::uint64_t digest_between(wire::Fixed64 total_before, wire::Fixed64 total);
    [[nodiscard]] Mismatch locate(std::uint64_t first, ByteView low_bytes, ByteView high_bytes, bool starts_alike,
                                  const ProcessTable& processes) const;
    [[nodiscard]] Mismatch mismatch_at(std::uint64_t event, bool exact, const ProcessTable& processes) const;
    void forget(std::size_t events);

    std::uint64_t total_ = 0;
    std::uint64_t count_ = 0;
    LogIndex latest_index_{};
    Buffer trail_;  // An Event for each of the latest, which have not been checked yet.
    std::uint64_t proposed_ = 0;
    bool owes_note_ = false;
    Fifo<KeptName> kept_names_;
    std::uint64_t parks_ = 0;  // Only 0.4.0 counted them. Notes must still agree with what a state of its time holds.
    std::uint64_t forgotten_total_ = 0;
    bool differs_ = false;  // From the latest note.
    bool has_new_primary_ = false;
};

}  // namespace tandem::runtime
