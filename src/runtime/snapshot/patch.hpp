// How a copy that has run entries which were then dropped is *mended*. It lists what those entries changed. A sound
// copy makes a *patch*: one layer with the shard's tables, all that is listed, and all that it has changed itself since
// the two logs parted. Everything else is as both had it then, so the first copy keeps it
// (journal/deposed-primaries.md).
#pragma once

#include "runtime/snapshot/change_history.hpp"
#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

struct ChangeList {
    LogIndex after{};
    Changes changes;

    [[nodiscard]] std::string encode() const;
    // Empty if it is malformed. It leaves out the places from `end` on.
    static std::optional<ChangeList> decode(ByteView bytes, std::size_t end);
};

// What a copy that is being mended has left.
struct Remains {
    ShardState& shard;
    Changes stale;

    [[nodiscard]] bool has_process(std::size_t place) const {
        return place < shard.processes.size() && !stale.processes.contains(place);
    }
    [[nodiscard]] bool has_key(KeyNumber number) const {
        return number >= shard.keys.first_number() && number < std::min(shard.keys.end_number(), stale.first_key);
    }
};

}  // namespace tandem::runtime
