// The boxes laid out in rows and columns, as one of them sees it. Its neighbours are the boxes of its row and of its
// column, and any other box is a neighbour of one of those.
#pragma once

#include <vector>

#include "cluster/map/map.hpp"

namespace tandem {

class Grid {
public:
    Grid() = default;
    // Of the boxes that have not been removed. One that is down keeps its place, so that no other has to move.
    Grid(const Map& map, BoxId self);

    [[nodiscard]] const std::vector<BoxId>& boxes() const { return boxes_; }
    [[nodiscard]] std::vector<BoxId> neighbours() const;
    // The neighbours through which that box can be reached, with the shortest ways first. It may itself be one.
    [[nodiscard]] std::vector<BoxId> ways_to(BoxId box) const;

private:
    struct Place {
        std::size_t row = 0;
        std::size_t column = 0;
    };

    [[nodiscard]] Place place_of(BoxId box) const;
    void add(Place place, std::vector<BoxId>& boxes) const;
    void add_own_row(std::vector<BoxId>& boxes) const;
    void add_own_column(std::vector<BoxId>& boxes) const;

    std::vector<BoxId> boxes_;
    std::size_t side_ = 1;
    Place self_;
};

}  // namespace tandem
