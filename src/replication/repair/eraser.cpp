#include "replication/repair/eraser.hpp"

#include "base/rare.hpp"

namespace tandem {

void Eraser::note_relapses() {
    ErasureNumber& done = lane_.figures.erased_through;
    for (const Erasure& erasure : lane_.map->erasures) {
        const Replica* const replica = find_(erasure.shard);
        if (replica == nullptr || !replica->has_stored_anything_through(erasure.through)) continue;
        relapsed_.insert(erasure.shard);
        done = std::min(done, erasure.number - 1);
    }
}

void Eraser::begin_round() {
    ErasureNumber& done = lane_.figures.erased_through;
    // An erasure replaces its shard's earlier one in the map, so a lower number than its own need not be done.
    done = std::max(done, lane_.store.purged());
    round_number_ = lane_.map->version;
    for (const Erasure& erasure : lane_.map->erasures) {
        if (lane_.map->lane_of(erasure.shard) != lane_.self.lane) continue;
        if (erasure.number <= lane_.store.purged() && !relapsed_.contains(erasure.shard)) continue;
        round_.push_back(erasure);
        done = std::min(done, erasure.number - 1);
    }
    if (round_.empty()) done = round_number_;
}

void Eraser::sweep() {
    note_relapses();
    if (lane_.store.is_purging()) return;
    if (round_.empty()) begin_round();
    bool is_ready = !round_.empty();
    for (const Erasure& erasure : round_) {
        if (Replica* const replica = find_(erasure.shard)) is_ready &= replica->leave_behind(erasure.through);
    }
    if (!is_ready) return;
    TANDEM_RARE("a lane purges its files");
    for (const Erasure& erasure : round_) {
        uploads_.drop(erasure);
        relapsed_.erase(erasure.shard);
        if (Replica* const replica = find_(erasure.shard)) replica->on_purge();
    }
    lane_.store.purge(std::exchange(round_, {}), round_number_);
}

}  // namespace tandem
