// One list answers whether a position is part of this cluster's history. Disks can go back, so no counter can. The
// cluster therefore draws a random *branch* at every cold start and every accepted loss, the map lists the latest, and
// each shard logs where it left each one. Consumers' ids, producers' timelines and clients' marks all name a branch.
// journal/branches.md has the design.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tandem {

using BranchId = wire::Fixed64;  // Zero for the time before protocol 11.

// Roughly the microsecond at which a consumer's record was kept. It rises with each record of a shard, and on into its
// children.
using Stamp = std::uint64_t;

// Above the time, a stamp counts the restores behind it. So a restored cluster's records follow every record of the
// one that was backed up, even if that runs on.
inline constexpr Stamp stamps_per_restore = Stamp{1} << 53U;

// The stamp of that time, with as many restores as `other` has.
inline Stamp stamp_like(Stamp other, WallTime time) {
    return other - other % stamps_per_restore +
           static_cast<Stamp>(time.time_since_epoch().count()) % stamps_per_restore;
}

struct Branch {
    static constexpr std::uint8_t runs = 64;  // As many as a client's mark has room for.
    static constexpr std::size_t most_in_map = 64;

    BranchId id{};
    std::uint8_t run = 0;  // Drawn at a cold start, and never the same as the run before.
    bool follows_loss = false;
    friend bool operator==(const Branch&, const Branch&) = default;
};

// A branch as one shard has had it.
struct LoggedBranch {
    enum class State : std::uint8_t {
        own,
        restored,  // An ancestor of the one that was backed up.
        cut,       // The one that was backed up.
    };

    Branch branch;
    State state = State::own;
    // The times of its first and last entries. It has ended before it began if the shard logged nothing in it.
    WallTime began;
    WallTime ended = WallTime::max();
    Stamp shared_through = ~Stamp{0};  // The shard has all records that this branch had up to here.
    Stamp next_after = ~Stamp{0};      // Whatever else it has lies beyond here. For a cut, its last record does not.

    [[nodiscard]] bool has_entries() const { return began <= ended; }
    // Makes it true of another shard's processes as well.
    void join(const LoggedBranch& other) {
        shared_through = std::min(shared_through, other.shared_through);
        next_after =
            state == State::cut ? std::max(next_after, other.next_after) : std::min(next_after, other.next_after);
    }
    friend bool operator==(const LoggedBranch&, const LoggedBranch&) = default;
};
using LoggedBranches = std::vector<LoggedBranch>;  // Oldest first, and the last is the present one.

namespace request {

// For every shard. Answered by Branches, or by Pauses until the shard has logged a branch.
struct ListBranches {};

}  // namespace request

namespace answer {

struct Branches {
    LoggedBranches branches;
};

}  // namespace answer
}  // namespace tandem
