// The latest failovers, repairs and other turns in the cluster's life, as this box saw them in successive maps.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "cluster/map/map.hpp"

namespace tandem {

struct Milestone {
    WallTime at;
    std::string kind;  // A box's new state, or "failover", "repaired", "founded" or "deployed".
    std::string box;   // Empty unless it concerns one.
    std::string text;
    std::optional<Duration> took;
};

class Timeline {
public:
    void on_map(const MapPtr& map, WallTime now);
    [[nodiscard]] const std::deque<Milestone>& milestones() const { return milestones_; }

private:
    void compare_boxes(const Map& map, WallTime now);
    void compare_copies(const Map& map, WallTime now);
    void add(Milestone milestone);

    MapPtr last_;
    std::optional<WallTime> short_since_;
    std::deque<Milestone> milestones_;  // Oldest first. The oldest are dropped.
};

}  // namespace tandem
