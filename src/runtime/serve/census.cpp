#include "runtime/serve/census.hpp"

#include <algorithm>

namespace tandem::runtime {

std::uint16_t tally_of(ShardState& shard, std::string_view type) {
    auto found = std::ranges::find(shard.tallies, type, &Tally::type);
    if (found == shard.tallies.end()) found = shard.tallies.insert(found, Tally{.type = std::string(type)});
    return static_cast<std::uint16_t>(found - shard.tallies.begin());
}

std::vector<Tally> take_census(ShardState& shard) {
    std::vector<Tally> tallies(shard.tallies.begin(), shard.tallies.end());
    for (const std::string& name : shard.parked) {
        if (shard.puts_events_off() && shard.processes.awaits_deploy(name)) continue;
        const std::string type = name.substr(0, name.find('/'));
        auto found = std::ranges::find(tallies, type, &Tally::type);
        if (found == tallies.end()) found = tallies.insert(found, Tally{.type = type});
        ++found->parked;
    }
    return tallies;
}

}  // namespace tandem::runtime
