#include "cluster/liveness/roster.hpp"

#include <numeric>

#include "base/box_ids.hpp"
#include "cluster/liveness/ring.hpp"
#include "cluster/post.hpp"

namespace tandem {
namespace {

constexpr std::size_t watch_rings = 3;
constexpr std::size_t all_watch_all = 9;  // Among so few boxes, rings would often give the same neighbour twice.
constexpr Duration age_unit = std::chrono::milliseconds(8);
constexpr std::uint8_t unheard = 255;
constexpr std::size_t out_of_reach = Ripples::most_hops + 1;

// Rounded up, or news that goes round in a circle would never grow old.
std::uint8_t age_of(Instant heard, Instant now) {
    return static_cast<std::uint8_t>(std::clamp<std::int64_t>((now - heard) / age_unit + 1, 1, unheard));
}

Instant time_of(std::uint8_t age, Instant written) {
    return age == unheard ? long_ago : written - age * age_unit;
}

}  // namespace

Roster::Roster(BoxId self, std::size_t known_boxes, Duration out_of_touch)
    : self_(self), out_of_touch_(out_of_touch), boxes_(known_boxes) {
    std::iota(boxes_.begin(), boxes_.end(), BoxId{0});
    counted_ = enlisted_ = boxes_;
    find_neighbours(known_boxes);
}

bool Roster::follow(const Map& map) {
    std::vector<BoxId> boxes;
    std::vector<BoxId> serving;
    enlisted_.clear();
    drained_.clear();
    for (const BoxId id : box_ids(map.boxes.size())) {
        if (map.boxes[id].counts()) enlisted_.push_back(id);
        if (map.boxes[id].state == BoxState::drained) drained_.push_back(id);
        if (map.boxes[id].state != BoxState::removed) boxes.push_back(id);
        if (map.boxes[id].serves()) serving.push_back(id);
    }
    counted_ = enlisted_;
    surely_in_touch_until_ = long_ago;
    if (boxes == boxes_ && serving == serving_ && map.boxes.size() <= size()) return false;
    boxes_ = std::move(boxes);
    serving_ = std::move(serving);
    find_neighbours(map.boxes.size());
    return true;
}

void Roster::recount(Instant now) {
    counted_ = enlisted_;
    for (const BoxId box : drained_) {
        if (counted_.size() <= 2 * faulty_at_once && hears_of(box, now)) counted_.push_back(box);
    }
}

void Roster::find_neighbours(std::size_t size) {
    heard_.resize(std::max({size, heard_.size(), std::size_t{self_} + 1}), long_ago);
    neighbours_.assign(heard_.size(), {});
    link_in_rings(boxes_);
    lasting_counts_.clear();
    for (const std::vector<BoxId>& watched : neighbours_) lasting_counts_.push_back(watched.size());
    // The same rings again, closed over their gaps, so that no box is left with only dead observers.
    link_in_rings(serving_);
    count_hops();
}

void Roster::count_hops() {
    std::uint64_t graph = boxes_.size();
    for (const auto* list : {&boxes_, &serving_}) graph = std::accumulate(list->begin(), list->end(), graph, mix);
    graph_ = wire::Fixed64{graph};

    const auto serves = [&](BoxId box) { return std::ranges::binary_search(serving_, box); };
    hops_.assign(size(), out_of_reach);
    hops_[self_] = 0;
    std::vector<BoxId> found{self_};
    for (std::size_t next = 0; next < found.size(); ++next) {
        const BoxId box = found[next];
        for (const BoxId neighbour : neighbours_[box]) {
            if (!serves(neighbour) || hops_[neighbour] <= hops_[box] + 1) continue;
            hops_[neighbour] = hops_[box] + 1;
            found.push_back(neighbour);
        }
    }
    std::erase_if(found, [&](BoxId box) { return hops_[box] != 1; });
    ripples_.reset(found);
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

agent_frame::News Roster::digest(Instant now) {
    recount(now);
    agent_frame::News news{.graph = graph_, .wants_ages = serving_.empty()};
    const Ripples::Times all_heard = ripples_.all_heard(now);
    for (const Instant heard : all_heard) news.ripples += static_cast<char>(age_of(heard, now));
    heard_[self_] = now;
    auto next_serving = serving_.begin();
    for (const BoxId box : boxes_) {
        if (next_serving == serving_.end() || *next_serving != box) {
            if (hears_of(box, now)) news.others.push_back({box, age_of(heard_[box], now)});
            continue;
        }
        ++next_serving;
        if (hops_[box] != out_of_reach) heard_[box] = std::max(heard_[box], all_heard[hops_[box]]);
        // One quiet box ages all that are as far away. There must be time to tell them apart before any counts as gone.
        news.wants_ages = news.wants_ages || now - heard_[box] > out_of_touch_ * 2 / 5;
    }
    foresee_touch(now);
    return news;
}

void Roster::foresee_touch(Instant now) {
    std::size_t heard = 0;
    Instant oldest = now;
    for (const BoxId box : counted_) {
        if (!hears_of(box, now)) continue;
        ++heard;
        oldest = std::min(oldest, heard_[box]);
    }
    surely_in_touch_until_ = is_majority(heard) ? oldest + out_of_touch_ : long_ago;
}

std::string Roster::ages(Instant now) const {
    std::string ages;
    for (const Instant heard : heard_) ages += static_cast<char>(age_of(heard, now));
    return ages;
}

void Roster::pad(agent_frame::News& news) {
    news.ages.resize(std::max(news.ages.size(), ethernet_bytes), static_cast<char>(unheard));
}

void Roster::merge(BoxId from, const agent_frame::News& news, Instant written) {
    const auto note = [&](std::size_t box, Instant heard) {
        if (box < size()) heard_[box] = std::max(heard_[box], heard);
    };
    note(from, written);
    for (const auto& [box, age] : news.others) note(box, time_of(age, written));
    for (std::size_t box = 0; box < news.ages.size(); ++box) {
        note(box, time_of(static_cast<std::uint8_t>(news.ages[box]), written));
    }
    for (std::size_t hops = 0; news.graph == graph_ && hops < news.ripples.size(); ++hops) {
        ripples_.take(from, hops, time_of(static_cast<std::uint8_t>(news.ripples[hops]), written));
    }
}

bool Roster::hears_of(BoxId box, Instant now) const {
    return box == self_ || (box < size() && now - heard_[box] < out_of_touch_);
}

bool Roster::in_touch(Instant now) const {
    if (now < surely_in_touch_until_) return true;
    return is_majority(
        static_cast<std::size_t>(std::ranges::count_if(counted_, [&](BoxId box) { return hears_of(box, now); })));
}

}  // namespace tandem
