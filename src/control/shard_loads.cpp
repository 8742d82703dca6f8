#include "control/shard_loads.hpp"

#include <fmt/format.h>

#include <boost/json/value.hpp>

namespace tandem {

ShardLoads::ShardLoads(const ClusterView& view) {
    std::map<ShardId, Total> totals;
    for (const auto& [box, load] : view.loads) {
        if (box >= view.map->boxes.size()) continue;
        for (const ShardLoad& told : load.shards) {
            Total& total = totals[told.shard];
            total.shard = told.shard;
            total.events_per_second += told.events_per_second;
            if (told.is_led || total.box.empty()) total.box = view.map->boxes[box].name;
            if (told.is_overloaded) overloaded_.insert(told.shard);
        }
    }
    for (const auto& [shard, total] : totals) {
        if (total.events_per_second > 0 || overloaded_.contains(shard)) busiest_.push_back(total);
    }
    std::ranges::stable_sort(busiest_, std::greater(), [&](const Total& total) {
        return std::pair(overloaded_.contains(total.shard), total.events_per_second);
    });
}

boost::json::array ShardLoads::busiest(std::size_t most) const {
    boost::json::array listed;
    for (const Total& total : std::span(busiest_).first(std::min(most, busiest_.size()))) {
        listed.push_back({{"shard", total.shard},
                          {"box", total.box},
                          {"events_per_second", total.events_per_second},
                          {"overloaded", overloaded_.contains(total.shard)}});
    }
    return listed;
}

std::string ShardLoads::advice() const {
    constexpr std::size_t most_named = 10;
    if (overloaded_.empty()) return {};
    std::vector<ShardId> named;
    for (const Total& total : std::span(busiest_).first(std::min(overloaded_.size(), most_named)))
        named.push_back(total.shard);
    const std::size_t more = overloaded_.size() - named.size();
    return fmt::format(
        "Overloaded shards: {}{}. Their nodes or boxes get more work than they can do, so inputs wait or are turned "
        "away, and timers "
        "are late. See `tandem top --shards` and `tandem top`, and slow the senders or add boxes.",
        fmt::join(named, ", "), more > 0 ? fmt::format(" and {} more", more) : "");
}

}  // namespace tandem
