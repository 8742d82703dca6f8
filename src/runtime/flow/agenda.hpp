// A Tick's *agenda* says whose waiting work it does. The primary's node chooses it (planner.hpp), and the host logs it.
// A bound that each copy worked out from its state would let one handler move another's events.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Each of these parts is left out while it and those that follow have their defaults.
struct EarlyShare {
    std::uint32_t allowed = 0;  // As in protocol_10::EarlyBroadcasts.
    friend bool operator==(const EarlyShare&, const EarlyShare&) = default;
};

struct BroadcastShares {
    std::vector<Broadcasts::Share> shares;
    wire::Tail<EarlyShare> early;
    friend bool operator==(const BroadcastShares&, const BroadcastShares&) = default;
};

struct AgendaBounds {
    std::vector<std::uint32_t> most_steps;  // For each of the backlogs, in protocol 10.
    wire::Tail<BroadcastShares> broadcasts;
    friend bool operator==(const AgendaBounds&, const AgendaBounds&) = default;
};

struct Agenda {
    std::optional<TimerKey> last_timer;  // A process whose earliest timer comes after this waits for a later Tick.
    std::vector<ByteView> backlogs;      // The members of its round (scheduler.hpp), in the order of their turns.
    bool calls_roll = false;
    std::optional<WallTime> unused;
    wire::Tail<AgendaBounds> bounds;
};

// An empty agenda fires the due timers of all processes.
void run_agenda(Turn& turn, ByteView encoded);

}  // namespace tandem::runtime
