// An audit saves a process's state, adds its hash to the digests and checks its size. Saving a state costs far more
// than an event, so audits are rationed; when they happen follows from the log alone.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

[[nodiscard]] inline bool is_audit_due(const Process& process) {
    return (process.events & ((std::uint64_t{1} << process.audit_shift) - 1)) == 0;
}

// Parks the process if its state is over the limit, or is small and cannot be loaded.
void audit(Turn& turn, Process& process);

// Audits the process that ran last, if the shard can afford it. This covers those that have too few events to be due.
void audit_sample(Turn& turn);

}  // namespace tandem::runtime
