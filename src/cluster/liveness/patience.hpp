// How long a trouble must last before a failover is its best cure. A failover helps when one box has stopped. When
// boxes are merely overworked it adds to the work, so patience grows with each sign of that:
//  - Others are slow too. Only two boxes are taken to be faulty, so the third worst shows what a sound one suffers.
//  - The box's lane is running.
//  - The box was copying shards when the trouble began, or many boxes have more work than their nodes can do.
//    This is no excuse for a disk that stays slow, or has lately failed.
//  - Two other boxes have been taken down, and their repair is not over. Or the cluster is still being born.
// No patience is endless, so whatever has stopped for good is removed in the end.
#pragma once

#include <map>
#include <set>

#include "cluster/liveness/common_trouble.hpp"
#include "cluster/liveness/copy_spells.hpp"
#include "cluster/liveness/troubles.hpp"
#include "cluster/tuning.hpp"

namespace tandem {

class Patience {
public:
    Patience(const ClusterTuning& tuning, const CopySpells& copying) : tuning_(tuning), copying_(copying) {}

    void on_new_map(const Map* before, const Map& map, Instant now);
    // All the troubles among boxes that are known to be alive.
    void observe(std::vector<Trouble> troubles, Instant now);
    void on_overload(Instant now) { overloaded_at_ = now; }
    // Most boxes are stuck, so they share a cause, and time until now does not count towards the longest patience.
    void on_most_stuck(Instant now) { most_stuck_at_ = now; }

    // `usual` is the limit with no sign of overwork. `worked` is when a late lane at either end was last seen running.
    [[nodiscard]] bool has_run_out(const Trouble& trouble, Duration usual, Instant worked, Instant now) const;
    // Not while the repair of two others is under way, or the cluster is being born.
    [[nodiscard]] bool allows_a_fall(const Trouble& trouble) const;
    [[nodiscard]] bool is_outlier(Duration stall) const { return common_.is_outlier(stall); }
    // For how long a box's observers must go on calling it silent. Zero unless sound boxes are slow.
    [[nodiscard]] Duration with_silence() const;
    // The third worst trouble of late.
    [[nodiscard]] Duration common_stall() const { return common_.length(); }

private:
    ClusterTuning tuning_;
    const CopySpells& copying_;
    CommonTrouble common_{tuning_.busy_stall};
    std::set<BoxId> fallen_;  // Since every shard last had three complete copies.
    std::map<BoxId, Instant> disk_failed_at_;
    Instant overloaded_at_ = long_ago;
    bool is_unborn_ = false;
    Instant last_fall_ = long_ago;
    Instant most_stuck_at_ = long_ago;
};

}  // namespace tandem
