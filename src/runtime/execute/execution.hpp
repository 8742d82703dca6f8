// Executes a shard's log. The state after an entry, and its outputs, depend on nothing but the state before and the
// entry itself.
#pragma once

#include "runtime/execute/step.hpp"

namespace tandem::runtime {

// Throws Fault if user code fails. Any other std::runtime_error means that this copy is of no more use: it cannot read
// the entry, or lacks a module.
void execute(Turn& turn, Entry entry);

std::string describe(const Turn& turn, const Mismatch& mismatch);

}  // namespace tandem::runtime
