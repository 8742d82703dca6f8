// A copy's part in a split: as the parent, which sets a half aside, and as the child, which cannot run without it.
#include "base/rare.hpp"
#include "replication/log/replica.hpp"

namespace tandem {

std::optional<Position> Replica::replayable_split(ShardId child) const {
    const auto& division = lineage_.division();
    // The earlier snapshot may be gone as soon as the disk is given a later one.
    if (!has_state() || !division || division->child != child || last_saved().index >= division->at.index)
        return std::nullopt;
    return division->at;
}

bool Replica::has_files_of_parent() const {
    const Replica* const parent = lane_.find_replica(lane_.map->parent_of(shard_));
    if (parent == nullptr || !parent->is_unbroken() || !lineage_.birth()) return false;
    const Position split = lineage_.birth()->split;
    return parent->replayable_split(shard_) == split && parent->log_.durable() >= split.index;
}

std::optional<ShardId> Replica::half_set_aside() const {
    const bool is_there = state_ == State::live && half_.generation >= load_generation_ && !is_half_spent_;
    return is_there ? std::optional(half_.child) : std::nullopt;
}

// A half is as a snapshot is. It may be of a tail that will be cut, or have other records than the log will.
bool Replica::has_settled_half() const {
    // The node keeps only its latest half, and may have run the next split by the time that it is asked for this one.
    const auto& latest = lineage_.division();
    if (latest && latest->child != half_.child) return false;
    return half_set_aside() && half_.at.index <= settled_through();
}

void Replica::on(const from_node::Divided& divided) {
    half_ = divided;
    is_half_spent_ = false;
    lane_.has_births = true;
}

void Replica::bequeath(Replica* child) {
    lane_.order(node_, to_node::Bequeath{shard_, half_.child, child != nullptr});
    is_half_spent_ = true;
    if (child == nullptr) return;
    child->given_half_ = {child->load_generation_, half_.at};
    child->catch_up_at_once();
}

std::optional<Position> Replica::given_half() const {
    return given_half_.generation == load_generation_ ? std::optional(given_half_.split) : std::nullopt;
}

bool Replica::awaits_half() const {
    const auto& birth = lineage_.birth();
    return birth && state_ == State::live && loaded_at_ < birth->at && !given_half();
}

void Replica::move_to(NodeId node) {
    lane_.order(std::exchange(node_, node), to_node::Drop{shard_});
    if (state_ == State::live || state_ == State::faulted || mend_) reload(work::LoadCause::split);
    lane_.has_election = true;
}

// The operator has accepted the loss, so the shard goes on from nothing.
void Replica::adopt_without_lost_half(const Chain& chain) {
    adopt(chain);
    const Map& map = *lane_.map;
    if (!lineage_.birth() || epoch_of(log_.term_at(lineage_.birth()->at)) >= lane_.plan_of(shard_).forked) return;
    const Replica* const parent = lane_.find_replica(map.parent_of(shard_));
    const bool has_parent = parent != nullptr && parent->has_state();
    if (has_parent && parent->replayable_split(shard_)) return;
    const bool is_past_split = has_parent && parent->log_.committed() >= lineage_.birth()->split.index;
    if (map.is_being_born(shard_) && !is_past_split) return;  // Another box's copy of the parent can make the half.
    TANDEM_RARE("a child's log is of no use, since its half is lost");
    adopt({.start = chain.end, .end = chain.end});
}

}  // namespace tandem
