#include "host/node_process.hpp"

#include <fstream>

#include "base/os/cpu_clock.hpp"
#include "host/scheduling.hpp"

namespace tandem {
namespace {

os::Command with_pipe(os::Command command, const HostPipe& pipe) {
    command.descriptors.push_back({pipe.memory_fd(), pipe_memory_fd});
    command.descriptors.push_back({STDOUT_FILENO, STDERR_FILENO});  // The host's log, which never makes it wait.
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
    const std::chrono::nanoseconds used = os::cpu_time_of_process(child().pid());
    const bool is_idle = std::exchange(cpu_time_, used) == used && !waits_for_the_machine(child().pid());
    idle_checks_ = is_idle ? idle_checks_ + 1 : 0;
    return idle_checks_;
}

}  // namespace tandem
