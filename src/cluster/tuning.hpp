// The control plane's times and sizes. They decide how quickly it acts, never whether an answer is right.
#pragma once

#include <cstddef>

#include "base/ids.hpp"

namespace tandem {

// How many boxes may fail together without a long pause. What more of them suffer is taken to be common to all.
constexpr std::size_t faulty_at_once = 2;
// A packet of this size does not pass a link with a wrong MTU.
constexpr std::size_t ethernet_bytes = 1500;

struct ClusterTuning {
    using Ms = std::chrono::milliseconds;

    Duration heartbeat = Ms(40);
    Duration silence = Ms(180);            // Until an observer accuses a box. Longer on a link that has been noisy.
    Duration silence_if_noisy = Ms(1000);  // Until a box is dropped while many stall, or come and go with spares.
    Duration out_of_touch = Ms(1000);      // Until a box that nobody has heard of counts as absent.
    Duration report = Ms(250);             // Between a box's reports, unless it has news.
    Duration stall = Ms(500);              // Until a disk, a lane or a link that does not move counts against its box.
    Duration longest_stall = Ms(15'000);   // The same while more than two boxes, but not most, have that trouble.
    Duration swap_gap = Ms(20);            // Between swaps, other than a failover's.
    Duration swap_retry = Ms(40);          // Until an unanswered swap is tried again.
    Duration stand_in = Ms(400);           // Until the next in line does work that the coordinator leaves undone.
    Duration probation = Ms(250);          // For how long a box that failed once must look well.
    Duration longest_probation = Ms(30'000);
    Duration forgiveness = Ms(120'000);  // A box that stays up for this long loses its strikes.
    Duration grace = Ms(10'000);         // For how long a shard goes without its spare, in case the box returns.
    Duration slow_repair = Ms(1500);     // A shard that has waited this long for a third copy gets a second joiner.
    Duration move_gap = Ms(100);         // Between rounds of moves.
    std::size_t moves_per_box = 2;       // How many moves may copy to one box, or from one, at a time.
    std::size_t scatter_width = 6;       // With how many others a box shares shards, at most.
};

}  // namespace tandem
