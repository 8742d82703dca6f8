// Keeps an operator's command on one process from acting twice, or on something that the operator never saw.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Under these a shard remembers its commands, apart from the keys of inputs.
KeyId key_of_command(ProducerId once);
KeyId key_of_erasure(ProducerId once);
KeyId key_of_bare(std::string_view kind);  // One of the marks in protocol/bare_commands.hpp.

// If it returns false, it has answered the client. Otherwise the caller must serve the inner command.
bool passes_guard(Turn& turn, Subscriber client, const request::Guarded& guarded);

}  // namespace tandem::runtime
