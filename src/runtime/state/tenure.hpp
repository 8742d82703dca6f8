// Which numbers of one producer at one process were skipped by tokens that name their messages.
// A used number whose digest is gone passes for a repeat, unless this shows that another token skipped it, or
// took the producer over with it for another input.
// Only protocol 10 makes one. It ends when its producer gets an owner.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/wire.hpp"
#include "protocol/input_notes.hpp"

namespace tandem::runtime {

struct Tenure {
    using Sender = wire::Fixed64;  // The hash of a token's name and messages.

    // The input with which a token took the producer from another. That one's next input has the same number.
    struct Takeover {
        Sender from{};
        std::uint64_t seq = 0;
        InputDigest digest = 0;
    };
    static constexpr std::size_t most_takeovers = 4;

    Sender holder{};  // Of the latest input.
    std::uint64_t first_skipped = 0;
    // The longest run of numbers that a blank skipped. An input also skips those that were refused, which a successor
    // will send again.
    std::uint64_t gap_start = 0;
    std::uint64_t gap_size = 0;
    std::vector<Takeover> takeovers;  // From the tokens that have had no input since. Oldest first.

    // The sender has used `seq`, and skipped the numbers from `next` up to it.
    void note_input(Sender sender, std::uint64_t next, std::uint64_t seq, InputDigest digest, bool is_blank) {
        if (sender != holder && next != 1) {
            std::erase_if(takeovers, [&](const Takeover& earlier) { return earlier.from == sender; });
            if (takeovers.size() >= most_takeovers) takeovers.erase(takeovers.begin());
            takeovers.push_back({holder, seq, digest});
        }
        holder = sender;
        if (seq != next && first_skipped == 0) first_skipped = next;
        if (!is_blank || seq - next <= gap_size) return;
        gap_start = next;
        gap_size = seq - next;
    }

    // Zero if it is not kept.
    [[nodiscard]] InputDigest digest_of(std::uint64_t seq) const {
        const auto found = std::ranges::find(takeovers, seq, &Takeover::seq);
        return found == takeovers.end() ? 0 : found->digest;
    }

    // `skips` says whether the sender numbers with `after`. One that does not would have left no gap.
    [[nodiscard]] bool is_anothers(std::uint64_t seq, Sender sender, bool skips) const {
        if (sender == holder || first_skipped == 0) return false;
        return skips ? seq >= gap_start && seq - gap_start < gap_size : seq >= first_skipped;
    }
};

}  // namespace tandem::runtime
