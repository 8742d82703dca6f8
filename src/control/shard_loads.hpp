// What the boxes say of their shards' load, put together for the status. Two boxes tell of a shard that has just been
// handed over.
#pragma once

#include <boost/json/array.hpp>

#include "control/status.hpp"

namespace tandem {

class ShardLoads {
public:
    explicit ShardLoads(const ClusterView& view);

    [[nodiscard]] const std::set<ShardId>& overloaded() const { return overloaded_; }
    // The overloaded ones come first. Idle ones are left out.
    [[nodiscard]] boost::json::array busiest(std::size_t most) const;
    // Empty unless some are overloaded.
    [[nodiscard]] std::string advice() const;

private:
    struct Total {
        ShardId shard = 0;
        std::string box;
        std::uint64_t events_per_second = 0;
    };

    std::vector<Total> busiest_;
    std::set<ShardId> overloaded_;
};

}  // namespace tandem
