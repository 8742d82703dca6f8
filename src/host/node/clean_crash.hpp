// A crash is *clean* if the module's own code stopped at a check: a division by zero, a pointer far from all memory,
// a trap or a failed assertion. No library was half-way through a change and no wild write is known to have landed, so
// the node can go on.
#pragma once

#include <ucontext.h>

#include <csignal>
#include <span>

namespace tandem {

// `stack` is a backtrace from the signal's handler. Safe to call there.
[[nodiscard]] bool is_clean_crash(const siginfo_t& info, const ucontext_t& context, std::span<void* const> stack);

}  // namespace tandem
