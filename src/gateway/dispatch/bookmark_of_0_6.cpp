// The ids of 0.6 name no branch, and these frozen rules judge them. They stay for as long as readers may store one.
#include "cluster/map/branching.hpp"
#include "gateway/dispatch/bookmark.hpp"

namespace tandem {
namespace {

// A reader that has been through a recovery which this history lacks has passed the stamps of the records that were
// lost there. An id from between two starts from copied folders counts as such a reader's.
bool has_had_recoveries(const ConsumerHistory& here, std::uint16_t own, std::uint16_t theirs) {
    return theirs <= here.accepted_losses || static_cast<std::uint16_t>(own - theirs) <= here.accepted_losses;
}

}  // namespace

Issuer issuer_of(const Map& map, Stamp birth) {
    return {static_cast<std::uint32_t>(map.latest_origin()), static_cast<std::uint32_t>(birth),
            static_cast<std::uint16_t>(accepted_losses_in(map) + map.since_10().start_on_copies)};
}

Standing standing_by_rules_of_0_6(const Bookmark& bookmark, const ConsumerHistory& here) {
    // An id of 0.5 does not say which cluster gave it out.
    if (!bookmark.issuer || !here.issuer) return {false, true};
    const Issuer& issuer = *bookmark.issuer;
    const Issuer& own = *here.issuer;
    // No shard of this history can be behind a position that it has given out.
    const bool is_ahead = bookmark.position.stamp > here.reached;
    const bool is_in_line = !is_ahead && has_had_recoveries(here, own.recoveries, issuer.recoveries);
    if (issuer.cluster == own.cluster) {
        const bool was_recovered = issuer.recoveries != own.recoveries;
        if (issuer.birth != own.birth) return {false, was_recovered};
        return {is_in_line, is_ahead || was_recovered};
    }
    if (const SharedPast& shared = here.shared_past;
        issuer.cluster == static_cast<std::uint32_t>(shared.former_origin)) {
        const bool is_shared = bookmark.position.stamp % stamps_per_restore <= shared.through;
        return {is_in_line && is_shared && issuer.birth == own.birth, true};
    }
    const bool is_of_backed_up_cluster =
        bookmark.restores + 1 == here.restores && issuer.birth == static_cast<std::uint32_t>(here.restored_birth);
    // Nothing shows that its reader ever read this consumer's backlog.
    if (is_ahead || !is_of_backed_up_cluster) return {false, true};
    const bool is_past_cut = bookmark.position.stamp > here.restored_from;
    const bool has_backups_recoveries = issuer.recoveries == here.restored_recoveries.value_or(0);
    return {has_backups_recoveries || issuer.recoveries == 0, is_past_cut || !has_backups_recoveries};
}

}  // namespace tandem
