// Knows which shards still need which journal segments, and keeps the journal near its target size by choosing when
// each shard should give a snapshot: as late as possible, and at an even pace. No I/O. Its clock is bytes written.
// Snapshots may write only two thirds as much as the journal does. Where they need more, the journal grows.
// To make up for a time in which they gave way, or on a disk that is short of room, they may write more.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/fifo.hpp"
#include "io/storage/free_space.hpp"
#include "io/storage/scan.hpp"
#include "io/storage/snapshot_files.hpp"

namespace tandem::storage {

class Retention {
public:
    // Tells a save from those before and after it, and from drops.
    using Stamp = std::uint64_t;

    struct Overdue {
        Serial segment = 0;
        std::vector<ShardId> shards;
    };

    explicit Retention(std::uint64_t target_bytes) : target_(static_cast<Clock>(target_bytes)) {}

    // The target, or more while snapshots are too large to keep to it.
    [[nodiscard]] std::uint64_t lap_bytes() const;

    // What snapshots must be let write for each byte of the journal, however slow the disk is. It rises as the journal
    // outgrows its usual size, which so stays within about one and a half times that.
    [[nodiscard]] double least_share() const;
    // On a full disk the journal may stand still, and so would its trimming. Each such call then allows one more turn.
    void note_space(FreeSpace space);

    // Entries go to this segment from now on.
    void begin_segment(Serial serial);
    void note_entry(ShardId shard, Position position) {
        Pin& pin = (*current_)[shard];
        pin = {std::max(pin.highest, position), stamp_};
    }
    void note_written(std::uint64_t bytes);
    // Takes on what an earlier run left, except for what was replaced or dropped meanwhile.
    void inherit(const Survey& survey, const std::vector<SnapshotOutline>& snapshots);

    Stamp begin_save(ShardId shard, std::uint64_t bytes);
    // False if the shard was dropped meanwhile.
    bool end_save(ShardId shard, Stamp stamp, Position position);
    void drop(ShardId shard);

    [[nodiscard]] std::size_t shard_count() const { return shards_.size(); }
    [[nodiscard]] bool is_saving(ShardId shard) const;
    // The shard holds at least half a lap of the journal, so a save now can take the place of its next turn.
    [[nodiscard]] bool is_ripe(ShardId shard) const;
    [[nodiscard]] bool needs(ShardId shard, Serial segment) const;
    [[nodiscard]] std::vector<ShardId> shards_that_need(Serial segment) const;
    // True, once, if the segment is closed and no shard needs it.
    bool release(Serial segment);
    // The next shard to ask for a snapshot, when its turn has come.
    std::optional<ShardId> next_to_ask();
    // The oldest segment, if it is held only by shards that were asked long ago. Their entries should be copied
    // forward.
    [[nodiscard]] std::optional<Overdue> overdue() const;
    void note_copied(const Overdue& copied);

private:
    using Clock = std::int64_t;

    struct Pin {
        Position highest;
        Stamp touched = 0;
    };
    struct Segment {
        Clock start = 0;
        ByShard<Pin> pins;
    };
    struct Shard {
        std::optional<Position> snapshot;
        std::optional<Clock> first_asked;  // Both since its last snapshot.
        std::optional<Clock> last_asked;
        unsigned saves_in_flight = 0;
        Stamp dropped = 0;
        Clock last_bytes = 0;  // Of its latest save, if that is known.
        Clock prepaid = 0;     // For the save that it has been asked for.
    };
    struct Turn {
        ShardId shard = 0;
        Serial oldest_segment = 0;
    };

    [[nodiscard]] Clock patience() const { return static_cast<Clock>(lap_bytes() / 4) + 1; }
    [[nodiscard]] Clock deadline_of(const Segment& segment) const { return segment.start + target_; }
    [[nodiscard]] Clock expected_bytes(const Shard& shard) const {
        return shard.last_bytes != 0 ? shard.last_bytes : mean_bytes_;
    }
    // By what part of itself the journal exceeds the size that it has while the disk has time for the snapshots.
    [[nodiscard]] double overgrowth() const;
    // What snapshots may write for each byte of the journal.
    [[nodiscard]] double share() const;
    void charge(Clock bytes);
    void estimate_sizes();
    void plan();

    const Clock target_;
    double debt_ = 0;  // Bytes of snapshots that the journal has yet to make up for.
    Clock mean_bytes_ = 0;
    Clock snapshot_bytes_of_a_lap_ = 0;
    FreeSpace space_ = FreeSpace::ample;
    Clock now_ = 0;
    Stamp stamp_ = 0;
    std::map<Serial, Segment> segments_;
    ByShard<Pin>* current_ = nullptr;
    ByShard<Shard> shards_;
    Fifo<Turn> turns_;
    double asks_per_byte_ = 0;
    double asks_due_ = 0;
};

}  // namespace tandem::storage
