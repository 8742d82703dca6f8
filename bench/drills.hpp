// Work on the whole grid, such as a scan or a backup, done and timed while the load runs.
#pragma once

#include <boost/json/object.hpp>

#include "bench/options.hpp"
#include "bench/query_drills.hpp"
#include "bench/timeline.hpp"
#include "client/rest/client.hpp"

namespace tandem::bench {

struct Drill {
    enum class Kind : std::uint8_t { broadcast, scan, query, backup, deploy, split };

    Kind kind = Kind::broadcast;
    Instant began;
    Instant ended;

    // The slot of the timeline in which it began counts too.
    [[nodiscard]] Instant felt_from() const { return began - Timeline::slot_length; }
};

// Its calls block, and throw WrongAnswer if a process is missed or met twice.
class Drills {
public:
    // `folder` is that of the benchmark's own cluster, if it has one.
    Drills(const Options& options, const ClusterFile& cluster, std::filesystem::path folder);

    [[nodiscard]] std::uint32_t count() const { return static_cast<std::uint32_t>(plan_.size()); }
    // They come in the order of their kinds.
    Drill run(std::uint32_t turn);
    // Checks that every process has had each broadcast once, and that queries add up.
    void audit();

private:
    void broadcast();
    // Returns the lines.
    std::string scan(std::string_view fields);
    void back_up(std::uint32_t turn) const;
    void deploy(std::uint32_t turn) const;
    void split();
    void run_tandem(std::vector<std::string> arguments) const;

    const Options& options_;
    const std::filesystem::path folder_;
    std::vector<Drill::Kind> plan_;
    rest::Client http_;
    QueryDrills queries_;
    std::uint32_t broadcasts_ = 0;
};

void add_drills(const std::vector<Drill>& drills, const Timeline& timeline, boost::json::object& figures);

}  // namespace tandem::bench
