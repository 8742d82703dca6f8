// An entry's *transcript* is what clients were told when the primary ran it: records, replies, failures, and which
// inputs were turned away.
// It is logged with that entry or a later one, no client hears any of it before it is committed, and every other run
// of the entry follows it. So not even a handler that is not deterministic can take back what a client has seen.
// Only the runtime looks into a transcript (runtime/execute/transcriber.hpp).
#pragma once

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tandem {

struct Transcript {
    LogIndex of{};
    ByteView lines;  // Empty if the entry told clients nothing.
};

// A long transcript is logged in several pieces, in consecutive entries. It counts only once its last piece is there.
struct TranscriptPiece {
    enum class Part : std::uint8_t { whole, first, middle, last };
    std::uint64_t entries_back = 0;  // From the entry that has the piece to the one that it is of.
    Part part = Part::whole;
    ByteView lines;
};

// What may stand before an entry's events. It is not compressed with them, since the lanes read it.
struct Preface {
    // The log now has the transcripts of all entries up to so many before this one. Those with no piece are empty.
    std::uint64_t entries_back = 0;
    ByteView pieces;  // Each a TranscriptPiece.
};

inline constexpr char preface_mark = 0x7E;  // No event has this tag.

// Removes the preface from an entry's events, if they have one that is well formed.
inline std::optional<Preface> take_preface(ByteView& events) {
    if (!events.starts_with(preface_mark)) return std::nullopt;
    wire::Reader reader(events.substr(1));
    const auto preface = reader.get<Preface>();
    if (!reader.ok()) return std::nullopt;
    events = reader.rest();
    return preface;
}

}  // namespace tandem
