#include "replication/repair/clean_copy.hpp"

namespace tandem {

bool CleanCopy::is_needed() const {
    const Erasure& erasure = replica_.saved().erasure();
    if (lane_.map->boxes[lane_.self.box].serves() || erasure.number <= lane_.store.purged()) return false;
    if (!replica_.reach() || lane_.plan_of(replica_.shard()).find(lane_.self.box) != nullptr) return false;
    const Log& log = replica_.log();
    if (!replica_.has_state() || log.position_at(log.committed()) < erasure.through) return true;
    return !replica_.executes() && replica_.saved().base() < erasure.through;  // No primary sends it a checkpoint.
}

void CleanCopy::sweep() {
    if (!is_needed() || (download_ && download_->is_abandoned())) return download_.reset();
    if (download_) return download_->retry_if_overdue();
    if (lane_.downloads != 0 || lane_.now < next_try_) return;
    std::vector<BoxId> sources;
    for (const Member& member : lane_.plan_of(replica_.shard()).members()) {
        if (member.complete && lane_.map->executes(replica_.shard(), member.box)) sources.push_back(member.box);
    }
    if (sources.empty()) return;
    next_try_ = lane_.now + std::chrono::seconds(1);
    // After a fork the log may be shorter than the erasure's position, so any snapshot is asked for, and then judged.
    download_.emplace(lane_, replica_.shard(), sources[++sources_tried_ % sources.size()], peer::SnapshotFrom{});
}

std::optional<ShardSnapshot> CleanCopy::on(BoxId from, const peer::Chunk& chunk) {
    std::optional<ShardSnapshot> snapshot = download_ && is_needed() ? download_->on(from, chunk) : std::nullopt;
    if (!snapshot) return std::nullopt;
    download_.reset();
    const Position needed = std::max(replica_.saved().erasure().through, replica_.reach().value_or(Position{}));
    return snapshot->position >= needed ? snapshot : std::nullopt;
}

}  // namespace tandem
