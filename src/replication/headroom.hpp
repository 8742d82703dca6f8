// Whether a lane's nodes have processor time to spare, judged by which of them are late.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.hpp"

namespace tandem {

class Headroom {
public:
    // One late node has a slow handler, and many have too few cores. Left to each shard's own limit, their backlogs
    // would start hand-overs, spilling and back pressure, all of which take more of the cores.
    void judge(const std::vector<bool>& is_node_late, Instant now) {
        constexpr std::size_t fewest = 4;
        const auto late = static_cast<std::size_t>(std::ranges::count(is_node_late, true));
        is_overworked_ = late >= std::max(fewest, is_node_late.size() / 4);
        for (std::size_t node = 0; node < is_node_late.size(); ++node) {
            if (is_node_late[node] || is_overworked_) note_late(static_cast<NodeId>(node), now);
        }
    }
    void note_late(NodeId node, Instant now) { note_full_until(node, now + memory); }

    // Its box is short of cores.
    [[nodiscard]] bool is_overworked() const { return is_overworked_; }
    // If not, the node is handed no shard that could stay where it is.
    [[nodiscard]] bool has_room_on(NodeId node, Instant now) const {
        return node >= full_until_.size() || now >= full_until_[node];
    }

    // A lane sheds its shards one by one, since losing a few may be enough.
    [[nodiscard]] bool may_shed(Instant now) const { return now >= shed_at_; }
    // The node is likely to keep up once it only replays, which does not show that it could lead again.
    void on_shed(NodeId node, Instant now) {
        shed_at_ = now + shed_gap;
        note_full_until(node, now + rest_after_shedding);
    }

private:
    static constexpr Duration memory{500'000};  // Longer than the gap between a backup's reports.
    static constexpr Duration shed_gap{200'000};
    static constexpr Duration rest_after_shedding{5'000'000};

    void note_full_until(NodeId node, Instant until) {
        if (node >= full_until_.size()) full_until_.resize(node + 1, Instant::min());
        full_until_[node] = std::max(full_until_[node], until);
    }

    bool is_overworked_ = false;
    std::vector<Instant> full_until_;
    Instant shed_at_ = Instant::min();
};

}  // namespace tandem
