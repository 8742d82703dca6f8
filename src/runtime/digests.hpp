// Finds a copy that differs from its primary, and says at which event. Every copy hashes what each event did. The
// primary logs one byte for each event, which locates a difference, and a 64-bit running total, which proves it.
#pragma once

#include <optional>
#include <string>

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

    [[nodiscard]] bool has_unproposed() const { return proposed_bytes_ < trail_.size(); }
    // Appends a note's payload, for the events since the last one.
    void propose(Buffer& note);
    // For a new primary: its predecessor may not have logged the last digests.
    void propose_again() { proposed_bytes_ = 0; }

    // Compares with a logged note, as far as this copy remembers the events, and then forgets them.
    std::optional<Mismatch> check(ByteView note);

    // Where the next event will be recorded, for prefetching.
    [[nodiscard]] const void* end() const { return trail_.view().end(); }

    void save(Buffer& out) const;
    void load(wire::Reader& in);

private:
    void forget(std::uint64_t events, std::size_t bytes);

    std::uint64_t total_ = 0;
    std::uint64_t count_ = 0;
    Buffer trail_;  // For each event not yet checked, an item and then its process's name.
    std::size_t proposed_bytes_ = 0;
    std::uint64_t forgotten_ = 0;  // Events before the trail.
    std::uint64_t parks_ = 0;
};

}  // namespace tandem::runtime
