// Reads a process's state, however many answers it takes. The caller hears what request::Read is answered by, once,
// and a state that it hears is that of one moment.
#pragma once

#include "gateway/dispatch/calls.hpp"

namespace tandem {

void read_state(Calls& calls, ByteView process, std::shared_ptr<Caller> caller, std::uint64_t tag = 0);

}  // namespace tandem
