// Where each shard's primary is, as far as this lane has heard: from the primary itself, or later from the map.
// A wrong route costs time only, since a box that does not lead takes nothing.
#pragma once

#include <limits>
#include <vector>

#include "cluster/map/map.hpp"

namespace tandem {

class Routes {
public:
    static constexpr Endpoint nowhere{std::numeric_limits<BoxId>::max(), 0};

    void follow(const Map& map) {
        lanes_.resize(map.shards.size());
        if (layout_.size() != map.shard_count()) layout_ = map.layout();
        terms_.resize(map.shards.size());
        primaries_.resize(map.shards.size(), nowhere);
        for (ShardId shard = 0; shard < size(); ++shard) {
            lanes_[shard] = map.lane_of(shard);
            if (map.shards[shard].primary()) learn(shard, map.shards[shard].led, false);
        }
    }

    void learn(ShardId shard, Term term, bool is_new) {
        if (term < terms_[shard]) return;
        terms_[shard] = term;
        const Endpoint primary{box_of(term), lanes_[shard]};
        if (std::exchange(primaries_[shard], primary) != primary || is_new) changed_.push_back(shard);
    }

    [[nodiscard]] const Layout& layout() const { return layout_; }
    [[nodiscard]] std::size_t size() const { return primaries_.size(); }
    // A log, a peer or a gateway may know of a shard that this lane's map lacks.
    [[nodiscard]] Endpoint operator[](ShardId shard) const { return shard < size() ? primaries_[shard] : nowhere; }
    // The shards to which all that is unanswered must be sent again.
    std::vector<ShardId> take_changed() { return std::exchange(changed_, {}); }
    [[nodiscard]] bool has_changed() const { return !changed_.empty(); }

private:
    std::vector<LaneId> lanes_;
    Layout layout_;
    std::vector<Endpoint> primaries_;  // Apart from the terms, to stay in the cache.
    std::vector<Term> terms_;
    std::vector<ShardId> changed_;
};

}  // namespace tandem
