#include "runtime/flow/putting_off.hpp"

#include "runtime/flow/pressure.hpp"

namespace tandem::runtime {
namespace {

// Inputs and timers are held back already, but processes can keep each other busy without those.
bool lacks_disk_room_for(ShardState& shard, const Event& event) {
    if (!shard.has_full_disks || !event.is_from_process()) return false;
    if (shard.holds_messages()) return true;
    shard.bytes_on_full_disks += limits::bytes_beside_a_message + event.message.size();
    return false;
}

}  // namespace

bool must_put_off(Turn& turn, const Process& process, const Event& event) {
    if (turn.rerun != nullptr) return false;  // The event has had its effects.
    const bool has_reason =
        lacks_disk_room_for(turn.shard, event) || turn.shard.respite.covers(process.name(), event.message);
    return has_reason && turn.workspace.transcriber.puts_off(turn, process, {.has_run = false}, /*own=*/true);
}

void release_put_off(Turn& turn) {
    ShardState& shard = turn.shard;
    for (const std::string& name : Names(shard.parked)) {
        if (!shard.processes.awaits_deploy(name)) continue;
        Process& process = *shard.processes.find(name);
        reconsider(turn, process);
        shard.processes.tidy(process);
    }
}

void set_full_disks(Turn& turn, bool are_full) {
    turn.shard.has_full_disks = are_full;
    if (!are_full && std::exchange(turn.shard.bytes_on_full_disks, 0) != 0) release_put_off(turn);
}

}  // namespace tandem::runtime
