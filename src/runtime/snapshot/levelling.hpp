// A migration from 0.4.0 can leave a shard's copies unlike in what no event's digest covers. So after the upgrade to
// `since::levelled_copies` every copy adds all that a snapshot would hold to its digests, a slice in each Tick. One
// that differs is then fetched again, as after any other difference.
#pragma once

#include <cstdint>

namespace tandem::runtime {

struct ShardState;

// What comes next.
struct Levelling {
    std::uint64_t place = 0;  // Of a process.
    std::uint64_t key = 0;
    std::uint64_t end_of_keys = 0;  // Later ones are new, and may come faster than they could be compared.
    friend bool operator==(const Levelling&, const Levelling&) = default;
};

// Both are for the end of an entry, and the second for one that has a Tick.
void begin_levelling(ShardState& shard);
void go_on_levelling(ShardState& shard);

}  // namespace tandem::runtime
