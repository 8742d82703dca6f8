// Acts on the letters that reach a shard, of whatever kind.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// One whole frame of letter::Any.
void receive_letter(Turn& turn, ByteView frame);
// For one of its receivers.
void receive_broadcast(Turn& turn, const letter::Message& message);
// Acts on the first of the shard's local letters.
void receive_local_letter(Turn& turn);
// On them all, and on those that they cause.
void deliver_local_letters(Turn& turn);

}  // namespace tandem::runtime
