// Has the boxes purge their files again when a late request has put something of an erased process back into a log.
// Any sender can cause that, and a purge is costly, so the pause between two doubles while they keep coming.
// A shard tells of its latest such entry for ever, so nothing here need outlast a failure.
// Only shards before `since::guarded_erasures` ask. There no announcement keeps a repeat that races its erasure out of
// the log, so this goes when that protocol does.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "cluster/map/map.hpp"

namespace tandem {

class LatePurges {
public:
    using Ask = std::function<void(const std::vector<Erasure>&)>;

    void set_ask(Ask ask) { ask_ = std::move(ask); }
    void set_map(MapPtr map);
    void add(ShardId shard, Position through);
    void tick(Instant now);
    [[nodiscard]] bool has_any() const { return !owed_.empty(); }

private:
    [[nodiscard]] bool is_ordered(ShardId shard, Position through) const;

    MapPtr map_;
    Ask ask_ = [](const std::vector<Erasure>& /*unheeded*/) {};
    std::map<ShardId, Position> owed_;
    Instant asked_at_;
    Duration pause_{};
};

}  // namespace tandem
