// Finds the process whose handlers have put its shard far behind, whatever the number of its events. A Pace comes too
// late for work that is in the log already, so this acts in the middle of an entry. It goes by processor time, and the
// replay stays a function of the log because the entry's transcript says where it acted (line::Overran).
// A backup that has run ahead of that transcript may act elsewhere, and is then loaded again. So the bound is far above
// what a paced process takes (journal/slow-handlers.md).
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "base/ids.hpp"

namespace tandem::runtime::protocol_10 {

class Overruns {
public:
    // True if the process must now wait. `now` is the logged time, which pays its debt off.
    bool charge(std::string_view process, WallTime now, Duration sample);
    // For an input. All of a shard's have one debt, since they are cut short only as a last resort.
    // If they have overrun, returns how many such inputs a process may take between two Ticks.
    std::optional<std::uint32_t> charge_inputs(ShardId shard, WallTime now, Duration sample, bool is_limited_already);

private:
    WallTime& paid_off_at(std::uint64_t debtor);

    boost::unordered_flat_map<std::uint64_t, WallTime> paid_off_at_;  // By the hash of the name, or by shard.
};

}  // namespace tandem::runtime::protocol_10
