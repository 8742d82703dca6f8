// Puts the frames of a packet into the compact form (protocol/compact/patterns.hpp): messages, requests, answers,
// pieces of snapshots and the rest. Entries are compressed already, and pass as they are. Each packet can be read by
// itself.
#pragma once

#include <algorithm>

#include "base/buffer.hpp"
#include "cluster/map/map.hpp"

namespace tandem {

bool has_several_zones(const Map& map);

// Packing takes about 0.1 µs for each frame, which a cluster in one zone is better off spending on its processes. One
// in several has narrower links, and pays for their bytes (journal/compact-form.md).
bool are_frames_worth_packing(const Map& map);

class PacketPacker {
public:
    explicit PacketPacker(std::size_t shortest_run) : shortest_run_(std::max<std::size_t>(shortest_run, 1)) {}

    // The same frames of peer::Any in the same order, with long runs of them within a peer::Packed. The result is
    // never longer, and is valid until the next call on this thread. Any thread may call it.
    [[nodiscard]] ByteView pack(ByteView frames) const;

private:
    std::size_t shortest_run_;
};

// The frames that went into a packet, for traces and tests.
std::string unpack_packet(ByteView packet);

}  // namespace tandem
