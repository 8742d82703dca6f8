// A shard's state as bytes: its tables, and a record for each process and key. layers.hpp says how a snapshot holds
// them. Copies that have executed the same entries write the same bytes for each, whichever snapshot each began from.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

inline constexpr std::uint32_t snapshot_format = 3;  // Format 2, of 0.4.0, is read too.

void save_tables(ShardState& shard, Buffer& out);
// A process names its module by its place in `modules`. With `is_loadable`, its saved state is loaded on trial.
void save_process(const Process& process, std::span<const ModuleHash> modules, Buffer& out,
                  bool* is_loadable = nullptr);
void load_process(ShardState& shard, wire::Reader& in, std::uint32_t format, std::span<const ModuleHash> modules,
                  Workspace& workspace);
// These two append a LayerRecord.
void save_record(const Process& process, std::span<const ModuleHash> modules, Buffer& out, bool* is_loadable = nullptr);
void save_record(const Keys& keys, KeyNumber number, Buffer& out);

void run_first_module(ShardState& shard, Workspace& workspace);
// Fills a new ShardState; an empty snapshot is a shard's beginning. Throws std::runtime_error, saying why, if the
// snapshot is damaged, is of another format or needs a module that cannot be loaded.
void load_snapshot(ShardState& shard, ByteView snapshot, Workspace& workspace);
// The time of the last entry that it covers. It loads no module, and throws as `load_snapshot` does.
WallTime time_of_snapshot(ByteView snapshot);

}  // namespace tandem::runtime
