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

    // True if the boxes have changed.
    bool follow(const Map& map);

    [[nodiscard]] BoxId self() const { return self_; }
    [[nodiscard]] std::size_t size() const { return heard_.size(); }
    // Without the removed ones.
    [[nodiscard]] const std::vector<BoxId>& boxes() const { return boxes_; }
    [[nodiscard]] bool is_majority(std::size_t count) const { return 2 * count > boxes_.size(); }
    // Neighbours watch each other. A box has about six, however large the cluster.
    [[nodiscard]] const std::vector<BoxId>& neighbours(BoxId box) const { return neighbours_[box]; }

    [[nodiscard]] std::string ages(Instant now) const;
    // Takes another box's `ages`, which it wrote no earlier than `written` by this box's clock.
    void merge(ByteView ages, Instant written);

    [[nodiscard]] bool hears_of(BoxId box, Instant now) const;
    [[nodiscard]] bool in_touch(Instant now) const;

private:
    void set_boxes(std::vector<BoxId> boxes, std::size_t size);

    BoxId self_;
    Duration out_of_touch_;
    std::vector<BoxId> boxes_;
    std::vector<std::vector<BoxId>> neighbours_;
    std::vector<Instant> heard_;
};

}  // namespace tandem
