// All that a run with no wrong answer has measured, and the figures that follow from it.
#pragma once

#include <boost/json/object.hpp>

#include "bench/driver.hpp"
#include "bench/map_watch.hpp"
#include "bench/usage.hpp"

namespace tandem::bench {

// One fault that the benchmark injected.
struct Episode {
    std::vector<std::string> boxes;
    std::string role;  // Why those boxes were chosen.
    Instant began;
    Instant ended;  // When the boxes had been killed, or had come back.
    std::optional<Instant> rejoin_began;
};

struct Results {
    Instant from;  // Inputs due in this stretch were measured.
    Instant to;
    Measurements measured;
    std::vector<Episode> episodes;
    std::vector<Failover> failovers;
    std::vector<Usage> usage;  // Each second from `from` to `to`.
    bool journals_trimmed = false;
};

boost::json::object figures_of(const Options& options, const Results& results);
void print_figures(const boost::json::object& figures);
void write_timeline(const Results& results, const std::filesystem::path& file);

// To two decimals.
double rounded(double value);

}  // namespace tandem::bench
