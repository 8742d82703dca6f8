// A deploy looks at every process of a shard, and no entry may take that long. So each of its requests goes only a
// bounded way, and is answered Unfinished until the walk is over (journal/deploys-in-slices.md).
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Work is counted in the bytes of state that could be converted meanwhile. It follows from the log alone.
namespace work {
inline constexpr std::int64_t slice = 512 * limits::kib;  // About a millisecond, or ten if a struct changes.
inline constexpr std::int64_t look = 64;

inline std::int64_t of_converting(std::size_t bytes) {
    constexpr std::int64_t beside_the_bytes = 512;
    return beside_the_bytes + static_cast<std::int64_t>(bytes);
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
bool walk_on(const Turn& turn, Walk& walk, std::int64_t budget, const auto& visit) {
    if (walk.left != 0) resume_walk(turn, walk);
    while (walk.left != 0 && budget > 0) budget -= work::look + visit(--walk.left);
    if (walk.left == 0) walk = {};
    return walk.left == 0;
}

}  // namespace tandem::runtime
