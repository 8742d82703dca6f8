// Has the boxes purge their files again when a late request has put something of an erased process back into a log.
// Any sender can cause that, and a purge is costly, so the pause between two doubles while they keep coming.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "protocol/erasure.hpp"

namespace tandem {

class LatePurges {
public:
    using Ask = std::function<void(const std::vector<Erasure>&)>;

    // If it fails, it should add those erasures again.
    void set_ask(Ask ask) { ask_ = std::move(ask); }
    void add(ShardId shard, Position through);
    void tick(Instant now);
    [[nodiscard]] bool has_any() const { return !owed_.empty(); }

private:
    Ask ask_ = [](const std::vector<Erasure>& /*unheeded*/) {};
    std::map<ShardId, Position> owed_;
    Instant asked_at_;
    Duration pause_{};
};

}  // namespace tandem
