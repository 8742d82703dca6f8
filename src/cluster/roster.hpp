// Which boxes there are, who watches whom, and when each was last heard of.
// News of a box travels in heartbeats from neighbour to neighbour, and only over links that work both ways.
#pragma once

#include <string>
#include <vector>

#include "base/buffer.hpp"
#include "cluster/map.hpp"

namespace tandem {

class Roster {
public:
    Roster(BoxId self, std::size_t known_boxes, Duration out_of_touch);

    // True if neighbours may have changed.
    bool follow(const Map& map);

    [[nodiscard]] BoxId self() const { return self_; }
    [[nodiscard]] std::size_t size() const { return heard_.size(); }
    // Without the removed ones.
    [[nodiscard]] const std::vector<BoxId>& boxes() const { return boxes_; }
    [[nodiscard]] bool is_majority(std::size_t count) const { return 2 * count > boxes_.size(); }
    // Neighbours watch each other. A box has about six that serve, however large the cluster or its losses.
    [[nodiscard]] const std::vector<BoxId>& neighbours(BoxId box) const { return neighbours_[box]; }

    [[nodiscard]] std::string ages(Instant now) const;
    // Takes another box's `ages`, which it wrote no earlier than `written` by this box's clock.
    void merge(ByteView ages, Instant written);

    [[nodiscard]] bool hears_of(BoxId box, Instant now) const;
    [[nodiscard]] bool in_touch(Instant now) const;

private:
    void find_neighbours(std::size_t size);
    void link_in_rings(const std::vector<BoxId>& boxes);

    BoxId self_;
    Duration out_of_touch_;
    std::vector<BoxId> boxes_;
    std::vector<BoxId> serving_;
    std::vector<std::vector<BoxId>> neighbours_;
    std::vector<Instant> heard_;
};

}  // namespace tandem
