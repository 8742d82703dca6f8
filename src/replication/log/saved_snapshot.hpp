// The snapshot that one copy has on its own disk: where it stands, and what may be built on it.
#pragma once

#include <optional>

#include "replication/context.hpp"

namespace tandem {

struct ShardSnapshot {
    Position position;
    BinPtr state;
    Position extends;         // {0, 0} unless it is an increment.
    wire::Fixed64 digest{};   // As in from_node::Snapshot, if this box's node took it.
    wire::Fixed64 patches{};  // The ticket of the FetchPatch for which it was taken, if any.

    [[nodiscard]] bool is_whole() const { return extends == Position{}; }
};

class SavedSnapshot {
public:
    struct Wanted {
        LogIndex from{};  // It must stand at or after this entry.
        bool is_whole = false;
    };

    SavedSnapshot(LaneContext& lane, ShardId shard) : lane_(lane), shard_(shard) {}

    // An earlier run left one there.
    void inherit(Position position, std::uint64_t bytes) {
        position_ = position;
        base_bytes_ = bytes;
    }
    [[nodiscard]] Position position() const { return position_; }
    [[nodiscard]] std::uint64_t base_bytes() const { return base_bytes_; }  // 0 if it is not known.
    // One that follows from this copy's own log.
    void save(const ShardSnapshot& snapshot);
    // One from another box, for a copy that had no state. Its log has a gap until the disk reports the save.
    void install(const ShardSnapshot& snapshot);
    void on_saved(Position position) {
        if (installing_ == position) installing_.reset();
    }
    // The copy has lost its state.
    void abandon() {
        installing_.reset();
        wanted_.reset();
    }
    [[nodiscard]] bool is_installing() const { return installing_.has_value(); }
    // Of the latest that this run has given to the disk.
    [[nodiscard]] Position last_saved() const { return last_saved_; }

    // For a copy whose node cannot be asked for a snapshot. The wish stands until `save` is given one that will do.
    void want(Wanted wanted) {
        const Wanted earlier = wanted_.value_or(wanted);
        wanted_ = {std::max(earlier.from, wanted.from), earlier.is_whole || wanted.is_whole};
    }
    [[nodiscard]] const std::optional<Wanted>& wanted() const { return wanted_; }

    // A spare cannot tell how long its replay would take, so an executing copy tells it: too long from before the
    // snapshot that this one last replaced, or from the first half of the entries of which this one's node last said
    // so.
    void note_long_replay(LogIndex through);
    [[nodiscard]] LogIndex overdue_before() const { return overdue_before_; }

    // It is trusted from when it is loaded until some doubt falls on it.
    void set_trusted(bool is_trusted) { is_trusted_ = is_trusted; }
    // Where it stands, if another box may send an increment to it. Otherwise {0, 0}.
    [[nodiscard]] Position for_others_to_extend() const;
    // Whether a spare may add so much. Increments add up to half of their base, as a node's own do. What was installed
    // rests on one member's word, so nothing is built on it.
    [[nodiscard]] bool has_room_for(std::uint64_t bytes) const {
        return base_bytes_ != 0 && 2 * (increment_bytes_ + bytes) <= base_bytes_;
    }

    // For erasing. The base is {0, 0} unless `save` was given it in this run.
    [[nodiscard]] Position base() const { return base_; }
    // The shard's latest in the map. Its number is 0 if there is none.
    [[nodiscard]] const Erasure& erasure() const { return erasure_; }
    void follow(const Erasure& erasure) { erasure_ = erasure; }
    // For each entry too. A recovery may need erased ones, from a disk that has yet to be purged.
    void note_stored(Position position) {
        if (position <= erasure_.through && erasure_.number != 0) [[unlikely]]
            lane_.store.take_back_purge(erasure_.number);
    }

private:
    void write(const ShardSnapshot& snapshot);

    LaneContext& lane_;
    ShardId shard_;
    bool is_trusted_ = false;
    Position position_;
    Position last_saved_;
    std::uint64_t base_bytes_ = 0;
    std::uint64_t increment_bytes_ = 0;
    std::optional<Wanted> wanted_;
    LogIndex overdue_before_{};
    LogIndex long_replay_through_{};
    Position base_;
    std::optional<Position> installing_;
    Erasure erasure_;
};

}  // namespace tandem
