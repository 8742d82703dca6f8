#include "gateway/dispatch/bookmark.hpp"

namespace tandem {

std::uint64_t accepted_losses_in(const Map& map) {
    std::uint64_t forks = 0;
    for (const ShardPlan& plan : map.shards) forks += static_cast<std::uint64_t>(plan.forked);
    return forks;
}

Issuer issuer_of(const Map& map, Stamp birth) {
    return {static_cast<std::uint32_t>(map.latest_origin()), static_cast<std::uint32_t>(birth),
            static_cast<std::uint16_t>(accepted_losses_in(map) + map.since_10().start_on_copies)};
}

Standing standing_of(const Bookmark& bookmark, const ConsumerHistory& here) {
    const std::optional<Issuer>& issuer = bookmark.issuer;
    // No shard of this history can be behind a position that it has given out.
    const bool is_ahead = bookmark.position.stamp > here.reached;
    if (issuer && here.issuer && issuer->cluster == here.issuer->cluster) {
        const bool was_recovered = issuer->recoveries != here.issuer->recoveries;
        if (issuer->birth != here.issuer->birth) return {false, was_recovered};
        return {!is_ahead, is_ahead || was_recovered};
    }
    if (is_ahead) return {false, true};

    bool is_of_parent = bookmark.restores + 1 == here.restores;  // The cluster that was backed up.
    const bool is_past_cut = bookmark.position.stamp > here.restored_from;
    if (!issuer || !here.issuer) return {true, bookmark.restores != here.restores && (!is_of_parent || is_past_cut)};
    is_of_parent = is_of_parent && issuer->birth == static_cast<std::uint32_t>(here.restored_birth);
    const std::optional<std::uint16_t> recoveries = here.restored_recoveries;
    if (is_of_parent) return {true, is_past_cut || (recoveries && recoveries != issuer->recoveries)};
    // Every restored cluster descends from the first, but any other may be a branch beside this one's line.
    return {bookmark.restores == 0 && here.restores > 0, true};
}

}  // namespace tandem
