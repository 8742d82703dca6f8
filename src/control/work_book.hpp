// Adds up what a box's threads count of their work, as the JSON of docs/work.md. Any thread may call it.
#pragma once

#include <boost/json/object.hpp>
#include <map>
#include <mutex>
#include <vector>

#include "base/os/thread_times.hpp"
#include "base/work.hpp"
#include "cluster/map/map.hpp"
#include "cluster/room.hpp"

namespace tandem {

class WorkBook {
public:
    WorkBook(BoxId self, LaneId lanes, Instant now)
        : self_(self), started_(now), lanes_(lanes), gateways_(lanes), rooms_(lanes), moves_(lanes) {}

    void report(LaneId lane, const work::OfLane& work);
    void report(LaneId lane, const Room& room, const Moves& moves);
    void report_gateway(LaneId lane, const work::Waits& waits);
    void on_map(MapPtr map);
    // Reads the clocks of all this program's threads, and of those others. It may wait for the kernel.
    void read_threads(const std::vector<pid_t>& others);

    [[nodiscard]] boost::json::object json(Instant now) const;

private:
    [[nodiscard]] boost::json::object waits_json(Instant now) const;

    BoxId self_;
    Instant started_;
    mutable std::mutex mutex_;
    MapPtr map_;
    std::vector<work::OfLane> lanes_;
    std::vector<work::Waits> gateways_;
    std::vector<Room> rooms_;
    std::vector<Moves> moves_;
    std::map<BoxFault, std::uint64_t> take_downs_;
    std::map<pid_t, os::ThreadTimes> last_times_;
    std::map<std::string_view, os::ThreadTimes> times_by_kind_;  // They keep those of threads that have ended.
};

}  // namespace tandem
