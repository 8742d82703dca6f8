// A broadcast reaches each live process under a prefix once, in order with its sender's other messages.
// It travels as those do: directly within the sender's group, and otherwise as one letter on the channel to each shard.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// If `author` then has ties, the caller must `reconsider` it.
void send_broadcast(Turn& turn, Process& author, ByteView prefix, ByteView message);
void on_broadcast(Turn& turn, const letter::Broadcast& broadcast);

}  // namespace tandem::runtime
