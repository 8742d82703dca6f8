// A box's disk, and the Store through which one run of a lane uses it. It gives no more than Store promises: only what
// has been reported as done is sure to survive the host, and entries are trimmed as early as is allowed.
#pragma once

#include <deque>
#include <map>

#include "cluster/erasure_ledger.hpp"
#include "protocol/ages_told.hpp"
#include "protocol/store.hpp"
#include "tools/sim/options.hpp"

namespace tandem::sim {

// What is durable. It outlives the box's hosts, and a copy of it is an old disk.
struct Disk {
    struct StoredEntry {
        Position position;
        std::string bytes;
    };
    struct Files {
        Position snapshot_position;
        Blob snapshot;  // If it is null and has a position, its summary can still be read.
        std::vector<StoredEntry> entries;
        Position high_water;  // The furthest that was reported as synced or saved. Damage spares it.
        Position committed;

        [[nodiscard]] Position furthest() const;
    };
    struct Ages {
        std::uint64_t own = 0;
        std::map<BoxId, std::uint64_t> witnessed;
        AgesTold told;
    };
    Blob map;
    ErasureLedger erasures{0, 0};  // It learns only from this box's maps.
    std::map<LaneId, Ages> ages;
    std::map<ShardId, Files> shards;
    bool is_full = false;
    bool is_read_at_leisure = false;  // Only for tests to see.
    std::map<LaneId, ErasureNumber> purged;
    std::map<ShardId, std::vector<Position>> dropped;  // Entries of dropped copies, which past files still hold.

    // Loses files and entries here and there, as flipped bits do once checksums have found them.
    void damage(Random& random);
};

class SimStore final : public Store {
public:
    // Completions run on `thread`.
    SimStore(World& world, const Options& options, Thread& thread, Disk& disk, LaneId lane, Shelf& shelf,
             StoreListener& listener)
        : world_(world),
          options_(options),
          thread_(thread),
          disk_(disk),
          lane_(lane),
          shelf_(shelf),
          listener_(listener) {
        disk_.ages[lane_].told.begin_run(age_at_start_);
    }

    WriteNumber append(ShardId shard, Position position, ByteView entry) override;
    void save_snapshot(ShardId shard, Position position, BinPtr state) override;
    void note_snapshot_due(ShardId shard) override;
    [[nodiscard]] Position snapshot_to_extend(ShardId shard) const override;
    void extend_snapshot(ShardId shard, Position position, const BinPtr& increment) override;
    [[nodiscard]] bool is_full() const override { return disk_.is_full; }
    void note_committed(ShardId shard, Position position) override;
    void read(ShardId shard, std::uint64_t ticket) override;
    [[nodiscard]] std::optional<Position> inherited_reach(ShardId shard) const override;
    void read_at_leisure(bool at_leisure) override { disk_.is_read_at_leisure = at_leisure; }
    void drop(ShardId shard) override;
    [[nodiscard]] DiskAge age() const override { return {age_at_start_, disk_.ages[lane_].own}; }
    [[nodiscard]] std::uint64_t age_told_before(BoxId witness) const override;
    std::uint64_t confide_in(const std::vector<BoxId>& witnesses) override;
    bool witness(BoxId box, DiskAge age) override;
    [[nodiscard]] std::uint64_t witnessed(BoxId box) const override;
    void doubt(ShardId shard, Position until) override;
    void skip_age_to(std::uint64_t age) override;
    void purge(const std::vector<Erasure>& erasures, ErasureNumber number) override;
    [[nodiscard]] bool is_purging() const override { return is_purging_; }
    [[nodiscard]] ErasureNumber purged() const override { return disk_.purged[lane_]; }
    void take_back_purge(ErasureNumber number) override;

    // At the end of each turn: starts the next journal write and file operation, if none is in flight.
    void flush();
    void set_stuck(bool stuck);
    // Later reads wait until then, as behind those of many other shards. Writes go on.
    void hold_reads_until(Instant end) { reads_held_until_ = end; }
    void slow_down(Duration per_sync) { slowness_ = per_sync; }
    // When the last sync that began slowly ends, which may be after the disk is quick again.
    [[nodiscard]] Instant slow_until() const { return slow_until_; }
    // How long the oldest write has waited for its sync.
    [[nodiscard]] Duration stall() const { return writing_.empty() ? Duration{} : world_.now() - write_began_; }
    [[nodiscard]] std::size_t reads_waiting() const { return reads_waiting_; }
    // The host has died. Some of the write in flight may have reached the disk.
    void tear();

private:
    using Write = std::vector<std::pair<ShardId, Disk::StoredEntry>>;

    void save(ShardId shard, Position position, BinPtr bytes, bool is_increment);
    void finish_write();
    void finish_operation();
    Instant completion_time() {
        if (slowness_ > Duration{}) slow_until_ = std::max(slow_until_, world_.now() + slowness_);
        return world_.now() + slowness_ + world_.random().between(options_.sync_delay / 4, options_.sync_delay);
    }

    World& world_;
    const Options& options_;
    Thread& thread_;
    Disk& disk_;
    LaneId lane_;
    Shelf& shelf_;
    StoreListener& listener_;
    std::uint64_t age_at_start_ = disk_.ages[lane_].own;
    AgesTold told_before_ = disk_.ages[lane_].told;
    Write open_;
    Write writing_;
    WriteNumber open_number_ = 1;
    Instant write_began_;
    Duration slowness_{};
    Instant slow_until_;
    Instant reads_held_until_;
    std::deque<Job> operations_;
    std::map<ShardId, Position> last_saves_;  // Of this run, and {0, 0} after a drop.
    std::size_t reads_waiting_ = 0;
    bool write_posted_ = false;
    bool operation_posted_ = false;
    bool is_surveyed_ = false;  // That takes as long as a file operation, and goes with the first.
    bool stuck_ = false;
    bool is_purging_ = false;
    ErasureNumber purge_number_ = 0;
};

}  // namespace tandem::sim
