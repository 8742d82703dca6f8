// A broadcast reaches each live process under a prefix once, in order with its sender's other messages.
// It travels as those do: directly within the sender's group, and otherwise as one letter on the channel to each shard.
// The shard hands it out over half a second, so that other work goes on. A process's turn follows from its name and the
// logged time alone, and comes at once if the same sender writes to it again.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "runtime/state/letters.hpp"

namespace tandem::runtime {

struct Process;
struct ShardState;
struct Turn;

// A shard has one only while it is handing out a broadcast.
struct Broadcasts {
    struct Receiver {
        std::uint8_t turn = 0;
        std::string name;
        bool has_it = false;
    };
    struct Pending {
        std::string from;
        std::string prefix;
        std::string message;
        WallTime sent;
        WallTime arrived;
        wire::Fixed64 salt{};             // For the ids of its runs.
        std::vector<Receiver> receivers;  // By turn and name.
        std::uint64_t passed = 0;         // So many of the first have had their turn.
    };

    std::deque<Pending> pending;  // Oldest first.
    WallTime stepped;             // Only for choosing when to ask for a Tick.
};

// If `author` then has ties, the caller must `reconsider` it.
void send_broadcast(Turn& turn, Process& author, ByteView prefix, ByteView message);
void on_broadcast(Turn& turn, const letter::Broadcast& broadcast);
void finish_broadcasts(Turn& turn);
// Every broadcast that was sent before this has been handed out, if it has arrived.
[[nodiscard]] WallTime handed_out_before(const ShardState& shard);

// These four are only for a shard that has Broadcasts. The first comes before any other letter's run.
void catch_up_on_broadcasts(Turn& turn, ByteView from, ByteView to);
// For a Tick. Those that arrived by `finish_through` are not spread out.
void step_broadcasts(Turn& turn, std::optional<WallTime> finish_through);
// The primary's choice of that, for those that have few receivers, and of the Tick's time.
[[nodiscard]] std::optional<WallTime> latest_small_broadcast(const ShardState& shard);
[[nodiscard]] WallTime next_broadcast_step(const ShardState& shard);

void save_broadcasts(const ShardState& shard, Buffer& out);
void load_broadcasts(ShardState& shard, wire::Reader& in);

}  // namespace tandem::runtime
