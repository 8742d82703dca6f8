#include "cluster/placement/zone_columns.hpp"

#include <set>

#include "base/box_ids.hpp"
#include "base/protocol_11.hpp"

namespace tandem {
namespace {

// In the order in which they were added. The last move into the places of boxes that have gone, and the others stay.
std::vector<BoxSlot> in_columns(const Map& map, std::string_view zone, const std::set<BoxSlot>& present) {
    std::set<BoxSlot> ever = present;
    for (const BoxId box : box_ids(map.boxes.size())) {
        if (map.boxes[box].zone == zone) ever.insert(box);
    }
    std::vector<BoxSlot> row(ever.begin(), ever.end());
    auto late = row.begin() + std::ssize(present);
    for (BoxSlot& slot : std::span(row).first(present.size())) {
        while (!present.contains(slot)) slot = *late++;
    }
    row.resize(present.size());
    return row;
}

}  // namespace

ZoneColumns::ZoneColumns(const Map& map, std::span<const BoxSlot> slots)
    : splits_backups_(map.protocol >= since::reported_room && map.since_11().upgraded_in == 0) {
    std::map<std::string_view, std::set<BoxSlot>> zones;
    for (const BoxSlot slot : slots) zones[map.boxes[box_in(slot)].zone].insert(slot);
    if (zones.size() < 2 || zones.contains("")) return;
    for (const auto& [zone, present] : zones) {
        const Row& row = rows_.emplace_back(Row{.slots = in_columns(map, zone, present)});
        for (std::size_t column = 0; column < row.slots.size(); ++column)
            cells_[row.slots[column]] = {rows_.size() - 1, column};
        columns_ = std::max(columns_, row.slots.size());
    }
    for (std::size_t row = 0; row < rows_.size(); ++row) order_others(row);
}

void ZoneColumns::order_others(std::size_t row) {
    std::vector<std::size_t>& others = rows_[row].others;
    for (std::size_t step = 1; step < rows_.size(); ++step) others.push_back((row + step) % rows_.size());
    const auto short_rows = std::ranges::stable_partition(
        others, [&](std::size_t other) { return 2 * rows_[other].slots.size() > columns_; });
    rows_[row].taking_turns = std::min(others.size() - short_rows.size(), five_members - 1);
}

BoxId ZoneColumns::box_at(Cell home, std::size_t turn, std::size_t round, std::size_t step) const {
    constexpr std::size_t patterns = 4;
    const Row& own = rows_[home.row];
    if (step-- == 0) return box_in(own.slots[(home.column + round) % own.slots.size()]);
    // Two zones take turns to have the first backup, and so do two columns. So four boxes share a dead one's primaries.
    const Row& row = rows_[own.others[step < own.taking_turns ? (step + turn) % own.taking_turns : step]];
    const std::size_t first = (turn / 2 + (step == 0 && splits_backups_ ? 1 : 0)) % 2;
    std::size_t column = home.column + (round < 2 && columns_ > 1 ? round ^ first : round);
    // A zone that lacks the home's column lends it several others.
    if (home.column >= row.slots.size()) column += 2 * (turn / patterns % patterns);
    return box_in(row.slots[column % row.slots.size()]);
}

}  // namespace tandem
