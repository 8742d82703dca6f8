#include "runtime/split/half.hpp"

#include <ranges>

#include "runtime/consume/branches.hpp"
#include "runtime/split/estate.hpp"

namespace tandem::runtime {
namespace {

// Exchanges the parts that a half holds as objects.
void swap_objects(ShardState& shard, Half& half) {
    shard.processes.swap_records(half.processes);
    std::swap(shard.subscriptions, half.subscriptions);
    std::swap(shard.keys, half.keys);
    shard.consumers.swap(half.consumers);
}

Names take_names(Names& names, Range range) {
    Names taken;
    for (auto name = names.begin(); name != names.end();) {
        const auto each = name++;
        if (range.contains(point_of(*each))) taken.insert(taken.end(), names.extract(each));
    }
    return taken;
}

// Drops what belongs to the processes of the other half. It does not walk them.
void keep_own_part(Turn& turn, const ProcessFilter& is_own) {
    ShardState& shard = turn.shard;
    std::erase_if(shard.earlier_runs, [&](const EarlierRun& run) { return !is_own(run.process); });
    keep_only_records_of(turn, is_own);
    shard.last_active = 0;
    turn.killed = true;  // The census has changed.
    turn.has_new_places = true;
}

}  // namespace

std::shared_ptr<Half> set_aside_half(Turn& turn, ShardId child) {
    ShardState& parent = turn.shard;
    const Range range = turn.layout().range_of(child);
    auto half = std::make_shared<Half>();
    half->child = child;
    swap_objects(parent, *half);
    half->estate = end_estate(begin_estate(parent));
    swap_objects(parent, *half);

    parent.digests.forget_events();  // They know processes by their places.
    half->counts.resize(parent.tallies.size());
    parent.processes.divide(range, half->processes, [&](std::optional<std::uint16_t> tally, const Process* awake) {
        if (tally) ++half->counts[*tally];
        if (awake != nullptr && awake->ties) half->unusual.push_back(awake->place);
    });
    for (std::size_t tally = 0; tally < half->counts.size(); ++tally)
        parent.tallies[tally].processes -= half->counts[tally];
    const auto has_left = [&](const Process& process) { return half->processes.holds(process); };
    if (parent.roll_call) half->deadlines = parent.roll_call->deadlines.take(range);
    half->must_purge = parent.residency.must_purge();
    half->subscriptions = parent.subscriptions.take_if(has_left);
    half->parked = take_names(parent.parked, range);
    half->awaiting_tick = take_names(parent.awaiting_tick, range);
    half->keys = parent.keys.divide(range);
    // So that it soon saves a base, which is when the keys that have left stop taking room.
    if (parent.keys.pages().has_untidy_split()) parent.killed_bytes += parent.keys.pages().bytes() / 2;
    half->consumers = share_consumers(parent);
    keep_own_part(turn, [&](ByteView process) { return !range.contains(point_of(process)); });
    return half;
}

void take_half(Turn& turn, Half& half) {
    ShardState& shard = turn.shard;
    const LoggedBranches branches = shard.branches;
    const WallTime set_aside_at = load_estate(turn, half.estate);
    swap_objects(shard, half);
    if (!half.deadlines.empty()) ensure(shard.roll_call).deadlines = std::move(half.deadlines);
    if (half.must_purge) shard.residency.note_erasure();
    shard.parked = std::move(half.parked);
    shard.awaiting_tick = std::move(half.awaiting_tick);
    for (std::size_t tally = 0; tally < half.counts.size(); ++tally)
        shard.tallies[tally].processes = half.counts[tally];
    // Backwards, since a removal moves the last one.
    for (const std::uint32_t place : std::views::reverse(half.unusual)) cancel_debts(turn, place);
    const Range own = turn.layout().range_of(shard.id);
    keep_own_part(turn, [&](ByteView process) { return own.contains(point_of(process)); });
    // A recovery since may have gone on from a parent whose last entries the others never had.
    if (continue_branches(shard, branches, set_aside_at)) {
        jump_plain_ids(turn, 0);
        move_doubtful_tail(turn);
    }
}

}  // namespace tandem::runtime
