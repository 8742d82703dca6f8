// Turns a crash, endless loop, runaway allocation or changed global of user code into a report, and then ends the node:
// for a step a from_node::Faulted, and for a chore the pipe's last words. It makes no system call for an event, and
// does not wake an idle node: its timer counts CPU time, so a node that was merely paused is never taken for one that
// loops.
#pragma once

#include "io/pipe/node_pipe.hpp"
#include "runtime/node_core.hpp"

namespace tandem {

// The exit status of a node that has reported a fault.
inline constexpr int faulted_exit_status = 70;

struct GuardOptions {
    // A node cannot report SIGKILL. So after one, its successors trace: they keep the id of the running step or chore
    // where the host can read it. Once two have been killed in the same one, the next fails it without running it.
    bool traces = false;
    std::uint64_t fatal = 0;

    // Only tests lower it: a virtual machine can take over a second of CPU time to hand out a gigabyte.
    long memory_limit_mib = 1024;
};

// For NodeOptions::handler_time. It rises whenever the guard's timer interrupts a step.
const std::atomic<Duration>& sampled_handler_time();

// For the rest of the program's life, on the calling thread. The first two arguments must last as long.
void guard_user_code(const Activity& activity, NodePipe& pipe, const GuardOptions& options);

}  // namespace tandem
