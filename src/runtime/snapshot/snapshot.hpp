// A shard's state as bytes: its tables, and a record for each process and key. layers.hpp says how a snapshot holds
// them. Copies that have executed the same entries write the same bytes for each, whichever snapshot each began from.
#pragma once

#include "runtime/execute/turn.hpp"
#include "runtime/snapshot/key_loader.hpp"
#include "runtime/snapshot/layers.hpp"
#include "runtime/snapshot/patch.hpp"
#include "runtime/state/process_record.hpp"

namespace tandem::runtime {

void save_tables(ShardState& shard, Buffer& out);
// A record names its module by its place in `modules`.
void load_process(ShardState& shard, wire::Reader& in, std::span<const ModuleHash> modules, Workspace& workspace);
// These append a LayerRecord. With `is_loadable`, the saved state is loaded on trial.
void save_record(const ProcessTable& processes, std::size_t place, std::span<const ModuleHash> modules, Buffer& out);
void save_record(const Process& process, std::span<const ModuleHash> modules, Buffer& out, bool* is_loadable = nullptr);
void save_record(const KeyPages& keys, KeyNumber number, Buffer& out);

void run_first_module(ShardState& shard, Workspace& workspace);
// Fills a new ShardState; an empty snapshot is a shard's beginning. Throws std::runtime_error, saying why, if the
// snapshot is damaged, is of another format or needs a module that cannot be loaded.
void load_snapshot(ShardState& shard, ByteView snapshot, Workspace& workspace);
// Does the same a piece at a time, so that the node's other shards run meanwhile. Its arguments must outlive it.
class SnapshotLoader {
public:
    // With `remains`, the snapshot is a patch. The loader takes from them what that lacks, which leaves them unfit for
    // use.
    SnapshotLoader(ShardState& shard, ByteView snapshot, Workspace& workspace, const Remains* remains = nullptr)
        : shard_(shard), snapshot_(snapshot), workspace_(workspace), remains_(remains) {}

    // Loads about so many bytes of keys or processes. True once the shard is whole.
    bool load_piece(std::size_t bytes);

private:
    void load_up_to_processes();
    // These two return about how many bytes' worth of work it was.
    std::size_t load_record(ByteView record, std::span<const ModuleHash> modules);
    std::size_t keep_next_process();
    void load_after_processes();

    ShardState& shard_;
    ByteView snapshot_;
    Workspace& workspace_;
    const Remains* remains_;
    std::vector<Layer> layers_;  // Empty before the first piece.
    wire::Reader tables_{{}};
    std::optional<KeyLoader> keys_;
    std::vector<std::pair<ByteView, const Layer*>> records_;
    std::size_t next_record_ = 0;
    wire::Fixed64 checksum_{};
};

// The time of the last entry that it covers. It loads no module, and throws as `load_snapshot` does.
WallTime time_of_snapshot(ByteView snapshot);
// Reads as far as the shard's protocol, with no module, and throws as `load_snapshot` would by then.
void examine_snapshot(ByteView snapshot, Workspace& workspace);

}  // namespace tandem::runtime
