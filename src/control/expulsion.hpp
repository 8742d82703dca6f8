// What happens between a cluster and a box that it has removed, with no I/O. Such a box may have been only cut off, and
// have run on with others as a second cluster. Nothing that it says is believed, it is told so until it stops, and it
// answers with the time from which what it acknowledged is lost.
#pragma once

#include <map>
#include <optional>

#include "cluster/map/map.hpp"

namespace tandem {

class Expulsions {
public:
    explicit Expulsions(BoxId self) : self_(self) {}

    // Whether to tell that removed box now.
    bool is_due(BoxId box, Instant now);
    void on_ran_apart(BoxId box, WallTime since) { ran_apart_[box] = since; }
    // This box had `own` when it saw `other`, which may have removed it.
    void on_map(const Map& own, const Map& other);

    [[nodiscard]] bool is_expelled() const { return expelled_; }
    // The boxes that are known to have run as a second cluster, this one included, and since when.
    [[nodiscard]] const std::map<BoxId, WallTime>& ran_apart() const { return ran_apart_; }

private:
    BoxId self_;
    bool expelled_ = false;
    std::map<BoxId, Instant> told_;
    std::map<BoxId, WallTime> ran_apart_;
};

// Tells a box that it was removed. Anybody may have its keys by now, so this has no token, salt or service.
Map map_for_removed_box(const Map& map);

}  // namespace tandem
