#include "host/kill_history.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

namespace tandem {

void KillHistory::prepare_successor(int status, std::uint64_t running, os::Command& command) {
    constexpr std::size_t most_remembered = 256;
    const bool was_killed = WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL;
    was_ever_killed_ |= was_killed;
    if (was_ever_killed_) command.arguments.emplace_back("--trace");
    if (!was_killed || running == 0) return;
    // One kill may be chance. And only this successor is told, so a later one tries again when there may be more
    // memory.
    if (std::ranges::count(killed_in_, running) != 0) {
        command.arguments.push_back(fmt::format("--fatal={}", running));
        return;
    }
    killed_in_.push_back(running);
    if (killed_in_.size() > most_remembered) killed_in_.pop_front();
}

}  // namespace tandem
