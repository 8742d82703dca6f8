// Measures this lane's room, and keeps what its partners have said of theirs.
#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "replication/frames.hpp"

namespace tandem {

class Rooms {
public:
    // From the shell, about every Cores::look_interval. It ends a look.
    void on_cores(const Cores& cores, LaneTime lane);
    void on_late_turn(Duration late) { look_.lane_delay = std::max(look_.lane_delay, late); }
    void on_link_delay(Duration delay) { look_.link_delay = std::max(look_.link_delay, delay); }
    void on_told(BoxId partner, const peer::RoomReport& report) { told_[partner] = report; }
    void set_share(const Share& share);
    void tell_again() { informed_.clear(); }
    // Once after each look, and after each change of its primaries or their heirs.
    bool take_turn_to_tell(BoxId partner) { return informed_.insert(partner).second; }

    [[nodiscard]] const Room& own() const { return own_; }
    // As that partner's lane last said. Null if it has said nothing, as before `since::reported_room`.
    [[nodiscard]] const peer::RoomReport* told_by(BoxId partner) const;
    [[nodiscard]] const Room* of(BoxId partner) const;

private:
    Room look_;
    std::array<Room, 4> looks_;  // The latest first.
    Room own_;
    boost::container::flat_set<BoxId> informed_;
    boost::container::flat_map<BoxId, peer::RoomReport> told_;
};

}  // namespace tandem
