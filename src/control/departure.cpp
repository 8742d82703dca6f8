#include "control/departure.hpp"

#include "base/box_ids.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t neighbours = 4;
constexpr std::size_t mass_departure = 3;  // Of those neighbours.
constexpr Duration notice = 100ms;         // For hearing whether they were told to stop at the same moment.

constexpr Duration seat_patience = 5s;
constexpr Duration map_patience = 2s;  // A drain outlasts an election in etcd.

}  // namespace

std::vector<BoxId> Departure::begin(const MapPtr& map, Instant now, Duration limit) {
    ask_at_ = now + notice;
    deadline_ = now + limit;
    std::vector<BoxId> told;
    for (std::size_t step = 1; map && step < map->boxes.size() && told.size() < neighbours; ++step) {
        const auto box = static_cast<BoxId>((self_ + step) % map->boxes.size());
        if (map->boxes[box].serves()) told.push_back(box);
    }
    return told;
}

Departure::Next Departure::next(const Facts& facts, Instant now) {
    if (facts.map_can_change) needs_map_by_ = now + map_patience;
    if (now >= std::min(deadline_, needs_map_by_)) return Next::leave;
    if (!drain_can_help(facts))
        return facts.is_needed_beside_silent_seats && now < ask_at_ + seat_patience ? Next::wait : Next::leave;
    const Box& self = facts.map->boxes[self_];
    if (self.state == BoxState::drained) {
        deadline_ = std::min(deadline_, now + seat_patience);
        return facts.can_pass_seat_on ? Next::wait : Next::leave;
    }
    if (!self.serves()) return Next::leave;
    if (self.state == BoxState::draining || now < ask_at_ || asked_) return Next::wait;
    asked_ = true;
    return Next::ask_for_drain;
}

bool Departure::drain_can_help(const Facts& facts) const {
    if (!facts.map) return false;
    const std::vector<Box>& boxes = facts.map->boxes;
    if (self_ >= boxes.size() || boxes[self_].incarnation != facts.incarnation) return false;
    std::size_t staying = 0;
    std::size_t going = 0;
    for (const BoxId box : box_ids(boxes.size())) {
        if (box == self_ || !boxes[box].serves()) continue;
        const auto said = leaving_.find(box);
        const bool goes = said != leaving_.end() && said->second == boxes[box].incarnation;
        going += goes ? 1 : 0;
        staying += !goes && boxes[box].state == BoxState::up ? 1 : 0;
    }
    return staying >= copies_per_shard && going < mass_departure;
}

}  // namespace tandem
