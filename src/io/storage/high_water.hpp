// The high-water mark: how far each shard's log has gone on this disk, kept in files of its own. A journal that has
// lost its tail looks like one that ended there, so only the mark can tell that synced entries are missing.
//
// It never runs ahead of the journal, so a torn write raises no alarm. It lists the segments in use, each before its
// first write, and their end pages vouch for what lies beyond it. So it may trail the journal by 50 ms. Before protocol
// 9 a program that knows no end page may open the disk, and each write then waits for its mark.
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
    // It rings the doorbell after each mark that a write may be waiting for.
    HighWater(Folder folder, bool is_expected, Completions& completions);

    // The furthest that this disk may have reported as synced or saved.
    [[nodiscard]] Position of(ShardId shard) const;
    // The same, for earlier runs alone. Exact once `settle` has been called.
    [[nodiscard]] Position inherited(ShardId shard) const;
    // A shard that has less than this may have had entries in a broken write of an earlier run.
    [[nodiscard]] Position torn_until(ShardId shard) const;
    // These two compare what earlier runs left with their mark, in this order. The first blocks.
    void examine_endings(const Survey& survey);
    void settle(const Survey& survey);

    // The segment is synced up to `end`, with those entries in it, and no earlier one will be written again.
    void note_synced(WriteNumber write, Serial segment, std::uint64_t end, std::span<const ShardPosition> entries);
    // The last of those writes that the mark on disk covers.
    [[nodiscard]] WriteNumber marked() const { return marked_; }
    void begin_to_trail();
    // Whether the disk has recorded that this run's writes are reported without waiting for the mark.
    [[nodiscard]] bool trails() const { return trails_; }
    // How long the mark that is being written has taken so far.
    [[nodiscard]] Duration unsynced_age(Instant now) const { return now - std::min(now, write_began_.load()); }
    void note_saved(ShardId shard, Position position);
    void drop(ShardId shard);

    // As in Store.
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
    // The segments of one run of the host in which the mark trailed.
    struct TrailingRun {
        Serial first = 0;
        Serial last = 0;
        friend bool operator==(const TrailingRun&, const TrailingRun&) = default;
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
    void note_change_that_can_wait();
    [[nodiscard]] Stored contents() const;
    void write(bool has_new_tails);
    void keep_writing(const std::stop_token& stop);

    const Folder folder_;
    Completions& completions_;
    std::atomic<WriteNumber> marked_ = 0;
    std::atomic<bool> trails_ = false;
    std::atomic<Instant> write_began_ = Instant::max();
    WriteNumber age_at_start_ = 0;
    AgesTold told_before_;
    std::atomic<WriteNumber> age_ = 0;  // Of the latest mark that is on disk.

    mutable std::mutex mutex_;
    std::condition_variable_any on_change_;
    Positions inherited_;
    Positions own_;
    Positions torn_;
    std::vector<TrailingRun> inherited_runs_;
    TailLoss inherited_ending_ = TailLoss::none;
    std::vector<Tail> inherited_tails_;
    std::vector<Tail> own_tails_;
    std::set<ShardId> dropped_;  // In this run.
    std::map<BoxId, DiskAge> witnessed_;
    AgesTold told_;
    WriteNumber synced_ = 0;
    WriteNumber least_age_ = 0;
    bool may_trail_ = false;
    // These three are about what no file has yet.
    bool has_news_ = false;
    bool is_urgent_ = false;
    bool is_older_ = false;  // Some of the news is of this disk.

    std::mutex writing_;  // Guards the next three, and is taken before `mutex_`.
    WriteNumber writes_ = 0;
    std::uint64_t newest_file_ = 0;
    std::array<std::optional<std::vector<Tail>>, 2> tails_on_disk_;  // In each file, once this run has written it.

    std::jthread writer_;
};

}  // namespace tandem::storage
