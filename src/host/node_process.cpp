#include "host/node_process.hpp"

#include <ctime>

#include "pipe/node_pipe.hpp"

namespace tandem {
namespace {

os::Command with_pipe(os::Command command, const os::Fd& node_end) {
    command.descriptors.push_back({node_end.get(), node_pipe_fd});
    return command;
}

}  // namespace

NodeProcess::NodeProcess(os::Command command) : child_(with_pipe(std::move(command), pipe_.take_node_end())) {}

unsigned NodeProcess::count_idle_checks() {
    clockid_t clock{};
    timespec used{};
    if (::clock_getcpuclockid(child_.pid(), &clock) == 0) ::clock_gettime(clock, &used);
    const std::int64_t nanoseconds = used.tv_sec * 1'000'000'000 + used.tv_nsec;
    idle_checks_ = std::exchange(cpu_nanoseconds_, nanoseconds) == nanoseconds ? idle_checks_ + 1 : 0;
    return idle_checks_;
}

}  // namespace tandem
