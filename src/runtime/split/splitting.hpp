// A shard's part in splits (journal/splitting-shards.md). Every shard logs each round of them, and a parent then
//
//   divides     It sets aside the processes that it no longer owns as a *half* (half.hpp). The child's copy on the same
//               node takes that when the child's log says so.
//   hands over  The child then runs, but holds its sends. The parent lets them go when what those processes had sent
//               before is confirmed, so that the order for each pair carries through.
//   releases    Until three of the child's members have saved it, the half can be had again only by replaying the
//               parent. So no copy of the parent takes a snapshot between its split and its release.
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

struct Half;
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
        std::string seed;                          // Empty, unless the split needs older rules.
        std::optional<std::vector<ShardId>> held;  // What the child was last told.
    };

    Layout layout;
    std::optional<Bequest> bequest;
    HeldSends held;
    // From the split until the release. No snapshot is taken meanwhile, so none has this.
    bool is_child_dependent = false;
    std::shared_ptr<Half> half;  // No part of the state. It stays until the host says what is to become of it.
};

void on_split(Turn& turn, const event::Split& split);
void on_split(Turn& turn, const event::NewSplits& news);
void on_split(Turn& turn, const event::SplitInPlace& split);
// Throws std::runtime_error unless the workspace has the shard's half.
void on_inherit(Turn& turn);
void on_release(Turn& turn);
void on_handover(Turn& turn, const letter::Handover& handover);
void hand_over(Turn& turn, const event::Confirmed& confirmed);

[[nodiscard]] const Layout& layout_of(const ShardState& shard, const Workspace& workspace);
[[nodiscard]] Ownership ownership_of(const ShardState& shard, const Workspace& workspace);
// Processes or their sends are still changing hands.
[[nodiscard]] bool is_handing_over(const ShardState& shard, const Workspace& workspace);
// That, or the child has yet to save.
[[nodiscard]] bool is_in_a_split(const ShardState& shard, const Workspace& workspace);
// A child that has yet to get its parent's half.
[[nodiscard]] bool is_unborn(const ShardState& shard, const Workspace& workspace);
[[nodiscard]] bool may_take_snapshot(const ShardState& shard);

void save_splitting(const ShardState& shard, Buffer& out);
void load_splitting(ShardState& shard, wire::Reader& in, const Workspace& workspace);

}  // namespace tandem::runtime
