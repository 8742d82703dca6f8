// Finds failovers, repairs and other turns in the cluster's life in successive maps.
#pragma once

#include "cluster/map/map.hpp"
#include "control/history/history.hpp"

namespace tandem {

class Timeline {
public:
    // Logs all that has changed, but returns only what this box can date. If it has missed a map, others have not.
    std::vector<Milestone> on_map(const MapPtr& map, WallTime now);

private:
    void compare_boxes(const Map& map, WallTime now);
    void compare_copies(const Map& map, WallTime now);
    void add(Milestone milestone);

    MapPtr last_;
    std::optional<WallTime> short_since_;
    std::vector<Milestone> found_;
};

}  // namespace tandem
