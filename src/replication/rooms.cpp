#include "replication/rooms.hpp"

#include <utility>

namespace tandem {

// The kernel counts cores in hundredths of a second, so they take the middle one of three looks. A delay counts only if
// every look has it, since a stall that is over is no reason to move anything.
void Rooms::on_cores(const Cores& cores, std::uint32_t waiting_percent) {
    look_.cores = cores;
    look_.waiting_percent = waiting_percent;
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
            .waiting_percent = middle([](const Room& look) { return look.waiting_percent; }),
            .lane_delay = std::ranges::min(looks_, {}, &Room::lane_delay).lane_delay,
            .link_delay = std::ranges::min(looks_, {}, &Room::link_delay).link_delay};
}

Room Rooms::of(BoxId partner) const {
    const auto told = told_.find(partner);
    return told == told_.end() ? Room{} : told->second;
}

}  // namespace tandem
