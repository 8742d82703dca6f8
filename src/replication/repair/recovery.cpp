#include "replication/repair/recovery.hpp"

#include <fmt/core.h>

#include "base/rare.hpp"
#include "replication/repair/chain.hpp"

namespace tandem {

Recovery::Recovery(LaneContext& lane, Replica& replica, const ShardPlan& plan)
    : lane_(lane), replica_(replica), forced_(plan.forced) {
    for (const BoxId keeper : plan.keepers) downloads_.emplace_back(lane, replica.shard(), plan.epoch, keeper);
    if (!plan.is_keeper(lane.self.box)) downloads_.emplace_back(lane, replica.shard(), plan.epoch, lane.self.box);
}

void Recovery::retry_overdue() {
    for (Download& download : downloads_) download.retry_if_overdue();
}

void Recovery::on(BoxId from, const peer::Chunk& chunk) {
    const auto download = std::ranges::find(downloads_, from, &Download::source);
    if (download == downloads_.end()) return;
    const auto whole = download->on(from, chunk);
    auto holdings = whole ? wire::decode<Holdings>(whole->state->view()) : std::nullopt;
    if (!holdings) return;
    disks_.insert(from == lane_.self.box ? disks_.begin() : disks_.end(), std::move(*holdings));
    downloads_.erase(download);
    if (!downloads_.empty()) return;
    rebuild();
    disks_.clear();
}

void Recovery::rebuild() {
    const Chain chain = longest_chain(disks_);
    // A shard that was born has at least one entry, so a disk with none was emptied.
    const auto knows_the_end = [](const Holdings& disk) {
        return !disk.may_lack_entries && furthest_position({&disk, 1}) != Position{};
    };
    const bool whole = chain.end == furthest_position(disks_) && std::ranges::any_of(disks_, knows_the_end);
    if (!whole && !forced_) {
        TANDEM_RARE("recovery found a hole");
        found_a_hole_ = lane_.new_petition = true;
        return lane_.alert(
            fmt::format("shard {} is stopped: the disks that held it lack part of its log", replica_.shard()));
    }
    TANDEM_RARE("shard recovered from disks");
    std::vector<LogIndex> held(2, chain.start.index);
    for (const Holdings& other : std::span(disks_).subspan(1)) held.push_back(held_by(other, chain));
    std::ranges::sort(held, std::greater<>{});
    held_by_three_ = held[1];
    replica_.start_log_after(chain.start);
    replica_.excuse_through(chain.end.index);
    replica_.install({chain.start, lane_.ports.shelf().shelve(chain.snapshot)});
    for (const ByteView bytes : chain.entries) replica_.append(wire::Reader(bytes).get<Entry>(), bytes);
}

}  // namespace tandem
