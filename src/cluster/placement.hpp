// Where each shard would like to be: on its home box and the next two, on one of a few rings of boxes. For one that is
// not up, half the shards take the next box ahead and half the next behind. So a box has at most `scatter_width`
// partners, a cluster uses `scatter_width / 4` triples for each box whichever are up, a dead box's copies go to six
// others on each ring, and they all come home when it returns.
#pragma once

#include <vector>

#include "cluster/map.hpp"

namespace tandem {

class Placement {
public:
    explicit Placement(std::size_t scatter_width);

    // Cheap unless a box has first joined or been removed, and then few shards get a new home.
    void follow(const Map& map);

    // Offers the boxes to `take` in the shard's order of preference, until it returns false.
    template <class Take>
    void walk(ShardId shard, Take&& take) const {
        if (boxes_.empty()) return;
        const Start start = starts_[shard];
        const std::vector<BoxId>& ring = rings_[start.ring];
        for (std::size_t step = 0; step < ring.size(); ++step) {
            const bool behind = start.turns_back && step >= copies_per_shard;
            const std::size_t ahead = behind ? ring.size() - (step - copies_per_shard + 1) : step;
            if (!take(ring[(start.place + ahead) % ring.size()])) return;
        }
    }
    [[nodiscard]] BoxId home(ShardId shard) const { return rings_[starts_[shard].ring][starts_[shard].place]; }

private:
    struct Start {
        std::size_t ring = 0;
        std::size_t place = 0;
        bool turns_back = false;
    };

    void assign_homes(const Map& map);

    std::vector<BoxId> boxes_;
    std::vector<std::vector<BoxId>> rings_;
    std::vector<Start> starts_;
};

}  // namespace tandem
