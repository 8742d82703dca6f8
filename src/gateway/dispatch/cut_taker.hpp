// Leads every shard through the steps of one consistent cut, which runtime/cut/cuts.hpp describes. If its gateway
// dies, the shards drop the cut when its lease runs out. Does no I/O.
#pragma once

#include <functional>
#include <set>

#include "gateway/dispatch/dispatcher.hpp"

namespace tandem::gateway {

struct TakenCut {
    CutId id{};
    Layout layout;
    WallTime time;                     // By the shards' clock, which never steps back. No shard has cut later.
    std::string problem;               // If it is not empty there is no cut, and trying again is safe.
    std::vector<std::uint64_t> units;  // For each shard, how far its cursor will go.
    std::vector<ModuleHash> modules;   // Those that a backup may need. The last is running.
    std::set<ModuleHash> running;      // On any shard. There are two in the middle of a deploy.
};

// `id` must be random. A split undoes a cut that is being taken, and the next id is then tried.
// Afterwards any gateway can read the cut with request::ReadCut.
void take_cut(Dispatcher& dispatcher, CutId id, const CutContents& contents, std::function<void(const TakenCut&)> done);
// The same for a query, with its encoded plan. The cut then has only its id, its layout and its problem.
void take_cut_for_query(Dispatcher& dispatcher, CutId id, std::string plan, std::function<void(const TakenCut&)> done);

// For `keep` and `drop`, which need no answer.
void tell_every_shard(Calls& calls, CutId id, CutStep step);

inline constexpr std::string_view cut_is_lost =
    "a shard no longer has its part of the cut, because it was unread for too long or the shard has moved. Try again";

}  // namespace tandem::gateway
