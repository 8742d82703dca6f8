// All that a run with no wrong answer has measured, and the figures that follow from it.
#pragma once

#include <boost/json/object.hpp>
#include <map>

#include "bench/drills.hpp"
#include "bench/driver.hpp"
#include "bench/episode.hpp"
#include "bench/work_watch.hpp"

namespace tandem::bench {

struct Results {
    Instant from;  // Inputs due in this stretch were measured.
    Instant to;
    Timeline timeline;
    Measurements measured;
    std::vector<Episode> episodes;
    std::vector<Drill> drills;  // A run has these or episodes.
    std::vector<Storm> storms;
    std::vector<Failover> failovers;
    Usage before_fill;
    Duration fill_time{};
    Duration audit_time{};
    std::map<std::string, std::string> zones;  // By box, for those that name one.
    std::vector<Usage> usage;                  // Each second from `from` to `to`.
    bool journals_trimmed = false;
    std::optional<Histogram> operator_waits;
    std::optional<Duration> slowest_sync;
    std::optional<WorkDone> work;
};

boost::json::object figures_of(const Options& options, const Results& results);
void print_figures(const boost::json::object& figures);
void write_timeline(const Results& results, const std::filesystem::path& file);

}  // namespace tandem::bench
