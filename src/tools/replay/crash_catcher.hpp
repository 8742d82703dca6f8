// While this lives, a handler that crashes where a node would undo its event is undone here too. A log of protocol 8
// has no transcripts, so it does not say which events those were. Any other crash ends the program as usual.
#pragma once

#include <array>
#include <csignal>

#include "runtime/execute/activity.hpp"

namespace tandem {

class CrashCatcher {
public:
    explicit CrashCatcher(const Activity& activity);
    CrashCatcher(const CrashCatcher&) = delete;
    CrashCatcher& operator=(const CrashCatcher&) = delete;
    ~CrashCatcher();

private:
    static constexpr std::array signals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT};

    std::array<struct sigaction, signals.size()> before_{};
};

}  // namespace tandem
