// Has every copy of every shard save a new base and forget its earlier log, so that none replays an earlier protocol
// again. An erasure does just that, in 0.6.1 too, so this erases names that no process has (journal/migration.md).
#pragma once

#include "protocol/erasure.hpp"
#include "tools/cli/session.hpp"

namespace tandem::cli {

// Why the shards cannot take the order now, in words. Empty if they can.
std::optional<std::string> find_obstacle_to_bases(const boost::json::value& status);

// Every new base then has the protocol that the cluster runs now. A box has saved its own once it has finished the
// erasure that this returns. Throws if there is still an obstacle after the session's timeout.
ErasureNumber order_new_bases(Session& session);

// Waits for as long as a running box is saving. Returns the boxes that are away.
std::vector<std::string> await_new_bases(Session& session, ErasureNumber erasure);

}  // namespace tandem::cli
