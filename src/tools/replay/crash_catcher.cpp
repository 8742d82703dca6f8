#include "tools/replay/crash_catcher.hpp"

namespace tandem {
namespace {

const Activity*& watched() {
    static const Activity* activity = nullptr;
    return activity;
}

void on_crash(int signal) {
    if (const Activity& activity = *watched(); activity.recovery != nullptr) {
        activity.crash_reason = "its handler crashed";
        siglongjmp(*activity.recovery, 1);
    }
    std::signal(signal, SIG_DFL);
    std::raise(signal);
}

}  // namespace

CrashCatcher::CrashCatcher(const Activity& activity) {
    watched() = &activity;
    struct sigaction action {};
    action.sa_handler = on_crash;
    action.sa_flags = SA_NODEFER;
    for (std::size_t at = 0; at < signals.size(); ++at) sigaction(signals[at], &action, &before_[at]);
}

CrashCatcher::~CrashCatcher() {
    for (std::size_t at = 0; at < signals.size(); ++at) sigaction(signals[at], &before_[at], nullptr);
}

}  // namespace tandem
