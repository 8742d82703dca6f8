// The snapshot that one copy has on its own disk: where it stands, and what may be built on it.
#pragma once

#include <optional>

#include "replication/context.hpp"

namespace tandem {

struct ShardSnapshot {
    Position position;
    BinPtr state;
    Position extends;        // {0, 0} unless it is an increment.
    wire::Fixed64 digest{};  // As in from_node::Snapshot, if this box's node took it.

    [[nodiscard]] bool is_whole() const { return extends == Position{}; }
};

class SavedSnapshot {
public:
    SavedSnapshot(LaneContext& lane, ShardId shard) : lane_(lane), shard_(shard) {}

    // One that follows from this copy's own log.
    void save(const ShardSnapshot& snapshot);
    // One from another box, for a copy that had no state. Its log has a gap until the disk reports the save.
    void install(const ShardSnapshot& snapshot);
    void on_saved(Position position) {
        if (installing_ == position) installing_.reset();
    }
    void forget_install() { installing_.reset(); }
    [[nodiscard]] bool is_installing() const { return installing_.has_value(); }
    // Of the latest that this run has given to the disk.
    [[nodiscard]] Position last_saved() const { return last_saved_; }

    // It is trusted from when it is loaded until some doubt falls on it.
    void set_trusted(bool is_trusted) { is_trusted_ = is_trusted; }
    // Where it stands, if another box may send an increment to it. Otherwise {0, 0}.
    [[nodiscard]] Position for_others_to_extend() const;

    // For erasing. The base is {0, 0} unless `save` was given it in this run.
    [[nodiscard]] Position base() const { return base_; }
    void note_stored(Position position) { oldest_stored_ = std::min(oldest_stored_.value_or(position), position); }
    void on_purge() { oldest_stored_.reset(); }
    [[nodiscard]] bool has_stored_anything_through(Position position) const {
        return oldest_stored_ && *oldest_stored_ <= position;
    }

private:
    void write(const ShardSnapshot& snapshot);

    LaneContext& lane_;
    ShardId shard_;
    bool is_trusted_ = false;
    Position last_saved_;
    Position base_;
    std::optional<Position> installing_;
    std::optional<Position> oldest_stored_;  // Of entries too.
};

}  // namespace tandem
