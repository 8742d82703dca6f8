// `tandem replay NAME`: runs a process's shard again from a snapshot, and tells what that process did at each
// event. It only reads the disks, so it is safe beside a running cluster, and it runs the handlers in the calling
// thread, so a debugger can step through them: `break tandem_replay_event if number == 7`.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "replication/repair/chain.hpp"
#include "runtime/node_core.hpp"

namespace tandem {

struct ReplayOptions {
    std::string process;
    bool json = false;        // An object on each line, in place of text for people.
    bool run_faults = false;  // Run the last event that parked the process, so that a debugger catches the crash.
    std::function<void(std::string_view line)> say;    // Lines hold users' text as it is.
    std::function<void(std::string_view doubt)> warn;  // Where the story may not be the whole truth.
    // With neither of these it starts at the latest snapshot. Otherwise at `since`, or as early as it can.
    std::optional<WallTime> since;
    std::optional<WallTime> at;
    ModuleHash numbering{};  // JSON gives enumerators the numbers that they have in this module, if one is given.
};

// From whichever of these boxes' data folders has the shard furthest. Throws std::runtime_error, saying why, if none
// has it or if the replay cannot reach the end of the log.
void replay_from_disk(const std::vector<std::filesystem::path>& data_folders, ReplayOptions options);

void replay_chain(ShardId id, const Chain& chain, Position committed, const NodeOptions& node,
                  const ReplayOptions& options);

}  // namespace tandem
