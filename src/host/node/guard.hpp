// Turns a crash, endless loop or runaway allocation of user code into a report, and then ends the node: for a step a
// from_node::Faulted, and for a chore the pipe's last words. It makes no system call for an event, and does not wake an
// idle node: its timer counts CPU time, so a node that was merely paused is never taken for one that loops.
#pragma once

#include "io/pipe/node_pipe.hpp"
#include "runtime/node_core.hpp"

namespace tandem {

// The exit status of a node that has reported a fault.
inline constexpr int faulted_exit_status = 70;

// For the rest of the program's life, on the calling thread. Both arguments must last as long.
void guard_user_code(const Activity& activity, NodePipe& pipe);

}  // namespace tandem
