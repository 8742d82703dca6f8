// Who has used which numbers of one producer at one process, since a token that names its messages first did.
// A used number whose digest is gone passes for a repeat, unless this shows that another token used it up.
#pragma once

#include <cstdint>

#include "base/wire.hpp"

namespace tandem::runtime {

struct Tenure {
    using Sender = wire::Fixed64;  // The hash of a token's name and messages.

    Sender holder{};
    Sender former{};          // Zero if the holder is the first.
    std::uint64_t since = 0;  // The first number that the holder used or skipped.
    std::uint64_t first_skipped = 0;
    // The longest run of numbers that was skipped.
    std::uint64_t gap_start = 0;
    std::uint64_t gap_size = 0;

    // The sender has used `seq`, and skipped the numbers from `next` up to it.
    void note_input(Sender sender, std::uint64_t next, std::uint64_t seq) {
        if (sender != holder) {
            former = holder;
            holder = sender;
            since = next;
        }
        if (seq - next <= gap_size) return;
        if (gap_size == 0) first_skipped = next;
        gap_start = next;
        gap_size = seq - next;
    }

    // `skips` says whether the sender numbers with `after`. One that does not would have left no gap.
    [[nodiscard]] bool is_anothers(std::uint64_t seq, Sender sender, bool skips) const {
        if (sender == holder) return false;
        if (sender == former && seq >= since) return true;
        if (gap_size == 0) return false;
        return skips ? seq >= gap_start && seq - gap_start < gap_size : seq >= first_skipped;
    }
};

}  // namespace tandem::runtime
