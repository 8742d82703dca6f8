// A deploy looks at every process of a shard, and no entry may take that long. So each of its requests goes only a
// bounded way, and is answered Unfinished until the walk is over (journal/deploys-in-slices.md).
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Work is counted in the bytes of state that could be converted meanwhile. It follows from the log alone.
namespace work {
inline constexpr std::int64_t slice = 512 * limits::kib;  // About a millisecond, or ten if a struct changes.
inline constexpr std::int64_t look = 64;
inline constexpr std::int64_t unfinished = -1;  // The visit ends the slice, and the next slice repeats it.

inline std::int64_t of_converting(std::size_t bytes) {
    constexpr std::int64_t beside_the_bytes = 512;
    return beside_the_bytes + static_cast<std::int64_t>(bytes);
}

// Of a process that may be on disk. Whether it is differs from copy to copy, so it counts either way. A large state
// counts for less than its reading would take, since it is seldom on disk and more slices keep a shard bound for
// longer.
inline std::int64_t of_reading(std::int64_t bytes) {
    constexpr std::int64_t small_state = 2 * limits::kib;
    return 2 * look + std::min(bytes, small_state) / 2 + bytes / 16;
}
}  // namespace work

inline Walk begin_walk(const Turn& turn) {
    return {turn.shard.id, turn.layout().edition_of(turn.shard.id), turn.shard.processes.size()};
}
// Allows for the processes that have left the shard since the walk's last slice.
void resume_walk(const Turn& turn, Walk& walk);

// Calls `visit(place)`, which returns the work that it did, until `budget` is spent. True once the walk is over.
// It goes from the last place to the first, so it misses no process that was there at its beginning: a removal moves
// the last one down, and only a split renumbers them in any other way.
// `reads(place)` says whether the visit will read the record of a process at rest, so that many are fetched at once.
bool walk_on(const Turn& turn, Walk& walk, std::int64_t budget, const auto& visit, const auto& reads) {
    constexpr std::int64_t look_ahead = 256;
    const ProcessTable& processes = turn.shard.processes;
    if (walk.left != 0) resume_walk(turn, walk);
    for (auto fetched = walk.left; walk.left != 0 && budget > 0;) {
        const auto wanted = static_cast<std::uint64_t>(std::min(look_ahead, budget / work::look));
        while (processes.any_is_on_disk() && fetched != 0 && fetched + wanted > walk.left) {
            if (--fetched < walk.left && processes.rests(fetched) && reads(fetched)) processes.prefetch(fetched);
        }
        const std::int64_t done = visit(--walk.left);
        if (done == work::unfinished) {
            ++walk.left;
            return false;
        }
        budget -= work::look + done;
    }
    if (walk.left == 0) walk = {};
    return walk.left == 0;
}

bool walk_on(const Turn& turn, Walk& walk, std::int64_t budget, const auto& visit) {
    return walk_on(turn, walk, budget, visit, [](std::size_t /*place*/) { return true; });
}

}  // namespace tandem::runtime
