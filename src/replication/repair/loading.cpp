#include "replication/repair/loading.hpp"

#include "base/rare.hpp"

namespace tandem {
namespace {

// A node whose handlers are slow or stuck keeps the others from their turns for no longer than this.
constexpr std::chrono::milliseconds longest_piece{100};
// Nor does one that has spent this long on a piece keep them from reading their logs.
constexpr std::chrono::seconds longest_hold{1};

// A copy keeps its entries in memory until its node has replayed them, so only a few copies read theirs at a time.
void pace_reading(LaneContext& lane, std::span<Membership* const> memberships) {
    lane.unreplayed_bytes = 0;
    for (const Membership* each : memberships) {
        const Replica& replica = each->replica;
        if (replica.awaits_half()) continue;  // Its parent may be among those that wait for a turn.
        if (!replica.is_node_busy() || replica.last_piece_at() + longest_hold > lane.now)
            lane.unreplayed_bytes += replica.unreplayed_bytes();
    }
    for (Membership* each : memberships) {
        if (!each->replica.awaits_turn_to_read()) continue;
        if (lane.unreplayed_bytes >= lane.tuning.unreplayed_bytes)
            return TANDEM_RARE("a restarted copy waits to read its log");
        each->replica.begin_reading();
        lane.unreplayed_bytes += each->replica.unreplayed_bytes();
    }
}

}  // namespace

void pace_waking(LaneContext& lane, std::span<Membership* const> memberships) {
    if (std::ranges::none_of(memberships, &Membership::awaits_turn_to_wake)) {
        lane.spares_yield_since = lane.now;
        return;
    }
    const bool is_busy = lane.is_pressed() ||
                         std::ranges::any_of(memberships, [](Membership* each) { return each->replica.is_waking(); });
    if (is_busy && lane.now - lane.spares_yield_since < lane.tuning.repair_yields_for)
        return TANDEM_RARE("a spare waits for its turn to wake");
    lane.spares_yield_since = lane.now;
    std::size_t bytes = 0;
    for (Membership* each : memberships) {
        if (bytes >= lane.tuning.waking_bytes) return;
        if (!each->awaits_turn_to_wake()) continue;
        bytes += each->replica.bytes_to_load();
        each->replica.wake();
    }
}

void pace_loading(LaneContext& lane, std::span<Membership* const> memberships) {
    lane.has_loading = std::ranges::any_of(memberships, [](Membership* each) { return each->replica.open_piece(); });
    pace_reading(lane, memberships);
    std::size_t running = 0;
    std::vector<Replica*> waiting;
    for (Membership* each : memberships) {
        Replica& replica = each->replica;
        const bool yields = lane.is_pressed() && replica.is_waking() && each->has_two_live_copies() &&
                            replica.last_piece_at() + longest_piece > lane.now;
        if (replica.awaits_piece() && !yields) waiting.push_back(&replica);
        if (replica.is_node_busy() && replica.last_piece_at() + longest_piece > lane.now) ++running;
    }
    std::ranges::stable_sort(waiting, {}, &Replica::last_piece_at);
    for (Replica* replica : waiting) {
        if (running++ >= lane.tuning.replays_at_once) return;
        replica->replay_piece();
    }
}

Urgency urgency_of_saves(const LaneContext& lane, std::span<Membership* const> memberships) {
    Urgency urgency = Urgency::routine;
    for (const Membership* each : memberships) {
        const Replica& replica = each->replica;
        const bool owes_a_save = !replica.is_unbroken() || replica.lineage().birth();
        if (owes_a_save && lane.awaits_copies_of(replica.shard())) return Urgency::awaited;
        if (owes_a_save) urgency = Urgency::repair;
    }
    return urgency;
}

}  // namespace tandem
