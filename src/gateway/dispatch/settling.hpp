// Releases a restored cluster so that what an admin has told it while it was held reaches every process that it
// concerns before any timer fires or any service is called. runtime/cut/hold.hpp has the shards' side.
#pragma once

#include <functional>

#include "gateway/dispatch/calls.hpp"

namespace tandem::gateway {

enum class Settled : std::uint8_t {
    wholly,
    in_part,  // Processes kept sending each other messages, and could not be waited for any longer.
    unknown,  // Some shard did not answer. The cluster may still be held, and another release goes on from here.
};

// Every shard must have finished its restore.
void release_and_settle(Calls& calls, std::function<void(Settled)> done);

}  // namespace tandem::gateway
