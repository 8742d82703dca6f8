// One run of a node: the child process and the pipe to it.
#pragma once

#include <chrono>
#include <optional>

#include "base/ids.hpp"
#include "base/os/child.hpp"
#include "io/pipe/host_pipe.hpp"

namespace tandem {

class NodeProcess {
public:
    // Orders may be given before this, and wait in the pipe.
    void launch(os::Command command);

    HostPipe& pipe() { return pipe_; }
    os::Child& child() { return child_.value(); }

    // Call at intervals. Counts the calls in a row before which the node has neither run nor waited to. Counting calls
    // and not time keeps a pause of the whole box from looking like a stuck node.
    unsigned count_idle_checks();
    void forget_idle_checks() { idle_checks_ = 0; }

private:
    HostPipe pipe_;
    std::optional<os::Child> child_;
    std::chrono::nanoseconds cpu_time_{};
    unsigned idle_checks_ = 0;
};

}  // namespace tandem
