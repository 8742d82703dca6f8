#include "replication/rooms.hpp"

#include <utility>

namespace tandem {

// The kernel counts cores in hundredths of a second, so they take the middle one of three looks. A delay counts only if
// every look has it, since a stall that is over is no reason to move anything.
void Rooms::on_cores(const Cores& cores, LaneTime lane) {
    informed_.clear();
    look_.cores = cores;
    look_.lane = lane;
    std::shift_right(looks_.begin(), looks_.end(), 1);
    looks_.front() = std::exchange(look_, {});
    const auto middle = [&](auto figure) {
        std::array three{figure(looks_[0]), figure(looks_[1]), figure(looks_[2])};
        std::ranges::sort(three);
        return three[1];
    };
    own_ = {.cores = {.all = middle([](const Room& look) { return look.cores.all; }),
                      .idle = middle([](const Room& look) { return look.cores.idle; }),
                      .stolen = middle([](const Room& look) { return look.cores.stolen; }),
                      .upkeep = middle([](const Room& look) { return look.cores.upkeep; })},
            .lane = {middle([](const Room& look) { return look.lane.running_percent; }),
                     middle([](const Room& look) { return look.lane.waiting_percent; })},
            .lane_delay = std::ranges::min(looks_, {}, &Room::lane_delay).lane_delay,
            .link_delay = std::ranges::min(looks_, {}, &Room::link_delay).link_delay,
            .share = own_.share};
}

void Rooms::set_share(const Share& share) {
    if (std::exchange(own_.share, share).primaries != share.primaries) informed_.clear();
}

const peer::RoomReport* Rooms::told_by(BoxId partner) const {
    const auto told = told_.find(partner);
    return told == told_.end() ? nullptr : &told->second;
}

const Room* Rooms::of(BoxId partner) const {
    const peer::RoomReport* const told = told_by(partner);
    return told == nullptr ? nullptr : &told->room;
}

}  // namespace tandem
