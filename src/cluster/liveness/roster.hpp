// Which boxes there are, who watches whom, and when each was last heard of.
// News of a box travels in heartbeats from neighbour to neighbour, and only over links that work both ways.
// While all is well its size does not depend on the number of boxes.
#pragma once

#include <string>
#include <vector>

#include "cluster/frames.hpp"
#include "cluster/liveness/ripples.hpp"
#include "cluster/map/map.hpp"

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
    // Those of which a majority is taken. While they are too few to bear two deaths, drained boxes that are heard make
    // up the number, since those can be called back.
    [[nodiscard]] const std::vector<BoxId>& counted() const { return counted_; }
    [[nodiscard]] bool is_majority(std::size_t count) const { return 2 * count > counted_.size(); }
    // Neighbours watch each other. A box has about six that serve, however large the cluster or its losses.
    [[nodiscard]] const std::vector<BoxId>& neighbours(BoxId box) const { return neighbours_[box]; }
    // Those that it watches whichever boxes serve. A new neighbour that is dead already is never accused.
    [[nodiscard]] std::span<const BoxId> lasting_neighbours(BoxId box) const {
        return std::span(neighbours_[box]).first(lasting_counts_[box]);
    }

    // Draws the conclusions from all that has been merged. The result has no `ages`.
    agent_frame::News digest(Instant now);
    [[nodiscard]] std::string ages(Instant now) const;
    // Makes it fill a packet, and tell nothing more.
    static void pad(agent_frame::News& news);
    // Takes another box's news, which it wrote no earlier than `written` by this box's clock.
    void merge(BoxId from, const agent_frame::News& news, Instant written);

    [[nodiscard]] bool hears_of(BoxId box, Instant now) const;
    [[nodiscard]] bool in_touch(Instant now) const;

private:
    void recount(Instant now);
    void foresee_touch(Instant now);
    void find_neighbours(std::size_t size);
    void link_in_rings(const std::vector<BoxId>& boxes);
    void count_hops();

    BoxId self_;
    Duration out_of_touch_;
    std::vector<BoxId> boxes_;
    std::vector<BoxId> enlisted_;
    std::vector<BoxId> drained_;
    std::vector<BoxId> counted_;
    std::vector<BoxId> serving_;
    std::vector<std::vector<BoxId>> neighbours_;
    std::vector<std::size_t> lasting_counts_;
    std::vector<Instant> heard_;
    std::vector<std::size_t> hops_;  // From this box, through serving ones. Beyond the ripples' reach for the rest.
    wire::Fixed64 graph_{};
    Ripples ripples_;
    Instant surely_in_touch_until_ = long_ago;  // Even if nothing more is heard. It spares each turn a count of all.
};

}  // namespace tandem
