// Which numbers of one producer at one process were skipped by tokens that name their messages.
// A used number whose digest is gone passes for a repeat, unless this shows that another token skipped it.
#pragma once

#include <cstdint>

#include "base/wire.hpp"

namespace tandem::runtime {

struct Tenure {
    using Sender = wire::Fixed64;  // The hash of a token's name and messages.

    Sender holder{};  // Of the latest input.
    std::uint64_t first_skipped = 0;
    // The longest run of numbers that a blank skipped. An input also skips those that were refused, which a successor
    // will send again.
    std::uint64_t gap_start = 0;
    std::uint64_t gap_size = 0;

    // The sender has used `seq`, and skipped the numbers from `next` up to it.
    void note_input(Sender sender, std::uint64_t next, std::uint64_t seq, bool is_blank) {
        holder = sender;
        if (seq != next && first_skipped == 0) first_skipped = next;
        if (!is_blank || seq - next <= gap_size) return;
        gap_start = next;
        gap_size = seq - next;
    }

    // `skips` says whether the sender numbers with `after`. One that does not would have left no gap.
    [[nodiscard]] bool is_anothers(std::uint64_t seq, Sender sender, bool skips) const {
        if (sender == holder || first_skipped == 0) return false;
        return skips ? seq >= gap_start && seq - gap_start < gap_size : seq >= first_skipped;
    }
};

}  // namespace tandem::runtime
