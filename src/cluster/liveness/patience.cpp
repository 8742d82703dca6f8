#include "cluster/liveness/patience.hpp"

#include "base/box_ids.hpp"
#include "base/rare.hpp"

namespace tandem {
void Patience::on_new_map(const Map* before, const Map& map, Instant now) {
    for (const BoxId box : box_ids(before == nullptr ? 0 : std::min(before->boxes.size(), map.boxes.size()))) {
        if (!before->boxes[box].serves() || map.boxes[box].state != BoxState::down) continue;
        fallen_.insert(box);
        last_fall_ = now;
        if (map.boxes[box].fault == BoxFault::stuck_disk) disk_failed_at_[box] = now;
    }
    is_unborn_ = std::ranges::count(map.shards, Phase::unborn, &ShardPlan::phase) > 0;
    const auto is_whole = [](const ShardPlan& plan) { return plan.complete_count() >= copies_per_shard; };
    if (!fallen_.empty() && std::ranges::all_of(map.shards, is_whole)) fallen_.clear();
}

void Patience::observe(std::vector<Trouble> troubles, Instant now) {
    common_.observe(std::move(troubles), now);
    if (common_stall() >= tuning_.stall) TANDEM_RARE("jury: many boxes are slow at once");
}

bool Patience::allows_a_fall(const Trouble& trouble) const {
    const auto others_fallen = std::ranges::count_if(fallen_, [&](BoxId box) { return !trouble.involves(box); });
    return std::cmp_less(others_fallen, faulty_at_once) && !is_unborn_;
}

bool Patience::has_run_out(const Trouble& trouble, Duration usual, Instant worked, Instant now) const {
    // Links that stall everywhere cost a box or two in each such period, and not one after another.
    const Instant counted_from = trouble.is_own() ? most_stuck_at_ : std::max(most_stuck_at_, last_fall_);
    if (std::min(trouble.length, now - counted_from) >= tuning_.longest_stall) return true;

    if (!allows_a_fall(trouble) || !common_.is_outlier(trouble.length)) return false;
    if (trouble.is_lasting) return true;
    // A disk may pass its trial and yet fail under load, and copying its shards back would then excuse it.
    const auto failed = disk_failed_at_.find(trouble.awaited);
    if (trouble.fault == BoxFault::stuck_disk && failed != disk_failed_at_.end() &&
        now - failed->second < tuning_.forgiveness) {
        return trouble.length >= usual;
    }

    const Instant began = now - trouble.length;
    // It counts from a lane's last report, which may be from a little before the copying that holds the lane up.
    const Instant noticed = began + tuning_.stall / 4;
    // A copy is synced before it is complete, so it leaves work for the lane and nodes, but none for the disk.
    const bool disk_was_free = trouble.fault == BoxFault::stuck_disk && copying_.had_ended(trouble.awaited, noticed);
    const bool copied =
        !disk_was_free && (copying_.covers(trouble.waiting, noticed) || copying_.covers(trouble.awaited, noticed));
    const Duration stopped_for = now - std::max(began, worked);
    if (copied || overloaded_at_ > began - tuning_.busy_stall) return stopped_for >= tuning_.busy_stall;
    return stopped_for >= usual || trouble.length >= tuning_.busy_stall;
}

Duration Patience::with_silence() const {
    return std::clamp(common_stall() - tuning_.stall / 2, Duration{}, tuning_.busy_stall);
}

}  // namespace tandem
