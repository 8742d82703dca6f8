// Compresses the events of one shard's entries, in the compact form (patterns.hpp) or with LZ4 alone. The first wins on
// many small events, and the second on long texts and on names that keep recurring. So now and then it tries both, and
// then keeps to the better one. `unpack_events` reads either. From `since::compact_entries` on.
#pragma once

#include "base/buffer.hpp"

namespace tandem::compact {

inline constexpr char events_mark = 0x7D;  // No event has this tag.

// Such events are never packed.
bool is_read_by_lanes(ByteView events);

class EventPacker {
public:
    // Patterns cost time and bytes for each entry, so a shorter one than this is left to LZ4.
    explicit EventPacker(std::size_t least_bytes) : least_bytes_(least_bytes) {}

    // The result may lie in `scratch`.
    ByteView pack(ByteView events, Buffer& scratch);

private:
    std::size_t least_bytes_;
    unsigned until_trial_ = 0;
    bool prefers_compact_ = true;
};

}  // namespace tandem::compact
