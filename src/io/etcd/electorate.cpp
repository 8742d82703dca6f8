#include "io/etcd/electorate.hpp"

#include "base/box_ids.hpp"

namespace tandem::etcd {

constexpr std::size_t disks_that_may_forget = 2;

Electorate::Electorate(const std::vector<Box>& boxes, const std::set<BoxId>& gone) : all_(&boxes) {
    for (const BoxId box : box_ids(boxes.size())) {
        if (boxes[box].state != BoxState::removed && !gone.contains(box)) order_.push_back(box);
    }
    // No founding goes on without a box that serves, so no two founders can leave each other out.
    std::ranges::stable_sort(order_, {},
                             [&](BoxId box) { return std::pair(!boxes[box].serves(), !boxes[box].counts()); });
}

// A box that is down or drained may since have returned, in a later map. But that map reached a majority, so it is
// found unless that whole majority is absent or has forgotten it.
bool Electorate::can_do_without(const std::set<BoxId>& absent) const {
    std::size_t counted = 0;
    std::size_t missed = 0;
    for (const BoxId id : order_) {
        const Box& box = (*all_)[id];
        if (box.serves() && absent.contains(id)) return false;
        if (!box.counts() && !(box.counts_in_foundings() && absent.contains(id))) continue;
        ++counted;
        missed += absent.count(id);
    }
    if (missed == 0) return true;
    // In a new cluster's map no box serves, and any that is absent may have the only later one.
    return (*all_)[order_.front()].serves() && missed + disks_that_may_forget <= counted / 2;
}

}  // namespace tandem::etcd
