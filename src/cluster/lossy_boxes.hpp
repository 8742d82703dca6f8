// Which boxes lose packets. TCP counts that, whereas a stall looks the same from a lossy box as from a busy one.
#pragma once

#include <map>
#include <set>

#include "cluster/common_trouble.hpp"

namespace tandem {

class LossyBoxes {
public:
    explicit LossyBoxes(const ClusterTuning& tuning) : tuning_(tuning), common_(tuning.busy_stall) {}

    // Each of `links` has the sender's figure from `Detector::loss` as its length.
    void observe(const std::vector<Trouble>& links, Instant now) {
        common_.observe(links, now);
        partners_.clear();
        for (const Trouble& link : links) {
            if (link.length < 3 * tuning_.heartbeat || !common_.is_outlier(link.length)) continue;
            partners_[link.waiting].insert(link.awaited);
            partners_[link.awaited].insert(link.waiting);
        }
    }

    // Two faulty boxes would explain two lossy links.
    [[nodiscard]] bool contains(BoxId box) const {
        const auto found = partners_.find(box);
        return found != partners_.end() && found->second.size() > faulty_at_once;
    }

private:
    ClusterTuning tuning_;
    CommonTrouble common_;
    std::map<BoxId, std::set<BoxId>> partners_;
};

}  // namespace tandem
