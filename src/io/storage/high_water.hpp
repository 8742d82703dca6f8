// The high-water mark: how far each shard's log has gone on this disk, kept in files of its own. A journal that has
// lost its tail looks like one that ended there, so only the mark can tell that synced entries are missing.
//
// No commit waits for it. It trails the journal by a moment and never runs ahead, so a torn write raises no alarm.
// For that moment it lists the segments in use, each before its first write, so that the loss of one shows too.
#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <thread>
#include <vector>

#include "base/os/worker.hpp"
#include "io/storage/pages.hpp"
#include "io/storage/scan.hpp"

namespace tandem::storage {

struct ShardPosition {
    ShardId shard = 0;
    Position position;
};

// Every call may come from any thread.
class HighWater {
public:
    // Reads the mark that an earlier run left. If one `is_expected` and there is none, anything may have been lost.
    HighWater(Folder folder, bool is_expected, os::Worker::OnFailure on_failure);

    // The furthest that this disk may have reported as synced or saved.
    [[nodiscard]] Position of(ShardId shard) const;
    // The same, for earlier runs alone. Exact once `settle` has been called.
    [[nodiscard]] Position inherited(ShardId shard) const;
    // Compares what earlier runs left with their mark.
    void settle(const Survey& survey);

    // The segment is synced up to `end`, with those entries in it, and no earlier one will be written again.
    void note_synced(Serial segment, std::uint64_t end, std::span<const ShardPosition> entries);
    void note_saved(ShardId shard, Position position);
    void drop(ShardId shard);

    // As in Store. What it has seen of other disks is written with the next mark, and causes no write of its own.
    [[nodiscard]] DiskAge age() const { return {age_at_start_, age_}; }
    bool witness(BoxId box, DiskAge age);

    // No segment that an earlier run made, though its file be missing, has a higher serial.
    [[nodiscard]] Serial highest_inherited_segment() const;
    // These two block. The first comes before any write to the segment, and the second before its file goes.
    void add_segment(Serial serial, std::uint64_t allocated);
    void remove_segment(Serial serial);

private:
    // A segment that may have entries beyond the mark, which lie after `marked`.
    struct Tail {
        Serial serial = 0;
        std::uint64_t allocated = 0;
        std::uint64_t marked = 0;
    };
    struct Stored;
    struct Positions {
        std::map<ShardId, Position> by_shard;
        Position others;

        [[nodiscard]] Position of(ShardId shard) const;
        void raise(ShardId shard, Position position);
    };

    bool load();
    [[nodiscard]] bool has_lost_a_tail(const Survey& survey) const;
    void note_change();
    Stored take_changes();
    void write();
    void keep_writing(const std::stop_token& stop);

    const Folder folder_;
    WriteNumber age_at_start_ = 0;
    std::atomic<WriteNumber> age_ = 0;  // Of the latest mark that is on disk.

    mutable std::mutex mutex_;
    std::condition_variable_any on_change_;
    Positions inherited_;
    Positions own_;
    std::vector<Tail> inherited_tails_;
    std::vector<Tail> own_tails_;
    std::set<ShardId> dropped_;  // In this run.
    std::map<BoxId, DiskAge> witnessed_;
    bool is_written_ = true;

    std::mutex writing_;  // Guards the next two, and is taken before `mutex_`.
    WriteNumber writes_ = 0;
    std::array<std::optional<std::vector<Tail>>, 2> tails_on_disk_;  // In each file, once this run has written it.

    std::jthread writer_;
};

}  // namespace tandem::storage
