// One seeded run: a cluster of a random shape and speed, a workload, rounds of faults, and every check.
#pragma once

#include "tools/sim/options.hpp"

namespace tandem::sim {

enum class Shape : std::uint8_t {
    small,           // 3 to 12 boxes, with sizes and timeouts drawn from the seed.
    thousand_nodes,  // 25 boxes of 40 nodes, 4,000 shards.
    four_hundred,    // 400 boxes of one node, 1,600 shards.
};

// About a third of the small seeds from here on have dials. Earlier ones are pinned by tests, and must not change.
constexpr std::uint64_t first_seed_with_dials = 1'000'000'000;

struct Outcome {
    std::vector<std::string> problems;
    Duration longest_wait{};  // While the pause was promised.
    Duration length{};
    std::uint64_t fingerprint = 0;
};

// With the default sizes and timeouts.
Options options_for(Shape shape, std::uint64_t seed);

// `adjust` may change the options that the seed has drawn.
Outcome run_trial(std::uint64_t seed, Shape shape = Shape::small, Trace trace = Trace::off,
                  void (*adjust)(Options&) = nullptr);

// Every handler that is timed by it seems to take a millisecond, so busy cells are paced.
Instant hasty_clock();

}  // namespace tandem::sim
