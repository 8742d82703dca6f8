// Which boxes lose packets. TCP counts that, whereas a stall looks the same from a lossy box as from a busy one.
#pragma once

#include <map>
#include <set>

#include "cluster/liveness/common_trouble.hpp"

namespace tandem {

class LossyBoxes {
public:
    explicit LossyBoxes(const ClusterTuning& tuning) : tuning_(tuning), common_(tuning.busy_stall) {}

    // Each of `links` has the sender's figure from `Detector::loss` as its length.
    void observe(const std::vector<Trouble>& links, Instant now) {
        common_.observe(links, now);
        std::map<BoxId, std::set<BoxId>> partners;
        for (const Trouble& link : links) {
            if (!common_.is_outlier(link.length)) continue;
            for (const auto& [box, other] :
                 {std::pair(link.waiting, link.awaited), std::pair(link.awaited, link.waiting)}) {
                // Losses come at random, so it takes less to stay lossy than to become so.
                if (link.length >= (contains(box) ? 1 : 3) * tuning_.heartbeat) partners[box].insert(other);
            }
        }
        partners_ = std::move(partners);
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
