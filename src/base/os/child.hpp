// A child process that cannot outlive its owner.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/os/fd.hpp"

namespace tandem::os {

struct Command {
    struct Descriptor {
        int in_parent = -1;
        int in_child = -1;
    };
    std::filesystem::path program;                        // Looked up in PATH if it has no slash.
    std::vector<std::string> arguments;                   // Without the program's name.
    std::vector<Descriptor> descriptors;                  // The child has these and the standard three, and no others.
    std::optional<std::vector<std::string>> environment;  // "NAME=value"; by default the parent's.
    bool own_process_group = false;
    std::filesystem::path working_folder;  // By default the parent's.
};

class Child {
public:
    // Throws std::system_error if the program cannot be run.
    // The kernel kills the child when the calling *thread* ends, so call this from one that lasts.
    explicit Child(const Command& command);
    Child(const Child&) = delete;
    Child& operator=(const Child&) = delete;
    // Kills the child, if it still runs, and waits for it.
    ~Child();

    [[nodiscard]] pid_t pid() const { return pid_; }
    // Becomes readable when the child has ended.
    [[nodiscard]] int fd() const { return pidfd_.get(); }
    void signal(int number) const;
    // The status as waitpid(2) gives it, once the child has ended.
    std::optional<int> try_wait();
    int wait();

private:
    void reap(int options);

    pid_t pid_ = -1;
    Fd pidfd_;
    std::optional<int> status_;
};

// "exit status 3" or "signal 9 (Killed)".
std::string describe_exit(int status);

}  // namespace tandem::os
