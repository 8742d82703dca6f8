// One file for each shard's snapshot: a base, and then its increments, each behind a page that summarises it.
// A base overwrites a spare file, syncs it, and only then gives it the shard's name with a higher serial, which retires
// the old file. An increment is synced before its summary is written. So every save is atomic.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/running_hash.hpp"
#include "io/storage/folder.hpp"
#include "io/storage/pages.hpp"
#include "io/storage/past_files.hpp"
#include "protocol/store.hpp"

namespace tandem::storage {

// Of a base or an increment.
struct SnapshotSummary {
    ShardId shard = 0;
    Position position;
    std::uint64_t bytes = 0;
    wire::Fixed64 checksum{};
};

// Of a base with its increments.
struct SnapshotOutline {
    ShardId shard = 0;
    Position position;
    std::uint64_t bytes = 0;
    std::uint64_t increments = 0;

    void add(Position reached, std::uint64_t increment_bytes) {
        *this = {shard, reached, bytes + increment_bytes, increments + 1};
    }
};

struct SnapshotFile {
    ShardId shard = 0;
    Serial serial = 0;
    std::uint64_t end = 0;          // Where the next increment goes.
    wire::Fixed64 last_checksum{};  // Its summary names this, so that one left from an earlier try cannot follow it.
};

// Holdings without entries: the base, and its increments up to the first that is damaged. Empty if the base is.
// It leaves out those that lie beyond `through`.
std::optional<Holdings> load_snapshot(const Folder& folder, ShardId shard, Serial serial, Shelf& shelf,
                                      std::optional<Position> through = {});
// These two read only the summaries. The first gives where the base stands, and then each increment.
std::vector<Position> list_positions(const Folder& folder, ShardId shard, Serial serial);
SnapshotFile find_end(const Folder& folder, ShardId shard, Serial serial);
// Removes what an earlier use of the file has left beyond its end.
void cut_off(const Folder& folder, const SnapshotFile& file);
// Reads the file up to its `end`, and shows `on_piece` each piece. The file is closed during those calls, so a slow
// reader does not keep alive one that a purge has removed.
bool is_intact(const Folder& folder, const SnapshotFile& file, const std::function<void(ByteView)>& on_piece);

// Every call but the constructor blocks.
class SnapshotFiles {
public:
    struct Save {
        ShardId shard = 0;
        Position position;
        BinPtr bytes;
        bool is_increment = false;
        std::function<void()> on_saved;
    };

    SnapshotFiles(Folder folder, const Listing& listing, PastFiles& past);

    // The first call. It reads only the summaries.
    std::vector<SnapshotOutline> survey();
    // Holdings without entries. A damaged snapshot counts as none.
    [[nodiscard]] Holdings load(ShardId shard, Shelf& shelf);
    // The shard must have a snapshot.
    [[nodiscard]] SnapshotFile file_of(ShardId shard);

    // Saves are written in the order in which they were added. One counts, and `on_saved` is called, once it is
    // finished.
    void add(Save save) { unwritten_.push_back(std::move(save)); }
    [[nodiscard]] bool has_unwritten() const { return !unwritten_.empty(); }
    // Returns its size.
    std::size_t write_piece();
    // They share their waits for the disk, or a slow one would take two syncs for each shard of a repair.
    void finish_written();
    // Writes and finishes all.
    void finish_saves();

    void drop(ShardId shard);
    // Afterwards no file holds anything but its shard's snapshot, as long as no spare is taken.
    void cut_off_all();

private:
    struct Unfinished {
        SnapshotFile before;  // Its end is 0 for a base.
        SnapshotSummary summary;
        os::File file;
        std::function<void()> on_saved;
    };

    void finish_saves_of(ShardId shard);
    Unfinished begin_base(const Save& save);
    Unfinished begin_increment(const Save& save);
    [[nodiscard]] std::filesystem::path free_draft() const;
    void write_summary(const Unfinished& save);

    const Folder folder_;
    PastFiles& past_;
    Serial highest_ = 0;
    std::map<ShardId, SnapshotFile> current_;
    std::deque<Save> unwritten_;
    std::optional<Unfinished> writing_;  // The first of those, once it has begun. Its summary counts the bytes so far.
    std::unique_ptr<RunningHash> hash_;
    std::vector<Unfinished> unfinished_;
    std::uint64_t unfinished_bytes_ = 0;
    Pages piece_;
};

}  // namespace tandem::storage
