// The time of the latest request that a primary of this lane has committed. Gateways pass it on to their clients, who
// can then bear witness if every disk goes back (gateway/dispatch/client_history.hpp).
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/ids.hpp"

namespace tandem {

class CommittedTime {
public:
    void advance_to(WallTime time) { latest_ = std::max(latest_, time); }
    [[nodiscard]] WallTime latest() const { return latest_; }

    // True once for each gateway and millisecond, which is as much as a client is told.
    bool is_news_to(std::size_t gateway) {
        if (gateway >= told_.size()) told_.resize(gateway + 1);
        const WallTime rounded = std::chrono::floor<std::chrono::milliseconds>(latest_);
        return std::exchange(told_[gateway], rounded) != rounded;
    }

private:
    WallTime latest_;
    std::vector<WallTime> told_;
};

}  // namespace tandem
