#include "tools/launch/process_group.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdlib>

#include "base/os/file.hpp"

namespace tandem {

ProcessGroup::ProcessGroup(os::Command command, const std::filesystem::path& log) {
    // The leader's orphans become this process's children, so that their end can be waited for.
    ::prctl(PR_SET_CHILD_SUBREAPER, 1);
    const os::File input("/dev/null", O_RDONLY);
    const os::File output(log, O_WRONLY | O_CREAT | O_APPEND);
    command.descriptors = {{input.fd(), STDIN_FILENO}, {output.fd(), STDOUT_FILENO}, {output.fd(), STDERR_FILENO}};
    command.own_process_group = true;

    // A child dies with the thread that started it, so each group has a thread that lasts as long as it does.
    std::promise<pid_t> started;
    std::future<pid_t> leader = started.get_future();
    status_ = std::async(std::launch::async, [this, command, started = std::move(started)]() mutable {
        std::optional<os::Child> child;
        try {
            started.set_value(child.emplace(command).pid());
        } catch (const std::exception&) {
            started.set_exception(std::current_exception());
            throw;
        }
        return outlive(*child);
    });
    leader_ = leader.get();
}

ProcessGroup::~ProcessGroup() {
    signal_all(SIGKILL);
    status_.wait();
}

int ProcessGroup::outlive(os::Child& child) {
    siginfo_t ignored{};
    TEMP_FAILURE_RETRY(::waitid(P_PID, static_cast<id_t>(child.pid()), &ignored, WEXITED | WNOWAIT));
    {
        const std::lock_guard lock(mutex_);
        ::kill(-child.pid(), SIGKILL);
        ended_ = true;
    }
    const int status = child.wait();
    while (TEMP_FAILURE_RETRY(::waitpid(-child.pid(), nullptr, 0)) > 0) continue;
    return status;
}

std::vector<pid_t> ProcessGroup::members() const {
    std::vector<pid_t> members;
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
        const auto pid = static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10));
        if (pid > 0 && ::getpgid(pid) == leader_) members.push_back(pid);
    }
    return members;
}

void ProcessGroup::signal_leader(int number) const {
    const std::lock_guard lock(mutex_);
    if (!ended_) ::kill(leader_, number);
}

void ProcessGroup::signal_all(int number) const {
    const std::lock_guard lock(mutex_);
    if (!ended_) ::kill(-leader_, number);
}

std::optional<int> ProcessGroup::wait(Duration timeout) const {
    if (status_.wait_for(timeout) != std::future_status::ready) return std::nullopt;
    return status_.get();
}

}  // namespace tandem
