// An event that ran well once, and then fails on every copy, parks its process in the state from before it. What the
// event did stands: its records and replies come from the transcript, and its messages may have arrived. So a resume
// runs it only to rebuild the state. Where that could lose or repeat a message, the operator has to choose.
#pragma once

#include <optional>
#include <string>

#include "protocol/entry.hpp"

namespace tandem::runtime {

struct Process;
struct ShardState;

struct EarlierRun {
    std::string process;
    LogIndex entry{};
    WallTime began;
    // When the log parked the process. Until then, primaries went on from the state that is now lost.
    std::optional<WallTime> ended;
    SendNumber sends = 0;       // The number of that entry's parcels.
    bool is_delivered = false;  // A primary that had run the event saw them all confirmed.
    bool went_further = false;  // Other events of the process may have run after it.
    friend bool operator==(const EarlierRun&, const EarlierRun&) = default;

    // Whether a timer that the event sets may have fired already.
    [[nodiscard]] bool outlasted(Duration delay) const { return !ended || delay <= *ended - began; }
};

inline constexpr const char* event_has_run =
    "\nThe event had run before, so its handler is not deterministic. Its records and replies stand.";
inline constexpr const char* rerun_is_unsafe =
    "the event has run before, and Tandem cannot tell which of the process's messages have arrived since. "
    "`resume --again` may repeat messages and records, and `resume --skip` may also lose the event's own";

// Null unless the process is parked on such an event, or has just been resumed from it.
const EarlierRun* find_earlier_run(const ShardState& shard, std::string_view process);
// For a process that has just parked on such an event.
void note_earlier_run(ShardState& shard, const Process& process);
void forget_earlier_run(ShardState& shard, std::string_view process);

void update_earlier_runs(ShardState& shard, const event::Confirmed& confirmed);
void update_earlier_runs(ShardState& shard, const event::Park& park);

}  // namespace tandem::runtime
