// A broadcast reaches each live process under a prefix once, in order with its sender's other messages.
// It travels as those do: directly within the sender's group, and otherwise as one letter on the channel to each shard.
// The shard hands it out over half a second or more, so that other work goes on. Nothing that reaches the shard later
// reaches a process sooner, since that could end or begin its life. So any other event first brings its turn forward.
#pragma once

#include <deque>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "runtime/all/receivers.hpp"
#include "runtime/state/letters.hpp"

namespace tandem::runtime {

struct Process;
struct ShardState;
struct Turn;

// A shard has one only while it is handing out a broadcast.
struct Broadcasts {
    struct Pending {
        std::string from;
        std::string prefix;
        std::string message;
        WallTime sent;
        WallTime arrived;
        wire::Fixed64 salt{};  // For the ids of its runs.
        Receivers receivers;
        std::uint64_t passed = 0;  // So many of the first have had their turn.

        // It is handed out at once, and not over half a second.
        [[nodiscard]] bool is_small() const { return receivers.size() <= 128; }
    };

    // How far one Tick hands out one of them.
    struct Share {
        wire::Fixed64 salt{};
        ByteView last_receiver;  // Empty if it finishes the broadcast.
        friend bool operator==(const Share&, const Share&) = default;
    };

    std::deque<Pending> pending;  // Oldest first.
    WallTime stepped;             // Only for choosing when to ask for a Tick.
};

// If `author` then has ties, the caller must `reconsider` it.
void send_broadcast(Turn& turn, Process& author, ByteView prefix, ByteView message);
void on_broadcast(Turn& turn, const letter::Broadcast& broadcast);
// False if one is slow, and too large for its receivers to keep it as mail. Call it once, in a logged run.
[[nodiscard]] bool may_finish_broadcasts(Turn& turn);
// Those receivers for which there is no time keep them as mail.
void finish_broadcasts(Turn& turn);
// Whether one should rather be waited for than finished at once. That is never so for long.
[[nodiscard]] bool is_amid_one_broadcast(const ShardState& shard);
// Every broadcast that was sent before this has been handed out, if it has arrived.
[[nodiscard]] WallTime handed_out_before(const ShardState& shard);

// These are only for a shard that has Broadcasts. The first four give a process the broadcasts that it has yet to get.
void catch_up_before_letter(Turn& turn, ByteView to);
void catch_up_before_input(Turn& turn, ByteView process);
// Before the run of anything else that may give the process an event or end it.
void catch_up_before_run(Turn& turn, ByteView process);
// Before a letter within its group. The present run goes on.
void catch_up_within_run(Turn& turn, ByteView process);
void step_broadcasts(Turn& turn, std::span<const Broadcasts::Share> shares);
// The primary's choice for a Tick at that time. Returns whether it would have liked to wake more than `most` gives
// for a broadcast's prefix. Small broadcasts need only stay within `affordable`.
bool share_out_broadcasts(const ShardState& shard, WallTime at, const std::function<std::size_t(ByteView)>& most,
                          std::size_t affordable, std::vector<Broadcasts::Share>& shares);
[[nodiscard]] WallTime next_broadcast_step(const ShardState& shard);

void save_broadcasts(const ShardState& shard, Buffer& out);
void load_broadcasts(ShardState& shard, wire::Reader& in);

}  // namespace tandem::runtime
