#include "replication/context.hpp"

#include "base/box_ids.hpp"

namespace tandem {

void LaneContext::announce(const peer::Leads& leads) {
    for (const BoxId box : box_ids(map->boxes.size())) {
        if (box != self.box && !map->boxes[box].serves() && map->boxes[box].state != BoxState::drained) continue;
        for (LaneId lane = 0; lane < map->lanes; ++lane) send(Endpoint{box, lane}, leads);
    }
}

void LaneContext::alert(std::string text) {
    constexpr std::size_t kept = 8;
    if (figures.alerts.size() == kept) figures.alerts.erase(figures.alerts.begin());
    figures.alerts.push_back(std::move(text));
}

}  // namespace tandem
