#include "base/os/child.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "base/os/error.hpp"

namespace tandem::os {
namespace {

// Everything is prepared beforehand, because the child shares the parent's memory until it runs the program.
struct Launch {
    std::vector<char*> arguments;
    std::vector<char*> environment;
    std::vector<Command::Descriptor> descriptors;
    bool own_process_group = false;
    const char* working_folder = nullptr;
    int first_unused_fd = STDERR_FILENO + 1;
    pid_t parent = ::getpid();
    int error = 0;
};

std::vector<char*> pointers_to(const std::vector<std::string>& strings) {
    std::vector<char*> pointers;
    pointers.reserve(strings.size() + 2);
    for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
    pointers.push_back(nullptr);
    return pointers;
}

Launch prepare(const Command& command) {
    Launch launch{.arguments = pointers_to(command.arguments), .descriptors = command.descriptors};
    launch.arguments.insert(launch.arguments.begin(), const_cast<char*>(command.program.c_str()));
    launch.own_process_group = command.own_process_group;
    if (!command.working_folder.empty()) launch.working_folder = command.working_folder.c_str();
    if (command.environment) launch.environment = pointers_to(*command.environment);
    for (const auto& passed : command.descriptors) {
        launch.first_unused_fd = std::max(launch.first_unused_fd, passed.in_child + 1);
    }
    return launch;
}

bool pass_descriptors(Launch& launch) {
    if (::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC) < 0) return false;
    // Moved aside first, since one descriptor's new number may be another's old one.
    for (auto& passed : launch.descriptors) {
        passed.in_parent = ::fcntl(passed.in_parent, F_DUPFD_CLOEXEC, launch.first_unused_fd);
    }
    return std::ranges::all_of(launch.descriptors,
                               [](const auto& passed) { return ::dup2(passed.in_parent, passed.in_child) >= 0; });
}

int become_program(void* argument) {
    auto& launch = *static_cast<Launch*>(argument);
    sigset_t none;
    ::sigemptyset(&none);
    ::sigprocmask(SIG_SETMASK, &none, nullptr);
    if (launch.own_process_group) ::setpgid(0, 0);
    const bool is_in_place = launch.working_folder == nullptr || ::chdir(launch.working_folder) == 0;
    // The parent may have died before the request took effect.
    if (is_in_place && ::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == launch.parent &&
        pass_descriptors(launch)) {
        ::execvpe(launch.arguments[0], launch.arguments.data(),
                  launch.environment.empty() ? environ : launch.environment.data());
    }
    launch.error = errno;
    return 1;
}

}  // namespace

Child::Child(const Command& command) {
    Launch launch = prepare(command);
    // Not fork: copying a busy host's page tables would stall all its threads. Not posix_spawn: it has no PDEATHSIG.
    constexpr int flags = CLONE_VM | CLONE_VFORK | CLONE_PIDFD | SIGCHLD;
    std::vector<char> stack(std::size_t{128} << 10U);
    int pidfd = -1;
    pid_ = checked(::clone(become_program, stack.data() + stack.size(), flags, &launch, &pidfd), "cannot start {}",
                   command.program.native());
    pidfd_.reset(pidfd);
    if (launch.error != 0) {
        wait();
        throw std::system_error(launch.error, std::generic_category(), "cannot run " + command.program.native());
    }
}

Child::~Child() {
    signal(SIGKILL);
    reap(0);
}

void Child::signal(int number) const {
    if (!status_) ::kill(pid_, number);
}

std::optional<int> Child::try_wait() {
    reap(WNOHANG);
    return status_;
}

int Child::wait() {
    reap(0);
    return status_.value_or(0);
}

void Child::reap(int options) {
    int status = 0;
    if (!status_ && TEMP_FAILURE_RETRY(::waitpid(pid_, &status, options)) != 0) status_ = status;
}

std::string describe_exit(int status) {
    if (WIFSIGNALED(status)) return fmt::format("signal {} ({})", WTERMSIG(status), ::strsignal(WTERMSIG(status)));
    return fmt::format("exit status {}", WEXITSTATUS(status));
}

}  // namespace tandem::os
