#include "replication/context.hpp"

#include "base/box_ids.hpp"

namespace tandem {
namespace {

void send_to_all(LaneContext& from, const auto& frame) {
    const Map& map = *from.map;
    for (const BoxId box : box_ids(map.boxes.size())) {
        if (box != from.self.box && !map.boxes[box].serves() && map.boxes[box].state != BoxState::drained) continue;
        for (LaneId lane = 0; lane < map.lanes; ++lane) from.send(Endpoint{box, lane}, frame);
    }
}

}  // namespace

void LaneContext::announce(const peer::Leads& leads) {
    send_to_all(*this, leads);
}

void LaneContext::announce(const peer::BeatReport& report) {
    send_to_all(*this, report);
}

void LaneContext::alert(std::string text) {
    constexpr std::size_t kept = 8;
    if (figures.alerts.size() == kept) figures.alerts.erase(figures.alerts.begin());
    figures.alerts.push_back(std::move(text));
}

}  // namespace tandem
