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
    std::size_t awaited_bytes = 0;  // Those that clients may wait for never wait behind the others.
    for (const Membership* each : memberships) {
        const Replica& replica = each->replica;
        if (replica.awaits_half()) continue;  // Its parent may be among those that wait for a turn.
        if (replica.is_node_busy() && replica.last_piece_at() + longest_hold <= lane.now) continue;
        lane.unreplayed_bytes += replica.unreplayed_bytes();
        if (!each->wakes_at_leisure()) awaited_bytes += replica.unreplayed_bytes();
    }
    for (const bool at_leisure : {false, true}) {
        for (Membership* each : memberships) {
            if (!each->replica.awaits_turn_to_read() || each->wakes_at_leisure() != at_leisure) continue;
            if ((at_leisure ? lane.unreplayed_bytes : awaited_bytes) >= lane.tuning.unreplayed_bytes)
                return TANDEM_RARE("a restarted copy waits to read its log");
            each->replica.begin_reading();
            lane.unreplayed_bytes += each->replica.unreplayed_bytes();
            awaited_bytes += each->replica.unreplayed_bytes();
        }
    }
}

// One that is stuck holds up no other.
bool is_busy_waking(const LaneContext& lane, const Replica& replica) {
    return replica.is_waking() && (replica.state() == Replica::State::reading ||
                                   lane.now - replica.last_piece_at() < lane.tuning.repair_yields_for);
}

// A storm presses some boxes sooner than others. What waits at a partner is about to reach this lane, and a lane that
// is slowed may seem at ease only because it leads nothing, while others' commits wait for it.
bool expects_pressure(const LaneContext& lane) {
    const auto is_pressed = [&](Endpoint partner) {
        const Room* const theirs = lane.rooms.of(partner.box);
        return theirs != nullptr && theirs->share.is_pressed && !lane.peers.misses(partner.box, lane.now);
    };
    const Duration longest = lane.tuning.repair_yields_for / (lane.rooms.own().share.is_slowed ? 1 : 2);
    return lane.now - lane.spares_yield_since < longest && std::ranges::any_of(lane.peers.partners(), is_pressed);
}

}  // namespace

void pace_waking(LaneContext& lane, std::span<Membership* const> memberships) {
    if (std::ranges::none_of(memberships, &Membership::awaits_turn_to_wake)) {
        lane.spares_yield_since = lane.now;
        return;
    }
    std::size_t waking = 0;
    std::size_t bytes = 0;
    for (const Membership* each : memberships) {
        if (!is_busy_waking(lane, each->replica)) continue;
        ++waking;
        bytes += each->replica.bytes_to_load();
    }
    // The further one reads its disk while the others replay.
    const std::size_t large_at_once = lane.leeway.is_ample() ? lane.tuning.replays_at_once + 1 : 1;
    const bool may_begin = lane.leeway.lets_begin(lane.spares_yield_since) && !expects_pressure(lane);
    for (Membership* each : memberships) {
        if (!each->awaits_turn_to_wake()) continue;
        if (!may_begin || (waking >= large_at_once && bytes >= lane.tuning.waking_bytes))
            return TANDEM_RARE("a spare waits for its turn to wake");
        ++waking;
        bytes += each->replica.bytes_to_load();
        each->replica.wake();
    }
}

void pace_fetching(LaneContext& lane, std::span<Membership* const> memberships) {
    // Their parents' copies wait for them, and may be taking all the turns meanwhile.
    for (Membership* each : memberships) {
        if (each->awaits_turn_to_fetch() && lane.map->is_being_born(each->replica.shard())) each->start_fetching();
    }
    const auto has_spare_to_wake = [&] {
        return std::ranges::any_of(memberships, [&](const Membership* each) {
            return each->awaits_turn_to_wake() || is_busy_waking(lane, each->replica);
        });
    };
    const auto is_awaited = [&](const Membership& membership) {
        return lane.awaits_copies_of(membership.replica.shard());
    };
    // Those that clients wait for have turns of their own, since the others may be held back for seconds.
    auto awaited = static_cast<std::size_t>(std::ranges::count_if(
        memberships, [&](const Membership* each) { return each->is_fetching() && is_awaited(*each); }));
    const auto may_begin = [&](const Membership& membership) {
        if (is_awaited(membership)) return awaited < 2 * lane.tuning.copies_at_once;
        if (lane.downloads >= (lane.leeway.is_ample() ? lane.tuning.copies_at_once : 1)) return false;
        if (!membership.is_new_member() || !has_spare_to_wake()) return true;
        TANDEM_RARE("a new member waits until the spares have woken");
        return false;
    };
    const auto rank = [&](const Membership& membership) {
        return std::tuple(!is_awaited(membership), !membership.is_first_choice_to_fetch(),
                          membership.plan().complete_count());
    };
    for (;;) {
        Membership* next = nullptr;
        for (Membership* each : memberships) {
            if (!each->awaits_turn_to_fetch() || !may_begin(*each)) continue;
            if (next == nullptr || rank(*each) < rank(*next)) next = each;
        }
        if (next == nullptr || !lane.has_room_for_snapshot_of(next->replica.shard())) return;
        awaited += is_awaited(*next) ? 1 : 0;
        next->start_fetching();
    }
}

void pace_loading(LaneContext& lane, std::span<Membership* const> memberships) {
    lane.has_loading = std::ranges::any_of(memberships, [](Membership* each) { return each->replica.open_piece(); });
    pace_reading(lane, memberships);
    std::size_t running = 0;
    std::vector<Membership*> waiting;
    for (Membership* each : memberships) {
        const Replica& replica = each->replica;
        if (replica.awaits_piece()) waiting.push_back(each);
        if (replica.is_node_busy() && replica.last_piece_at() + longest_piece > lane.now) ++running;
    }
    std::ranges::stable_sort(waiting, {}, [](const Membership* each) {
        return std::pair(each->wakes_at_leisure(), each->replica.last_piece_at());
    });
    for (Membership* each : waiting) {
        if (running++ >= lane.tuning.replays_at_once) return;
        if (each->wakes_at_leisure() && !lane.leeway.allows(Leeway::Use::replaying)) return;
        lane.leeway.spend(Leeway::Use::replaying, each->replica.replay_piece());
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
