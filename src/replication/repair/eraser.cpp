#include "replication/repair/eraser.hpp"

#include "base/rare.hpp"

namespace tandem {

void Eraser::on_map() {
    for (const Erasure& erasure : lane_.map->erasures) {
        if (Replica* const replica = find_(erasure.shard)) replica->follow(erasure);
    }
}

void Eraser::begin_round() {
    // An erasure replaces its shard's earlier one in the map, so a lower number than its own need not be done.
    done_ = std::max(done_, lane_.store.purged());
    round_.clear();
    round_number_ = lane_.map->version;
    purged_before_round_ = lane_.store.purged();
    for (const Erasure& erasure : lane_.map->erasures) {
        if (lane_.map->lane_of(erasure.shard) != lane_.self.lane) continue;
        if (erasure.number <= lane_.store.purged()) continue;
        round_.push_back(erasure);
        done_ = std::min(done_, erasure.number - 1);
    }
    if (round_.empty()) done_ = round_number_;
}

void Eraser::sweep() {
    if (lane_.store.is_purging()) return;
    if (round_.empty() || is_taken_back()) begin_round();
    bool is_ready = !round_.empty();
    for (const Erasure& erasure : round_) {
        if (Replica* const replica = find_(erasure.shard)) is_ready &= replica->leave_behind(erasure.through);
    }
    if (!is_ready) return;
    TANDEM_RARE("a lane purges its files");
    for (const Erasure& erasure : round_) uploads_.drop(erasure);
    lane_.store.purge(std::exchange(round_, {}), round_number_);
}

}  // namespace tandem
