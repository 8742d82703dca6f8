// A shard's part in splits (journal/splitting-shards.md). Every shard logs each round of them, and a parent then
//
//   forks       It saves the processes that it no longer owns as a *seed*, sends that to the child, and drops them.
//   hands over  The child runs once it has the seed, but holds its sends. The parent lets them go when what those
//               processes had sent before is confirmed, so that the order for each pair carries through.
//
// Nothing is forwarded. A sender addresses its unconfirmed letters again under their old numbers, and the child
// inherits the numbers that its parent had taken.
#pragma once

#include <optional>
#include <string>

#include "base/layout.hpp"
#include "protocol/node_frames.hpp"
#include "runtime/state/letters.hpp"

namespace tandem::runtime {

struct ShardState;
struct Turn;
struct Workspace;

// A shard has one from the first split that it hears of.
struct Splitting {
    // A parent's, until its child holds no more sends.
    struct Bequest {
        ShardId child = 0;
        LogIndex forked_at{};
        SendNumber through = 0;                    // Of all that was sent before the fork.
        std::string seed;                          // Empty once the child has committed it.
        std::optional<std::vector<ShardId>> held;  // What the child was last told.
    };
    // A child's, until its seed is whole.
    struct Arrival {
        wire::Fixed64 checksum{};
        std::string bytes;
    };

    Layout layout;
    std::optional<Bequest> bequest;
    Arrival arrival;
    HeldSends held;
};

void on_split(Turn& turn, const event::Split& split);
void on_reseed(Turn& turn, const event::Reseed& reseed);
void on_new_splits(Turn& turn, const event::NewSplits& news);
void on_seed(Turn& turn, const letter::Seed& part);
void on_handover(Turn& turn, const letter::Handover& handover);
void hand_over(Turn& turn, const event::Confirmed& confirmed);

[[nodiscard]] const Layout& layout_of(const ShardState& shard, const Workspace& workspace);
[[nodiscard]] Ownership ownership_of(const ShardState& shard, const Workspace& workspace);
[[nodiscard]] bool is_in_a_split(const ShardState& shard, const Workspace& workspace);
// Appends output::Send frames, which must go before any other to the child.
void append_seed(const ShardState& shard, Buffer& outputs);

void save_splitting(const ShardState& shard, Buffer& out);
void load_splitting(ShardState& shard, wire::Reader& in, const Workspace& workspace);

}  // namespace tandem::runtime
