// A *deadline* is a timer of ctx.after_delivered. It becomes an ordinary timer once a roll call has shown that all mail
// from before its time has arrived, and its process has worked that off.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/layout.hpp"

namespace tandem::runtime {

struct Process;
struct ShardState;

// A group some of whose own letters were unsent at the latest roll call. Its deadlines are released only so far.
struct HeldGroup {
    std::string name;
    WallTime delivered_before;
    friend bool operator==(const HeldGroup&, const HeldGroup&) = default;
};

// The processes whose deadlines need another roll call. It follows from them, and so is in no snapshot.
class Deadlines {
public:
    // An empty time removes the process.
    void set(std::string_view process, std::optional<WallTime> time);
    // For a split: takes out the processes in that range.
    Deadlines take(Range range);
    [[nodiscard]] bool empty() const { return by_name_.empty(); }
    [[nodiscard]] WallTime earliest() const { return in_order_.empty() ? WallTime::max() : in_order_.begin()->first; }
    // In the order of their times.
    [[nodiscard]] std::vector<std::string> due_by(WallTime time) const;

private:
    std::map<std::string, WallTime, std::less<>> by_name_;
    std::set<std::pair<WallTime, std::string_view>> in_order_;  // The names are those of `by_name_`.
};

// The group's processes have been given every message that was sent to them before this.
WallTime delivered_before(const ShardState& shard, std::string_view group);

// Call after a change to the deadlines or the mail of a process that has timers.
void tend_deadlines(ShardState& shard, Process& process);
// For a process that has handled all the mail that it had when those up to `mark` were ripe.
void release_marked_deadlines(ShardState& shard, Process& process, WallTime mark);
// For a process that has been loaded.
void index_deadlines(ShardState& shard, const Process& process);
// A snapshot has its held groups after its processes, so their members must then be indexed again.
void index_held_deadlines(ShardState& shard);
// For one that ends or leaves the shard.
void forget_deadlines(ShardState& shard, const Process& process);
// After a roll call.
void release_deadlines(ShardState& shard);

}  // namespace tandem::runtime
