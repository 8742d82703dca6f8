#include "cluster/map/branching.hpp"

#include "base/hash.hpp"
#include "base/protocol_11.hpp"

namespace tandem {
namespace {

// It follows from the parent and `seed`, so that all who plan a change of one map draw alike.
BranchId id_of_child(const Map& map, std::uint64_t seed) {
    return BranchId{hash64(wire::encode(present_branch(map).id), seed)};
}

void add_branch(Map& map, Branch branch) {
    if (map.protocol < since::branches) return;
    std::vector<Branch>& branches = map.since_11().branches;
    if (branches.size() >= Branch::most_in_map) branches.erase(branches.begin());
    branches.push_back(branch);
}

Branch branch_of_protocol_10(const Map& map) {
    std::uint64_t id = map.latest_origin() ^ map.since_10().founding_id;
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
        if (const Epoch since = map.numbers_again_from(shard); since != Epoch{})
            id = hash64(wire::encode(since), id + shard);
    }
    return {BranchId{id}, static_cast<std::uint8_t>(accepted_losses_in(map) % Branch::runs)};
}

}  // namespace

void branch_at_cold_start(Map& map, std::uint64_t random) {
    const BranchId id = id_of_child(map, random);
    const std::uint64_t step = 1 + static_cast<std::uint64_t>(id) % (Branch::runs - 1);
    add_branch(map, {id, static_cast<std::uint8_t>((present_branch(map).run + step) % Branch::runs)});
}

// One recovery can set hundreds of shards back in one map. One branch does for them all, since no shard sees it before.
void branch_at_loss(Map& map) {
    if (map.protocol < since::branches || std::exchange(map.since_11().lost_in, map.version) == map.version) return;
    add_branch(map, {id_of_child(map, map.version), present_branch(map).run, /*follows_loss=*/true});
}

void begin_first_branch(Map& map) {
    if (map.since_11().branches.empty()) add_branch(map, branch_of_protocol_10(map));
}

Branch present_branch(const Map& map) {
    const std::vector<Branch>& branches = map.since_11().branches;
    return branches.empty() ? branch_of_protocol_10(map) : branches.back();
}

std::uint64_t accepted_losses_in(const Map& map) {
    std::uint64_t forks = 0;
    for (const ShardPlan& plan : map.shards) forks += static_cast<std::uint64_t>(plan.forked);
    return forks;
}

}  // namespace tandem
