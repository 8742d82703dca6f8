// The first half of an erasure, in which every shard takes the process out of its state. The second is a change of the
// map, which has every box take it out of its files.
#pragma once

#include <functional>

#include "cluster/coordinator/changes.hpp"
#include "gateway/dispatch/calls.hpp"

namespace tandem::gateway {

struct ErasedFromState {
    enum class Outcome : std::uint8_t { done, held, unanswered };
    Outcome outcome = Outcome::done;
    bool was_running = false;
    change::Purge purge;
};

void erase_from_state(Calls& calls, const request::Erase& erase, std::function<void(const ErasedFromState&)> done);

}  // namespace tandem::gateway
