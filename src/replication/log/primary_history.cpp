// What a primary logs of its cluster's history (protocol/branches.hpp).
#include "base/protocol_11.hpp"
#include "replication/log/primary.hpp"

namespace tandem {
namespace {

// After a recovery, the records of about this much time may be repeated though they had been committed.
constexpr Duration commit_note_interval = std::chrono::milliseconds(200);

std::optional<WallTime> time_of_first_uncommitted(const Log& log) {
    if (log.committed() == log.last()) return std::nullopt;
    return wire::Reader(log.entry(log.committed() + 1)).get<Entry>().time;
}

}  // namespace

// In the term's first entry, so that no event runs under the old history's ids.
void Primary::log_start_of_history() {
    const Map& map = *lane_.map;
    const Epoch last = epoch_of(replica_.log().last_position().term);
    const bool gives_numbers_again = last < map.numbers_again_from(replica_.shard());
    if (protocol_ < since::branches) {
        if (gives_numbers_again) log(event::Forked{});
        if (const std::uint64_t former = map.since_10().former_origin; former != 0)
            log(event::Parted{former, time_of_first_uncommitted(replica_.log())});
        return;
    }
    follow_branches();
    if (last < lane_.plan_of(replica_.shard()).forked) {
        log_committed_time();
        log(event::Forked{});
    } else if (gives_numbers_again) {
        log(event::IdsAbove{});
    }
}

void Primary::follow_branches() {
    const MapOfProtocol11& map = lane_.map->since_11();
    if (!map.branches.empty() && std::exchange(branch_, map.branches.back().id) != map.branches.back().id)
        log(event::Branches{map.branches}, 0);
    if (std::exchange(ids_above_, map.ids_above) != map.ids_above) log(event::IdsAbove{map.ids_above}, 0);
}

// A copy that has restarted knows of few commits, unless its log says.
void Primary::log_committed_time() {
    if (protocol_ < since::branches) return;
    next_commit_note_ = lane_.now + commit_note_interval;
    log(event::CommittedBefore{time_of_first_uncommitted(replica_.log()).value_or(replica_.time())}, 0);
}

}  // namespace tandem
