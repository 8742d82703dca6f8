// The shards whose snapshots clients wait for, in the order in which they asked a lane for room. Without it the room
// would go to whichever the lane looks at first, and one that needs copy after copy could keep another out for ever.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.hpp"

namespace tandem {

class SnapshotLine {
public:
    // True if there is room and no shard has waited longer. Otherwise the shard has a place for as long as it asks
    // again.
    bool take_turn(ShardId shard, bool has_room, Instant now) {
        std::erase_if(line_, [&](const Place& each) { return now - each.asked_at > place_kept; });
        auto place = std::ranges::find(line_, shard, &Place::shard);
        if (place == line_.end()) place = line_.insert(place, {shard});
        place->asked_at = now;
        if (!has_room || place != line_.begin()) return false;
        line_.erase(place);
        return true;
    }

private:
    static constexpr Duration place_kept{100'000};  // A few sweeps.

    struct Place {
        ShardId shard = 0;
        Instant asked_at;
    };

    std::vector<Place> line_;
};

}  // namespace tandem
