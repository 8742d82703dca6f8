// Measures this lane's room, and keeps what its partners have said of theirs.
#pragma once

#include <array>
#include <boost/container/flat_map.hpp>

#include "cluster/room.hpp"

namespace tandem {

class Rooms {
public:
    // From the shell, about every Cores::look_interval. It ends a look.
    void on_cores(const Cores& cores, std::uint32_t waiting_percent);
    void on_late_turn(Duration late) { look_.lane_delay = std::max(look_.lane_delay, late); }
    void on_link_delay(Duration delay) { look_.link_delay = std::max(look_.link_delay, delay); }
    void on_told(BoxId partner, const Room& room) { told_[partner] = room; }

    [[nodiscard]] const Room& own() const { return own_; }
    // As that partner's lane last said. One that has said nothing counts as idle.
    [[nodiscard]] Room of(BoxId partner) const;

private:
    Room look_;
    std::array<Room, 4> looks_;  // The latest first.
    Room own_;
    boost::container::flat_map<BoxId, Room> told_;
};

}  // namespace tandem
