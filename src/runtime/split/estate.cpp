#include "runtime/split/estate.hpp"

#include "runtime/flow/pressure.hpp"
#include "runtime/outside/positions.hpp"
#include "runtime/snapshot/layers.hpp"
#include "runtime/snapshot/snapshot.hpp"

namespace tandem::runtime {

Buffer begin_estate(ShardState& parent) {
    Buffer tables;
    Outbox outbox = std::exchange(parent.outbox, {});  // The parent goes on answering for what has been sent.
    save_tables(parent, tables);
    parent.outbox = std::move(outbox);
    Buffer estate;
    wire::put(estate, snapshot_format, LayerHead{parent.ran, tables.view()});
    return estate;
}

std::string end_estate(Buffer estate) {
    wire::put(estate, wire::Fixed64{estate.size()});
    wire::put(estate, wire::Fixed64{hash64(estate.view())});
    return std::string(estate.view());
}

WallTime load_estate(Turn& turn, ByteView estate) {
    ShardState& shard = turn.shard;
    Outbox outbox = std::exchange(shard.outbox, {});
    const std::uint64_t random = shard.random;
    const WallTime now = shard.now;
    const Duration stepped = shard.clock_stepped;
    const Era era = shard.era;
    const IdOffset id_offset = shard.id_offset;
    const bool in_outage = shard.in_outage;
    const bool has_full_disks = shard.has_full_disks;
    const std::optional<wire::Fixed64> salt = shard.call_keys.salt;
    const std::uint64_t former_origin = shard.shared_past.former_origin;
    load_snapshot(shard, estate, turn.workspace);
    const WallTime set_aside_at = shard.now;
    if (shard.id >= turn.layout().size()) throw std::runtime_error("a parent's state does not name this shard");
    shard.outbox = std::move(outbox);
    shard.random = random;
    // The parent has counted the steps up to its own time.
    shard.clock_stepped += std::clamp(now - shard.now, Duration{}, stepped);
    // Nobody served the processes since they left their parent.
    shard.skip_to(now);
    shard.now = std::max(shard.now, now);
    shard.in_outage = in_outage;
    shard.has_full_disks = has_full_disks;
    shard.bytes_on_full_disks = 0;
    shard.respite.await_no_park();
    shard.states_tried_at = {};  // That was a place in the parent's log.
    shard.era = era_after(std::max(shard.era, era), shard.now);
    if (id_offset > shard.id_offset) doubt_positions(shard);
    // It cannot tell which of its parent's entries were committed before the cluster parted.
    if (former_origin != 0) note_parting(shard, {former_origin, WallTime{}});
    shard.id_offset = std::max(shard.id_offset, id_offset);
    // The parent may have set this half aside before it heard of the upgrade.
    if (!shard.call_keys.salt) shard.call_keys.salt = salt;
    shard.has_expiring = true;
    shard.cuts.reset();
    for (Tally& tally : shard.tallies) tally = {tally.type};  // The parent keeps the counts so far.
    return set_aside_at;
}

void cancel_debts(Turn& turn, std::size_t place) {
    ProcessTable& processes = turn.shard.processes;
    const Process* const process = processes.record_at(place);
    if (process == nullptr || !process->ties) return;
    owe_only_unsent(turn, processes.at(place));
    processes.tidy(processes.at(place));
}

void shed(Turn& turn) {
    ShardState& shard = turn.shard;
    const Range own = turn.layout().range_of(shard.id);
    for (std::size_t place = shard.processes.size(); place-- > 0;) {  // Backwards, since a removal moves the last one.
        const std::string_view name = shard.processes.name_at(place);
        if (!own.contains(point_of(name))) forget_process(shard, std::string(name));
    }
    keep_only_records_of(turn, [&](ByteView process) { return own.contains(point_of(process)); });
    for (Tally& tally : shard.tallies) tally.processes = 0;
    shard.processes.peek_at_each([&](const Process& process) {
        if (process.instance) ++shard.tallies[process.tally].processes;
    });
    shard.last_active = 0;
    turn.killed = true;
    turn.workspace.has_freed_much = true;
}

void forget_process(ShardState& shard, const std::string& name) {
    if (const Process* const process = shard.processes.find(name); process->output) {
        for (const Subscriber subscriber : std::vector(process->output->subscribers))
            shard.subscriptions.remove(subscriber, shard.processes);
    }
    Process* const process = shard.processes.find(name);
    if (process == nullptr) return;
    shard.timers.remove(*process);
    forget_deadlines(shard, *process);
    forget_earlier_run(shard, name);
    shard.parked.erase(name);
    shard.awaiting_tick.erase(name);
    process->instance.reset();
    process->ties.reset();
    process->output.reset();
    process->producers = {};
    shard.processes.tidy(*process);
}

}  // namespace tandem::runtime
