// Shares out a node's processor time among its tasks. The clock costs a system call, so it is read only when the task
// changes, or a few times for each of the host's looks. What the node does between tasks counts for the one before.
#pragma once

#include "base/os/coarse_clock.hpp"
#include "io/pipe/node_pipe.hpp"

namespace tandem {

class TaskClock {
public:
    explicit TaskClock(NodePipe& pipe) : pipe_(pipe) {}

    void turn_to(work::Task task) {
        const Instant now = os::coarse_now();
        if (task == task_ && now < read_at_ + work::Waits::interval / 4) return;
        read_at_ = now;
        const auto used = std::chrono::floor<Duration>(os::cpu_time());
        pipe_.add_time(std::exchange(task_, task), used - std::exchange(used_, used));
    }

private:
    NodePipe& pipe_;
    work::Task task_ = work::Task::loading;
    Duration used_{};
    Instant read_at_;
};

}  // namespace tandem
