// A program and all its children, in a process group of their own. When the program ends, so does the whole group.
// Unlike os::Child it may be started from any thread.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <future>
#include <mutex>
#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "base/os/child.hpp"

namespace tandem {

class ProcessGroup {
public:
    // Standard output and error are appended to `log`. Throws if the program cannot be run.
    ProcessGroup(os::Command command, const std::filesystem::path& log);
    ProcessGroup(const ProcessGroup&) = delete;
    ProcessGroup& operator=(const ProcessGroup&) = delete;
    // Kills the group and waits until all of it is gone.
    ~ProcessGroup();

    [[nodiscard]] pid_t leader() const { return leader_; }
    [[nodiscard]] std::vector<pid_t> members() const;
    void signal_leader(int number) const;
    void signal_all(int number) const;
    // The leader's status as waitpid(2) gives it, if the whole group is gone by then.
    [[nodiscard]] std::optional<int> wait(Duration timeout) const;

private:
    int outlive(os::Child& child);

    pid_t leader_ = 0;
    mutable std::mutex mutex_;
    bool ended_ = false;  // From then on the leader's id may be given to a stranger, so no signal is sent.
    std::shared_future<int> status_;
};

}  // namespace tandem
