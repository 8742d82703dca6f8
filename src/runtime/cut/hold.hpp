// A shard is *held* from the start of a restore until its release. It runs no handler and sends nothing, and the
// clock by which its keys, replies and records expire stands still.
//
// An admin may tell a held shard what was called off after the backup: it keeps such inputs as mail, and takes kills
// and erasures. Every shard is then *settling* for a while after its release. It runs mail and messages, but fires no
// timer, gives out no call and takes no input until the news has spread (gateway/dispatch/settling.hpp).
#pragma once

#include <string>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tandem::runtime {

struct Hold {
    enum class Phase : std::uint8_t { loading, failed, loaded };

    wire::Fixed64 backup{};
    WallTime served;
    Phase phase = Phase::loading;
    std::uint64_t received = 0;  // Bytes of its stream.
    std::string partial_item;
    Duration postponement{};  // From the served times of the latest item::Head to this shard's.
};

// A shard that is half loaded cannot tell whether an input repeats an erased one. Before `since::guarded_erasures`, it
// takes that to be so if both of these hold when the loading ends.
struct SeenInRestore {
    bool input = false;
    bool erased_producer = false;
    friend bool operator==(const SeenInRestore&, const SeenInRestore&) = default;
};

}  // namespace tandem::runtime
