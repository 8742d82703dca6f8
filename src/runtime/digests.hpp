// Finds a copy that differs from its primary, and says at which event. Every copy hashes what each event did. The
// primary logs one byte for each event, which locates a difference, and a 64-bit running total, which proves it.
#pragma once

#include <optional>
#include <string>

#include "base/fifo.hpp"
#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tandem::runtime {

struct Mismatch {
    bool exact = false;  // If not, the difference is at this event or one shortly before it.
    std::string process;
    std::uint32_t fingerprint = 0;  // Of the event's message; zero for an audit of the state.
    LogIndex index{};
};

class Digests {
public:
    void record(std::uint64_t digest, std::string_view process, std::uint32_t fingerprint, LogIndex index);
    // A park rewrites history from its step on, so notes that were made without it no longer apply.
    void count_park() { ++parks_; }

    [[nodiscard]] bool has_unproposed() const { return proposed_ < count(); }
    // Appends a note's payload, for the events since the last one.
    void propose(Buffer& note);
    // For a new primary: its predecessor may not have logged the last digests.
    void propose_again() { proposed_ = forgotten_; }

    // Compares with a logged note, as far as this copy remembers the events, and then forgets them.
    std::optional<Mismatch> check(ByteView note);

    // Where the next event will be recorded, for prefetching.
    [[nodiscard]] const void* trail_end() const { return std::to_address(trail_.end()); }
    [[nodiscard]] const void* names_end() const { return names_.view().end(); }

    void save(Buffer& out) const;
    void load(wire::Reader& in);

private:
    struct Item {
        std::uint64_t total = 0;  // With this event.
        LogIndex index{};
        std::uint32_t fingerprint = 0;
        std::uint16_t name_size = 0;
        char digest = 0;
    };

    [[nodiscard]] std::uint64_t count() const { return forgotten_ + trail_.size(); }
    [[nodiscard]] Mismatch mismatch_at(std::uint64_t event, bool exact) const;
    void forget_before(std::uint64_t event);

    std::uint64_t total_ = 0;
    std::uint64_t forgotten_ = 0;  // Events before the trail.
    std::uint64_t proposed_ = 0;
    Fifo<Item> trail_;
    Buffer names_;  // Of the trail's processes, one after another.
    std::uint64_t parks_ = 0;
};

}  // namespace tandem::runtime
