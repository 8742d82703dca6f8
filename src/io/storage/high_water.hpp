// The high-water mark: how far each shard's log has gone on this disk, kept in files of its own. A journal that has
// lost its tail looks like one that ended there, so only the mark can tell that synced entries are missing.
//
// It is written after each write of the journal, so a torn write raises no alarm, and before that write is reported as
// synced, so damage never passes for a torn write. It also lists the segments in use, each before its first write.
#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <thread>
#include <vector>

#include "io/storage/completions.hpp"
#include "io/storage/pages.hpp"
#include "io/storage/scan.hpp"
#include "protocol/ages_told.hpp"

namespace tandem::storage {

struct ShardPosition {
    ShardId shard = 0;
    Position position;
    friend bool operator==(const ShardPosition&, const ShardPosition&) = default;
};

// Every call may come from any thread.
class HighWater {
public:
    // Reads the mark that an earlier run left. If one `is_expected` and there is none, anything may have been lost.
    HighWater(Folder folder, bool is_expected, Completions& completions);

    // The furthest that this disk may have reported as synced or saved.
    [[nodiscard]] Position of(ShardId shard) const;
    // The same, for earlier runs alone. Exact once `settle` has been called.
    [[nodiscard]] Position inherited(ShardId shard) const;
    // Compares what earlier runs left with their mark: first each snapshot, and then the journal.
    void note_found(ShardId shard, Position position);
    void settle(const Survey& survey);
    // As in Store.
    [[nodiscard]] std::optional<Position> inherited_reach(ShardId shard) const;

    // For each write of the journal. The first takes its entries' positions, and leaves other memory in their place.
    void note_started(std::vector<ShardPosition>& entries);
    // The second blocks until the mark says that the segment is synced up to `end`. No earlier one is written again.
    void mark_synced(Serial segment, std::uint64_t end);
    void note_saved(ShardId shard, Position position);
    void drop(ShardId shard);

    // As in Store.
    void note_committed(ShardId shard, Position position);
    [[nodiscard]] Position committed(ShardId shard) const;
    [[nodiscard]] DiskAge age() const { return {age_at_start_, age_}; }
    [[nodiscard]] std::uint64_t age_told_before(BoxId witness) const {
        return told_before_.greatest_to(witness, age_at_start_);
    }
    std::uint64_t confide_in(const std::vector<BoxId>& witnesses);
    bool witness(BoxId box, DiskAge age);
    [[nodiscard]] std::uint64_t witnessed(BoxId box) const;
    void doubt(ShardId shard, Position until);
    void skip_age_to(std::uint64_t age);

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
        ByShard<Position> by_shard;
        Position others;

        [[nodiscard]] Position of(ShardId shard) const;
        void raise(ShardId shard, Position position);
    };

    bool load();
    [[nodiscard]] bool has_lost_a_tail(const Survey& survey) const;
    void note_change();
    void note_change_that_can_wait();
    [[nodiscard]] Stored contents() const;
    void write(bool is_older);
    void keep_writing(const std::stop_token& stop);

    const Folder folder_;
    WriteNumber age_at_start_ = 0;
    AgesTold told_before_;
    std::atomic<WriteNumber> age_ = 0;  // Of the latest mark that is on disk.

    mutable std::mutex mutex_;
    std::condition_variable_any on_change_;
    Positions inherited_;
    Positions found_;  // In the files of earlier runs.
    bool is_settled_ = false;
    Positions own_;
    std::vector<ShardPosition> in_flight_;  // Of the journal's latest write, which may not be synced yet.
    Positions committed_;
    std::vector<Tail> inherited_tails_;
    std::vector<Tail> own_tails_;
    std::set<ShardId> dropped_;  // In this run.
    std::map<BoxId, DiskAge> witnessed_;
    AgesTold told_;
    WriteNumber least_age_ = 0;
    std::uint64_t marks_begun_ = 0;
    bool is_writer_idle_ = false;  // Only then need news that can wait wake it.
    // These three are about what no file has yet.
    bool has_news_ = false;
    bool is_urgent_ = false;
    bool is_older_ = false;  // Some of the news is of this disk.

    std::mutex writing_;  // Guards the next four, and is taken before `mutex_`.
    WriteNumber writes_ = 0;
    std::uint64_t newest_file_ = 0;
    std::array<std::optional<os::File>, 2> files_;
    std::array<std::optional<std::vector<Tail>>, 2> tails_on_disk_;  // In each file, once this run has written it.

    std::jthread writer_;  // For what no write of the journal takes along in time.
};

}  // namespace tandem::storage
