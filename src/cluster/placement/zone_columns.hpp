// Where a shard's other members would like to be, when every box names a zone. The zones are the rows of a table, and
// the first box of each makes its first column, the second its second, and so on. A shard takes its members from its
// home's column and the next. So all boxes of a zone hold the same share, a box has eight partners among three zones,
// and a new column moves few copies. A ring in hashed order gave some boxes three times their share (journal/sites.md).
#pragma once

#include <map>
#include <span>
#include <vector>

#include "cluster/map/map.hpp"

namespace tandem {

// A box, and above its bits which of that box's slots this is. A larger box has several, and so a larger share.
using BoxSlot = std::uint32_t;
constexpr BoxId box_in(BoxSlot slot) {
    return static_cast<BoxId>(slot);
}

class ZoneColumns {
public:
    ZoneColumns() = default;
    // Empty unless every slot's box names a zone, and they are not all the same.
    ZoneColumns(const Map& map, std::span<const BoxSlot> slots);

    [[nodiscard]] bool empty() const { return rows_.empty(); }

    // Offers one box of each zone, the home first, then a second of each, and so on, until `take` returns false. It may
    // offer a box twice. `turn` counts the shards of that home.
    template <class Take>
    void walk(BoxSlot home, std::size_t turn, Take&& take) const {
        const Cell cell = cells_.at(home);
        for (std::size_t round = 0; round < columns_; ++round) {
            for (std::size_t step = 0; step < rows_.size(); ++step) {
                if (!take(box_at(cell, turn, round, step))) return;
            }
        }
    }

private:
    struct Cell {
        std::size_t row = 0;
        std::size_t column = 0;
    };
    struct Row {
        std::vector<BoxSlot> slots;
        std::vector<std::size_t> others;  // The other rows from the next one on, but the short ones last.
        std::size_t taking_turns = 0;     // So many of the first of those take turns to come first.
    };

    void order_others(std::size_t row);
    [[nodiscard]] BoxId box_at(Cell home, std::size_t turn, std::size_t round, std::size_t step) const;

    std::vector<Row> rows_;
    std::map<BoxSlot, Cell> cells_;
    std::size_t columns_ = 0;  // Of the longest row.
    // A shard's two backups lie in different columns, so that more boxes can relieve a short one. A cluster that 0.6.1
    // founded keeps them in one, or its upgrade would wake a spare in every shard (journal/work-follows-room.md).
    bool splits_backups_ = false;
};

}  // namespace tandem
