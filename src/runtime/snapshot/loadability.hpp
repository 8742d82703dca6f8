// A handler can leave a state that is saved but cannot be loaded, as when SavedAs::load refuses a sum. A copy that has
// only the bytes would then park on an event that the others have run. So no copy gives up such an object on its own:
// the process does not rest, and a snapshot that meets it waits. The log then has every copy try all states at the end
// of one entry, and the snapshot begins again there.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Whether the process's state may prove unloadable, which it is not yet known to be.
[[nodiscard]] bool may_prove_unloadable(const Process& process);

// These take a step for each state that may fail to load. A process whose state does fail parks, and keeps only its
// bytes. The problem is the reason.
schema::Problem try_loading(Turn& turn, std::size_t place);
void try_loading_all(Turn& turn);

}  // namespace tandem::runtime
