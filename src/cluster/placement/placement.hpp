// Where each shard would like to be: on its home box and the next few, on one of a few rings of boxes. For one that
// is not up, half the shards take the next box ahead and half the next behind. So a box has about `scatter_width`
// partners, few sets of three boxes share a shard, and a dead box's copies all come home when it returns.
// With two spares or more, the four boxes after a home take turns as its shards' first and second backups. So each
// takes over a quarter of them if it dies. A box with several times the nodes of the smallest has as many *slots* in
// each ring, and so that many times its share. With two spares or more and every box in a zone, the homes stay, but
// columns take the rings' place (zone_columns.hpp).
#pragma once

#include <optional>
#include <vector>

#include "cluster/placement/zone_columns.hpp"

namespace tandem {

class Placement {
public:
    explicit Placement(std::size_t scatter_width);

    // When a box has first joined, moved or been removed, or shards are added, few shards get a new home, but finding
    // them costs shards times boxes. Each call does about a millisecond of that, and is true once it is done. Until
    // then the old homes, if any, stand.
    bool follow(const Map& map);

    // Offers the boxes to `take` in the shard's order of preference, until it returns false.
    template <class Take>
    void walk(ShardId shard, Take&& take) const {
        if (shard >= homes_.starts.size()) return;
        const Start start = homes_.starts[shard];
        const std::vector<Slot>& ring = homes_.rings[start.ring];
        if (members_ >= five_members && !homes_.columns.empty())
            return homes_.columns.walk(ring[start.place], start.turn, take);
        const bool is_shuffled = members_ >= five_members && ring.size() >= five_members;
        for (std::size_t step = 0; step < ring.size(); ++step) {
            std::size_t ahead = step;
            if (step >= members_ && start.turn % 2 == 0) ahead = ring.size() - (step - members_ + 1);
            if (step < five_members && step > 0 && is_shuffled) ahead = 1 + ((step - 1) ^ (start.turn % 4));
            if (!take(box_in(ring[(start.place + ahead) % ring.size()]))) return;
        }
    }
    [[nodiscard]] BoxId home(ShardId shard) const {
        return box_in(homes_.rings[homes_.starts[shard].ring][homes_.starts[shard].place]);
    }

private:
    using Slot = BoxSlot;
    static std::vector<Slot> slots_in(const Map& map);

    struct Start {
        std::size_t ring = 0;
        std::size_t place = 0;
        std::size_t turn = 0;  // Counts the shards of one home, on one ring and lane.
    };

    struct Homes {
        std::vector<Slot> slots;
        std::vector<std::string> zones;  // Of the slots.
        std::vector<std::vector<Slot>> rings;
        ZoneColumns columns;
        std::vector<Start> starts;  // By shard.
    };
    struct Unfinished {
        Homes homes;
        std::vector<std::size_t> load;                      // In the order of the slots.
        std::vector<std::vector<std::size_t>> group_loads;  // Likewise, for each lane's part of each ring.
    };

    [[nodiscard]] Unfinished begin(std::vector<Slot> slots, const Map& map) const;
    static void assign_next_home(Unfinished& next, const Map& map);

    std::size_t ring_count_;
    std::size_t members_ = 0;
    Homes homes_;
    std::optional<Unfinished> next_;
};

}  // namespace tandem
