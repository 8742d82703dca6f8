// Where one node's runs were killed from outside, as by a cgroup's limit on memory. A step that brings this on itself
// would do so in every replay, and the node's shards would never run. See GuardOptions in host/node/guard.hpp.
#pragma once

#include <cstdint>
#include <deque>

#include "base/os/child.hpp"

namespace tandem {

class KillHistory {
public:
    // Adds what the next run needs to its command. `status` is waitpid(2)'s, and `running` is from the ended run's
    // pipe.
    void prepare_successor(int status, std::uint64_t running, os::Command& command);

private:
    bool was_ever_killed_ = false;
    std::deque<std::uint64_t> killed_in_;  // The latest steps and chores.
};

}  // namespace tandem
