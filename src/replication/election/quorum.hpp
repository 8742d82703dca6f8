// Whether a claim has heard enough boxes to be sure that one of them holds every committed entry, and that no earlier
// term can commit another.
#pragma once

#include <span>

#include "cluster/map/map.hpp"

namespace tandem {

// What one box has promised a claim. The claimant's own is among them.
struct Vote {
    BoxId box = 0;
    Epoch first_epoch{};
    Position reach;
    bool has_lost_entries = false;
};

enum class Quorum : std::uint8_t {
    reached,
    lacking,
    unsound,  // Every box of some line-up has answered or been removed, and three of their disks have lost entries.
};

// A commit is on three disks of its line-up. So each line-up needs answers from all but two, from hosts that have run
// ever since; or else from all, since any two disks may be old. Epochs before `from` are left out: the claimant holds
// an unbroken log up to an entry of that epoch, whose primary asked those.
Quorum quorum_of(const Map& map, const ShardPlan& plan, Epoch from, std::span<const Vote> votes);

// A box that has restarted votes in such a line-up only once its witnesses have answered (repair/own_disk.hpp).
bool may_have_three_bad_disks(const Map& map, const LineUp& line_up);

// For a log that stops short of what some voters hold. Those cannot vouch for it, and count as bad disks: each of the
// three that took part in a later commit would either reach further, or have lost something.
bool has_no_commit_beyond(Position end, const Map& map, const ShardPlan& plan, Epoch from, std::vector<Vote> votes);

// Whether the box of this lane, whose vote that is, has lost entries which some line-up may have committed.
bool has_bad_disk(const ShardPlan& plan, const Vote& vote);

// Whether no further answer can come.
bool has_heard_all(const Map& map, const ShardPlan& plan, Epoch from, std::span<const Vote> votes);

}  // namespace tandem
