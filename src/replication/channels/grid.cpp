#include "replication/channels/grid.hpp"

#include "base/box_ids.hpp"

namespace tandem {

Grid::Grid(const Map& map, BoxId self) {
    for (const BoxId box : box_ids(map.boxes.size())) {
        if (box == self || map.boxes[box].state != BoxState::removed) boxes_.push_back(box);
    }
    while (side_ * side_ < boxes_.size()) ++side_;
    self_ = place_of(self);
}

Grid::Place Grid::place_of(BoxId box) const {
    const auto rank = static_cast<std::size_t>(std::ranges::lower_bound(boxes_, box) - boxes_.begin());
    return {rank / side_, rank % side_};
}

// The last row may be short.
void Grid::add(Place place, std::vector<BoxId>& boxes) const {
    if (const std::size_t rank = place.row * side_ + place.column; rank < boxes_.size()) boxes.push_back(boxes_[rank]);
}

// Each box begins with the one after itself, so that detours spread.
void Grid::add_own_row(std::vector<BoxId>& boxes) const {
    for (std::size_t step = 1; step < side_; ++step) add({self_.row, (self_.column + step) % side_}, boxes);
}

void Grid::add_own_column(std::vector<BoxId>& boxes) const {
    for (std::size_t step = 1; step < side_; ++step) add({(self_.row + step) % side_, self_.column}, boxes);
}

std::vector<BoxId> Grid::neighbours() const {
    std::vector<BoxId> boxes;
    add_own_row(boxes);
    add_own_column(boxes);
    return boxes;
}

std::vector<BoxId> Grid::ways_to(BoxId box) const {
    const Place goal = place_of(box);
    std::vector<BoxId> ways;
    if (goal.column != self_.column) add({self_.row, goal.column}, ways);
    if (goal.row != self_.row) add({goal.row, self_.column}, ways);
    goal.row == self_.row ? add_own_row(ways) : add_own_column(ways);
    return ways;
}

}  // namespace tandem
