#include "replication/repair/recovery.hpp"

#include <algorithm>

namespace tandem {
namespace {

// Either shard's copies may wait for the other, and be taking all the turns meanwhile.
bool is_in_a_birth(const LaneContext& lane, ShardId shard) {
    return lane.map->is_being_born(shard) || lane.map->is_being_born(lane.routes.layout().edition_of(shard));
}

}  // namespace

std::optional<Recovery::Result> Recovery::advance(std::span<const Vote> votes) {
    if (asked_ == 0 && lane_.downloads >= lane_.tuning.copies_at_once && !is_in_a_birth(lane_, shard_))
        return std::nullopt;
    for (; asked_ < votes.size(); ++asked_) downloads_.emplace_back(lane_, shard_, votes[asked_].box, std::nullopt);
    for (Download& download : downloads_) download.retry_if_overdue();
    if (!downloads_.empty() || std::exchange(spliced_, asked_) == asked_) return std::nullopt;
    return Result{longest_chain(disks_), std::max(furthest_position(disks_), furthest_reach_)};
}

void Recovery::on(BoxId from, const peer::Chunk& chunk) {
    const auto download = std::ranges::find(downloads_, from, &Download::source);
    if (download == downloads_.end()) return;
    const auto whole = download->on(from, chunk);
    if (!whole) return;
    auto [position, snapshot, entries] = wire::decode<SentHoldings>(whole->state->view()).value_or(SentHoldings{});
    disks_.push_back({position, snapshot, std::move(entries), false, whole->state});
    furthest_reach_ = std::max(furthest_reach_, whole->position);
    downloads_.erase(download);
}

}  // namespace tandem
