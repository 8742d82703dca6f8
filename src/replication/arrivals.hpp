// Whether the partners' entries for this beat have come. A write takes two syncs, and an entry that just misses one
// must wait for all of it, so a lane begins its write once it has heard from each partner that it heard in the last two
// beats.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.hpp"

namespace tandem {

class Arrivals {
public:
    void on_entries_from(BoxId box) {
        if (std::ranges::find(heard_, box) == heard_.end()) heard_.push_back(box);
        std::erase(expected_, box);
    }
    void begin_beat() {
        expected_.swap(heard_before_);
        std::erase_if(expected_, [&](BoxId box) { return std::ranges::count(heard_, box) == 0; });
        heard_before_ = heard_;
        heard_.clear();
    }
    [[nodiscard]] bool are_complete() const { return expected_.empty(); }

private:
    std::vector<BoxId> expected_;
    std::vector<BoxId> heard_;
    std::vector<BoxId> heard_before_;
};

}  // namespace tandem
