#include "cluster/roster.hpp"

#include <numeric>

#include "base/box_ids.hpp"
#include "cluster/post.hpp"
#include "cluster/ring.hpp"

namespace tandem {
namespace {

constexpr std::size_t watch_rings = 3;
constexpr std::size_t all_watch_all = 9;  // Among so few boxes, rings would often give the same neighbour twice.
constexpr Duration age_unit = std::chrono::milliseconds(8);
constexpr std::int64_t unheard = 255;

}  // namespace

Roster::Roster(BoxId self, std::size_t known_boxes, Duration out_of_touch)
    : self_(self), out_of_touch_(out_of_touch), boxes_(known_boxes) {
    std::iota(boxes_.begin(), boxes_.end(), BoxId{0});
    find_neighbours(known_boxes);
}

bool Roster::follow(const Map& map) {
    std::vector<BoxId> boxes;
    std::vector<BoxId> serving;
    for (const BoxId id : box_ids(map.boxes.size())) {
        if (map.boxes[id].state != BoxState::removed) boxes.push_back(id);
        if (map.boxes[id].serves()) serving.push_back(id);
    }
    if (boxes == boxes_ && serving == serving_ && map.boxes.size() <= size()) return false;
    boxes_ = std::move(boxes);
    serving_ = std::move(serving);
    find_neighbours(map.boxes.size());
    return true;
}

void Roster::find_neighbours(std::size_t size) {
    heard_.resize(std::max({size, heard_.size(), std::size_t{self_} + 1}), long_ago);
    neighbours_.assign(heard_.size(), {});
    link_in_rings(boxes_);
    // The same rings again, closed over their gaps, so that no box is left with only dead observers.
    link_in_rings(serving_);
}

void Roster::link_in_rings(const std::vector<BoxId>& boxes) {
    const auto introduce = [&](BoxId one, BoxId other) {
        if (one == other || std::ranges::count(neighbours_[one], other) > 0) return;
        neighbours_[one].push_back(other);
        neighbours_[other].push_back(one);
    };
    const std::size_t reach = boxes.size() <= all_watch_all ? all_watch_all / 2 : 1;
    for (std::size_t number = 0; number < watch_rings; ++number) {
        const std::vector<BoxId> ring = ring_of(boxes, number);
        for (std::size_t place = 0; place < ring.size(); ++place) {
            for (std::size_t step = 1; step <= reach; ++step)
                introduce(ring[place], ring[(place + step) % ring.size()]);
        }
    }
}

std::string Roster::ages(Instant now) const {
    std::string ages(size(), '\0');
    for (std::size_t box = 0; box < size(); ++box) {
        // Rounded up, or news that goes round in a circle would never grow old.
        if (box != self_)
            ages[box] = static_cast<char>(std::clamp<std::int64_t>((now - heard_[box]) / age_unit + 1, 1, unheard));
    }
    return ages;
}

void Roster::merge(ByteView ages, Instant written) {
    for (std::size_t box = 0; box < std::min(size(), ages.size()); ++box) {
        const auto age = static_cast<std::uint8_t>(ages[box]);
        if (age != unheard) heard_[box] = std::max(heard_[box], written - age * age_unit);
    }
}

bool Roster::hears_of(BoxId box, Instant now) const {
    return box == self_ || (box < size() && now - heard_[box] < out_of_touch_);
}

bool Roster::in_touch(Instant now) const {
    return is_majority(
        static_cast<std::size_t>(std::ranges::count_if(boxes_, [&](BoxId box) { return hears_of(box, now); })));
}

}  // namespace tandem
