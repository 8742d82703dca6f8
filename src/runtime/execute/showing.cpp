#include "runtime/execute/showing.hpp"

namespace tandem::runtime {
namespace {

// The rate tells apart two lives that have had as many events.
wire::Fixed64 version_of(const Process& process) {
    Buffer counts;
    wire::put(counts, process.name(), process.events, process.instance.type().module);
    process.rate.save(counts);
    return wire::Fixed64{hash64(counts.view())};
}

void adopt(ShardState& shard, std::string_view name, ByteView state) {
    Instance& instance = shard.processes.find(name)->instance;
    const ProcessType& type = instance.type();
    instance.reset();
    instance.keep({&type, state});
}

}  // namespace

void settle_shown_state(Turn& turn, std::string_view process) {
    ShardState& shard = turn.shard;
    Transcriber& transcriber = turn.workspace.transcriber;
    const line::Shown* const logged = transcriber.find_shown();
    if (turn.transcript && logged == nullptr) return;
    const Process* const found = shard.processes.find_to_read(process);
    if (found == nullptr || !found->instance) return;
    ShownStates& shown = shard.shown_states;
    const wire::Fixed64 version = version_of(*found);
    // A copy that has run other events, or has parked on one, would run some twice if it took the state.
    if (logged != nullptr ? logged->version != version
                          : shard.has_full_disks || found->audited_size > limits::shown_state_bytes ||
                                !shown.wants(version, shard.now))
        return;

    Buffer own;
    found->save_state(own);
    if (logged == nullptr && (own.size() > limits::shown_state_bytes || !transcriber.note_shown(version, own.view())))
        return;
    shown.add(version, logged == nullptr ? own.size() : logged->state.size(), shard.now);
    // Of its own state, or taking the logged one would hide the handler's fault.
    shard.digests.record(hash64(own.view()), found->place, 0, shard.position.index);
    // One who watches a replay wants to see what the handlers do, which may have been mended.
    if (logged != nullptr && logged->state != own.view() && turn.workspace.observer == nullptr)
        adopt(shard, process, logged->state);
}

}  // namespace tandem::runtime
