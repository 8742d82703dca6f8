// Converting a TypeScript process replays its waiting handlers, and one process may have thousands. So a check replays
// a few in each slice, and the shard remembers which have passed. No later trial, nor the switch, replays those again
// (journal/bugs/many-waiting-handlers.md).
#pragma once

#include "module/rehearsing.hpp"
#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// One conversion's part of the replays.
struct RehearsalSlice {
    std::uint64_t left = UINT64_MAX;  // The handlers below this place are still to be tried.
    bool is_unfinished = false;
    std::int64_t work = 0;  // As in walk.hpp.
};

// Directs one conversion, within its step. Without a slice, it leaves no handler for later.
class Rehearsal : public abi::Director {
public:
    Rehearsal(Turn& turn, const Process& process, const ProcessType& next, std::size_t state_bytes,
              RehearsalSlice* slice);

private:
    bool admit(std::uint64_t place, ByteView saved);
    void note_passed(std::uint64_t fuel);
    [[nodiscard]] bool converts_by(std::size_t hook) const;

    Turn& turn_;
    const ProcessType& earlier_;
    const ProcessType& next_;
    RehearsalSlice* slice_;
    std::int64_t budget_;
    std::uint64_t seed_;
    wire::Fixed64 admitted_{};
};

// Adds it if need be.
Rehearsed& rehearsed_for(ShardState& shard, ModuleHash module);
// Keeps only what a check, a coming deploy or the conversion after a switch can still use.
void forget_stale_rehearsals(ShardState& shard);

}  // namespace tandem::runtime
