// Brings each child's copy together with its parent's on this lane (runtime/split/splitting.hpp has the other side).
//
//   1. The parent's node runs the split and sets a half aside. Once that entry is committed, the half goes to the
//      child's copy. The child's primary then logs an event::Inherit, and each other copy stops there until it has its
//      own.
//   2. Each member of the child saves a snapshot, and says so. Until then its disk counts as unbroken only while it has
//      the parent's files from before the split. A copy that no half can reach fetches a snapshot, as a joiner does.
//   3. Once every member has saved, the child is *weaned*. Three will do if the parent needs a snapshot for a repair.
//      The parent then logs an event::Release, and may take snapshots again.
//   4. The child moves to its own boxes. On those where it stays, it is loaded into a node of its own.
#pragma once

#include <functional>
#include <map>
#include <span>

#include "replication/context.hpp"

namespace tandem {

class Membership;

class Births {
public:
    // `touch` finds a membership, or gives null, and has the lane finish its turn.
    Births(LaneContext& lane, std::function<Membership*(ShardId)> touch) : lane_(lane), touch_(std::move(touch)) {}

    // In each turn while `has_births` is set, which it keeps up to date.
    void tend(std::span<Membership* const> memberships);
    // Returns the children that are now to be given nodes of their own.
    std::vector<Replica*> sweep(std::span<Membership* const> memberships);

private:
    // These are true while there is more to do.
    bool tend_parent(Membership& parent);
    bool tend_child(Membership& child);
    void report(const Membership& child);
    bool is_due_to_leave_its_parent(const Membership& child);
    bool has_waited(ShardId child, Duration patience);
    void find_half(Membership& child);
    void do_without_half(Membership& child, Membership* parent);

    LaneContext& lane_;
    std::function<Membership*(ShardId)> touch_;
    std::map<ShardId, Instant> waiting_since_;  // Children that wait for their parents.
    std::map<ShardId, Instant> unsettled_at_;   // Children on their parents' nodes, and when each last changed.
};

}  // namespace tandem
