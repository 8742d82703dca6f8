#include "control/departure.hpp"

#include <utility>

#include "base/box_ids.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

// For hearing who else was told to stop at the same moment. Once several have, it may be the whole cluster, and some of
// its boxes must first open links to say so.
constexpr Duration notice = 100ms;
constexpr Duration notice_in_a_crowd = 1s;
constexpr std::ptrdiff_t crowd = 3;

constexpr int patience_while_copying = 10;  // Times the usual.
constexpr Duration seat_patience = 5s;
constexpr Duration map_patience = 2s;  // A drain outlasts an election in etcd.

}  // namespace

std::vector<BoxId> Departure::begin(const MapPtr& map, Instant now, Duration patience) {
    began_ = now;
    patience_ = patience;
    deadline_ = now + patience;
    std::vector<BoxId> told;
    for (std::size_t step = 1; map && step < map->boxes.size(); ++step) {
        const auto box = static_cast<BoxId>((self_ + step) % map->boxes.size());
        if (map->boxes[box].serves()) told.push_back(box);
    }
    return told;
}

Departure::Next Departure::next(const Facts& facts, Instant now) {
    if (facts.map_can_change) needs_map_by_ = now + map_patience;
    if (facts.map && facts.map->version != counted_version_) note_progress(*facts.map, now);
    if (now >= std::min(deadline_, needs_map_by_)) return Next::leave;
    if (!drain_can_help(facts))
        return facts.is_needed_beside_silent_seats && now < began_ + notice + seat_patience ? Next::wait : Next::leave;
    const Box& self = facts.map->boxes[self_];
    if (self.state == BoxState::drained) {
        deadline_ = std::min(deadline_, now + seat_patience);
        return facts.can_pass_seat_on ? Next::wait : Next::leave;
    }
    if (!self.serves()) return Next::leave;
    if (self.state == BoxState::draining || now < time_to_ask(*facts.map) || asked_) return Next::wait;
    asked_ = true;
    return Next::ask_for_drain;
}

void Departure::note_progress(const Map& map, Instant now) {
    counted_version_ = map.version;
    copies_left_.reset();
    if (self_ >= map.boxes.size() || map.boxes[self_].state != BoxState::draining) return;
    const auto is_here = [&](const ShardPlan& plan) { return plan.names(self_); };
    const auto copies = static_cast<std::size_t>(std::ranges::count_if(map.shards, is_here));
    copies_left_ = copies;
    if (copies < fewest_copies_) {
        fewest_copies_ = copies;
        progressed_ = now;
    }
    // Copies move side by side, and the map shows nothing of them until they end.
    const auto is_moving = [&](const ShardPlan& plan) {
        return is_here(plan) && plan.complete_count() < plan.members().size();
    };
    deadline_ = progressed_ + patience_ * (std::ranges::any_of(map.shards, is_moving) ? patience_while_copying : 1);
}

bool Departure::is_leaving(const Map& map, BoxId box) const {
    const auto said = leaving_.find(box);
    return said != leaving_.end() && said->second == map.boxes[box].incarnation;
}

Instant Departure::time_to_ask(const Map& map) const {
    const auto goes = [&](BoxId box) { return map.boxes[box].serves() && is_leaving(map, box); };
    return began_ + (std::ranges::count_if(box_ids(map.boxes.size()), goes) >= crowd ? notice_in_a_crowd : notice);
}

bool Departure::drain_can_help(const Facts& facts) const {
    if (!facts.map) return false;
    const std::vector<Box>& boxes = facts.map->boxes;
    if (self_ >= boxes.size() || boxes[self_].incarnation != facts.incarnation) return false;
    const auto stays = [&](BoxId box) {
        return box != self_ && boxes[box].state == BoxState::up && !is_leaving(*facts.map, box);
    };
    return std::cmp_greater_equal(std::ranges::count_if(box_ids(boxes.size()), stays), copies_per_shard);
}

}  // namespace tandem
