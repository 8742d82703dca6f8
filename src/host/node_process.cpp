#include "host/node_process.hpp"

#include <ctime>
#include <fstream>

#include "host/scheduling.hpp"

namespace tandem {
namespace {

os::Command with_pipe(os::Command command, const HostPipe& pipe) {
    command.descriptors.push_back({pipe.memory_fd(), pipe_memory_fd});
    return command;
}

// For a processor or the disk. Killing such a node would only add to the load.
bool waits_for_the_machine(pid_t pid) {
    std::string stat;
    std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), stat);
    return stat.find(") R ") != std::string::npos || stat.find(") D ") != std::string::npos;
}

}  // namespace

void NodeProcess::launch(os::Command command) {
    give_way_to_host(child_.emplace(with_pipe(std::move(command), pipe_)).pid());
}

unsigned NodeProcess::count_idle_checks() {
    clockid_t clock{};
    timespec used{};
    if (::clock_getcpuclockid(child().pid(), &clock) == 0) ::clock_gettime(clock, &used);
    const std::int64_t nanoseconds = used.tv_sec * 1'000'000'000 + used.tv_nsec;
    idle_checks_ = std::exchange(cpu_nanoseconds_, nanoseconds) == nanoseconds && !waits_for_the_machine(child().pid())
                       ? idle_checks_ + 1
                       : 0;
    return idle_checks_;
}

}  // namespace tandem
