#include "runtime/snapshot/recent_changes.hpp"

namespace tandem::runtime {
namespace {

constexpr std::chrono::milliseconds step_length{50};
constexpr std::size_t most_steps = 64;
constexpr std::size_t places_always_kept = 1024;

}  // namespace

RecentChanges::RecentChanges(ShardState& shard) : shard_(shard) {
    shard_.processes.list_changes_in(&places_);
    begin_step();
}

void RecentChanges::begin_step() {
    step_ends_ = shard_.now + step_length;
    shard_.processes.begin_round();
    steps_.push_back({shard_.position.index, places_forgotten_ + places_.size(), shard_.keys.end_number()});
    // With more places than the shard has, the history's long stretches do about as well.
    while (steps_.size() > most_steps || places_.size() > places_always_kept + shard_.processes.size()) {
        steps_.pop_front();
        const std::uint64_t first = steps_.front().places_before;
        places_.erase(places_.begin(), places_.begin() + static_cast<std::ptrdiff_t>(first - places_forgotten_));
        places_forgotten_ = first;
    }
}

std::optional<Changes> RecentChanges::since(LogIndex index) const {
    auto step = std::ranges::upper_bound(steps_, index, {}, &Step::after);
    if (step == steps_.begin() || index > shard_.position.index) return std::nullopt;
    --step;
    Changes changes{.first_key = std::ranges::min_element(step, steps_.end(), {}, &Step::first_key)->first_key};
    for (std::size_t next = step->places_before - places_forgotten_; next < places_.size(); ++next)
        changes.processes.insert(places_[next]);
    return changes;
}

}  // namespace tandem::runtime
