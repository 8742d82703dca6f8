// What the boxes have said of the room on their disks.
#pragma once

#include <set>

#include "cluster/load.hpp"

namespace tandem {

class UsageBook {
public:
    void take(BoxId from, const BoxUsage& usage) {
        if (usage.lacks_room) {
            full_.insert(from);
        } else {
            full_.erase(from);
        }
    }

    [[nodiscard]] bool lacks_room(BoxId box) const { return full_.contains(box); }

private:
    std::set<BoxId> full_;
};

}  // namespace tandem
