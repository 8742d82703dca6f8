// What the boxes have said of their load and their room. They tell their load only while some box is down.
#pragma once

#include <vector>

#include "base/box_ids.hpp"
#include "cluster/post.hpp"

namespace tandem {

class UsageBook {
public:
    void take(BoxId from, const BoxUsage& usage, const Map& map, Instant now) {
        boxes_.resize(std::max({boxes_.size(), map.boxes.size(), std::size_t{from} + 1}));
        boxes_[from] = {now, usage.lacks_room};
        rates_.resize(map.shards.size());
        for (const auto& [shard, rate] : usage.rates) {
            if (shard < rates_.size()) rates_[shard] = rate;
        }
    }

    [[nodiscard]] bool lacks_room(BoxId box) const { return box < boxes_.size() && boxes_[box].lacks_room; }
    // Events a second, by shard.
    [[nodiscard]] const std::vector<std::uint64_t>& rates() const { return rates_; }

    // After a take-over or a hand-over, a box's next figures may be older than that, or cover only a part of a second.
    void doubt_rates(Instant now) { sound_from_ = now + std::chrono::seconds(2); }
    [[nodiscard]] bool has_sound_rates(const Map& map) const {
        return std::ranges::all_of(box_ids(map.boxes.size()), [&](BoxId box) {
            return !map.boxes[box].serves() || (box < boxes_.size() && boxes_[box].told >= sound_from_);
        });
    }

private:
    struct OfBox {
        Instant told = long_ago;
        bool lacks_room = false;
    };

    std::vector<OfBox> boxes_;
    std::vector<std::uint64_t> rates_;
    Instant sound_from_ = far_ahead;
};

}  // namespace tandem
