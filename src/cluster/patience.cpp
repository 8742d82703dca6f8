#include "cluster/patience.hpp"

#include "base/box_ids.hpp"
#include "base/rare.hpp"

namespace tandem {
namespace {

constexpr int outlier_factor = 3;

}  // namespace

void Patience::on_new_map(const Map* before, const Map& map, Instant now) {
    for (const BoxId box : box_ids(before == nullptr ? 0 : std::min(before->boxes.size(), map.boxes.size()))) {
        if (!before->boxes[box].serves() || map.boxes[box].state != BoxState::down) continue;
        fallen_.insert(box);
        last_fall_ = now;
        if (map.boxes[box].fault == BoxFault::stuck_disk) disks_.on_failed(box, now);
    }
    is_unborn_ = std::ranges::count(map.shards, Phase::unborn, &ShardPlan::phase) > 0;
    const auto is_whole = [](const ShardPlan& plan) { return plan.complete_count() >= copies_per_shard; };
    if (!fallen_.empty() && std::ranges::all_of(map.shards, is_whole)) fallen_.clear();
}

void Patience::observe(std::vector<Trouble> troubles, Instant now) {
    disks_.observe(troubles, now);
    const Duration length = longest_unexplained(std::move(troubles), faulty_at_once);
    if (length >= tuning_.stall) TANDEM_RARE("jury: many boxes are slow at once");
    while (!common_.empty() && common_.back().length <= length) common_.pop_back();
    common_.push_back({now, length});
    while (now - common_.front().taken > tuning_.busy_stall) common_.pop_front();
}

bool Patience::has_run_out(const Trouble& trouble, Duration usual, Instant worked, Instant now) const {
    // Links that stall everywhere cost a box or two in each such period, and not one after another.
    const Instant counted_from = trouble.is_own() ? most_stuck_at_ : std::max(most_stuck_at_, last_fall_);
    if (std::min(trouble.length, now - counted_from) >= tuning_.longest_stall) return true;

    const auto others_fallen = std::ranges::count_if(fallen_, [&](BoxId box) { return !trouble.involves(box); });
    if (std::cmp_greater_equal(others_fallen, faulty_at_once) || is_unborn_) return false;
    if (trouble.length < outlier_factor * common_stall()) return false;

    if (disks_.condemns(trouble, now)) return true;

    const Instant began = now - trouble.length;
    // It counts from a lane's last report, which may be from a little before the copying that holds the lane up.
    const Instant noticed = began + tuning_.stall / 4;
    const bool copied = copying_.covers(trouble.waiting, noticed) || copying_.covers(trouble.awaited, noticed);
    const Duration stopped_for = now - std::max(began, worked);
    if (copied || overloaded_at_ > began - tuning_.busy_stall) return stopped_for >= tuning_.busy_stall;
    return stopped_for >= usual || trouble.length >= tuning_.busy_stall;
}

bool Patience::is_slow_sync(Duration length) const {
    return length >= std::max(tuning_.slow_sync(), outlier_factor * common_stall());
}

Duration Patience::with_silence() const {
    return std::clamp(common_stall() - tuning_.stall / 2, Duration{}, tuning_.busy_stall);
}

}  // namespace tandem
