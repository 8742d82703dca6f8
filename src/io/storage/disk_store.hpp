// One lane's `Store`, in a folder of its own. What it has reported as synced or saved survives a power cut.
// What a damaged file loses is owned up to, and asked for again while the host runs.
// It belongs to the lane's thread; the disk is touched only by threads of its own.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>

#include "io/storage/free_space.hpp"
#include "io/storage/past_files.hpp"
#include "io/storage/sync_times.hpp"
#include "protocol/store.hpp"

namespace tandem::storage {

struct ScrubbingPace {
    std::uint64_t bytes_per_second = std::uint64_t{2} << 20U;
    Duration pause = std::chrono::seconds(5);  // Between two rounds, so that a small store is not read over and over.
};

struct StoreOptions {
    std::filesystem::path folder;  // Created if missing. See `lane_folder`.
    std::uint64_t cluster_id = 0;
    std::uint64_t journal_bytes = std::uint64_t{128} << 20U;  // As in BoxConfig.
    ScrubbingPace scrubbing;
    PastBounds past;
    std::function<std::filesystem::space_info(const std::filesystem::path&)> measure = measure_space;
};

struct StoreCounters {
    std::uint64_t journal_bytes_written = 0;  // These two count up from the start of this run.
    std::uint64_t bytes_copied_forward = 0;
    std::uint64_t journal_bytes = 0;  // What is kept now.
    WallTime replay_since;
};

// Where a lane's store lives within a box's data folder.
std::filesystem::path lane_folder(const std::filesystem::path& data, LaneId lane);

class DiskStore final : public Store {
public:
    // Returns without reading the journal, and takes appends at once.
    // Throws if the folder is in use, cannot be written, or belongs to another cluster or format.
    // Another thread takes bins from the shelf, which must outlive the store.
    DiskStore(const StoreOptions& options, Shelf& shelf);
    DiskStore(const DiskStore&) = delete;
    DiskStore& operator=(const DiskStore&) = delete;
    ~DiskStore() override;

    WriteNumber append(ShardId shard, Position position, ByteView entry) override;
    void save_snapshot(ShardId shard, Position position, BinPtr state) override;
    [[nodiscard]] Position snapshot_to_extend(ShardId shard) const override;
    void extend_snapshot(ShardId shard, Position position, const BinPtr& increment) override;
    void note_snapshot_due(ShardId shard) override;
    [[nodiscard]] bool is_worth_saving(ShardId shard) const override;
    void set_urgency_of_saves(Urgency urgency) override;
    [[nodiscard]] std::uint64_t unsaved_snapshot_bytes() const override;
    [[nodiscard]] bool is_full() const override;
    void note_committed(ShardId shard, Position position) override;
    void mark_for_replays(ShardId shard, Position committed) override;
    void end_for_replays(ShardId shard, WallTime complete_until) override;
    void read(ShardId shard, std::uint64_t ticket) override;
    [[nodiscard]] std::optional<Position> inherited_reach(ShardId shard) const override;
    void read_at_leisure(bool at_leisure) override;
    void drop(ShardId shard) override;
    [[nodiscard]] DiskAge age() const override;
    [[nodiscard]] std::uint64_t age_told_before(BoxId witness) const override;
    std::uint64_t confide_in(const std::vector<BoxId>& witnesses) override;
    bool witness(BoxId box, DiskAge age) override;
    [[nodiscard]] std::uint64_t witnessed(BoxId box) const override;
    void doubt(ShardId shard, Position until) override;
    void skip_age_to(std::uint64_t age) override;
    void purge(const std::vector<Erasure>& erasures, ErasureNumber number) override;
    [[nodiscard]] bool is_purging() const override;
    [[nodiscard]] ErasureNumber purged() const override;
    void take_back_purge(ErasureNumber number) override;

    // Starts the next write, unless one is in flight or nothing was appended. Call it at the end of every turn.
    void flush();

    // Readable (level-triggered) whenever `poll` has work.
    [[nodiscard]] int fd() const;
    // Delivers completions. Throws std::system_error, naming the file, once any write or sync has failed: the host must
    // then stop, since the kernel may have dropped data that a later sync would seem to cover.
    void poll(StoreListener& listener);

    // How long the sync that an entry waits for has taken so far; zero if there is none.
    [[nodiscard]] Duration unsynced_age(Instant now) const;
    [[nodiscard]] bool is_writing() const;
    [[nodiscard]] SyncTimes recent_syncs() const;
    [[nodiscard]] StoreCounters counters() const;

private:
    class Parts;
    std::unique_ptr<Parts> parts_;
};

}  // namespace tandem::storage
