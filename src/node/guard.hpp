// Turns a handler's crash, endless loop or runaway allocation into a from_node::Faulted report, and then ends the
// node. It makes no system call for an event, and does not wake an idle node: its timer counts CPU time, which also
// means that a node that was merely paused is never taken for one that loops.
#pragma once

#include "pipe/node_pipe.hpp"
#include "runtime/node_core.hpp"

namespace tandem {

// The exit status of a node that has reported a fault.
inline constexpr int faulted_exit_status = 70;

// For the rest of the program's life, on the calling thread. Both arguments must last as long.
void guard_steps(const Activity& activity, NodePipe& pipe);

}  // namespace tandem
