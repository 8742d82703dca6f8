// Broadcasts to the whole grid and scans of it, made and timed while the load runs.
#pragma once

#include <boost/json/object.hpp>

#include "bench/options.hpp"
#include "bench/timeline.hpp"
#include "client/rest/client.hpp"

namespace tandem::bench {

struct Drill {
    enum class Kind : std::uint8_t { broadcast, scan };

    Kind kind = Kind::broadcast;
    Instant began;
    Instant ended;

    // The slot of the timeline in which it began counts too.
    [[nodiscard]] Instant felt_from() const { return began - Timeline::slot_length; }
};

// Its calls block, and throw WrongAnswer if a process is missed or met twice.
class Drills {
public:
    Drills(const Options& options, const ClusterFile& cluster) : options_(options), http_(cluster, options.patience) {}

    [[nodiscard]] std::uint32_t count() const { return options_.broadcasts + options_.scans; }
    // The broadcasts come first.
    Drill run(std::uint32_t turn);
    // Checks that every process has had each broadcast once.
    void audit();

private:
    void broadcast();
    // Returns the lines.
    std::string scan(std::string_view fields);

    const Options& options_;
    rest::Client http_;
    std::uint32_t broadcasts_ = 0;
};

void add_drills(const std::vector<Drill>& drills, const Timeline& timeline, boost::json::object& figures);

}  // namespace tandem::bench
