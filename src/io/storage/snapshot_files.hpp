// One file for each shard's snapshot. A save overwrites a spare file, syncs it, and only then gives it the shard's name
// with a higher serial, which makes the old file a spare. So saves are atomic, and neither take nor free disk blocks.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "io/storage/folder.hpp"
#include "io/storage/pages.hpp"
#include "protocol/store.hpp"

namespace tandem::storage {

struct SnapshotSummary {
    ShardId shard = 0;
    Position position;
    std::uint64_t bytes = 0;
    wire::Fixed64 checksum{};
};

// Holdings without entries. Empty if the file is damaged.
std::optional<Holdings> load_snapshot(const Folder& folder, ShardId shard, Serial serial);

// Every call but the constructor blocks.
class SnapshotFiles {
public:
    SnapshotFiles(Folder folder, const Listing& listing);

    // Reads only each file's first page.
    [[nodiscard]] std::vector<SnapshotSummary> summarise() const;
    // Holdings without entries. A damaged snapshot counts as none.
    [[nodiscard]] Holdings load(ShardId shard);
    // Writes the state. The save counts, and `on_saved` is called, by the next `finish_saves`, `load` or `drop`.
    void begin_save(ShardId shard, Position position, ByteView state, std::function<void()> on_saved);
    // All that have begun share their waits for the disk, or a slow one would take two syncs for each shard of a
    // repair.
    void finish_saves();
    void drop(ShardId shard);

private:
    struct Spare {
        std::filesystem::path path;
        ShardId last_shard = 0;
        std::uint64_t bytes = 0;
    };

    struct Unfinished {
        ShardId shard = 0;
        Serial serial = 0;
        os::File file;
        std::function<void()> on_saved;
    };

    void add_spare(ShardId shard, Serial serial);
    std::filesystem::path take_spare(std::uint64_t bytes);

    const Folder folder_;
    Serial highest_ = 0;
    std::map<ShardId, Serial> current_;
    std::vector<Spare> spares_;  // Oldest first.
    std::vector<Unfinished> unfinished_;
    std::uint64_t unfinished_bytes_ = 0;
    Pages piece_;
};

}  // namespace tandem::storage
