// The segments and snapshots that a lane no longer needs. They are only renamed, and stay for `tandem replay` as long
// as the bounds allow. The oldest then become the spare files that the next writes reuse, so keeping them writes
// nothing.
#pragma once

#include <atomic>
#include <deque>

#include "io/storage/folder.hpp"

namespace tandem::storage {

struct PastBounds {
    Duration age{};
    std::uint64_t bytes = 0;
};

// Every call but the constructor and `since` blocks.
class PastFiles {
public:
    enum class Kind : bool { segment, snapshot };
    struct File {
        Kind kind = Kind::segment;
        Serial serial = 0;
        ShardId shard = 0;
        std::uint64_t bytes = 0;
        WallTime retired;
        // The only shards of which it has any byte. A file is used again and again, so just a purge can tell.
        std::optional<std::vector<ShardId>> holds_only;
    };

    PastFiles(const Folder& folder, PastBounds bounds);

    void keep_segment(Serial serial) { keep({Kind::segment, serial}); }
    void keep_snapshot(ShardId shard, Serial serial) { keep({Kind::snapshot, serial, shard}); }
    // Gives up what is beyond the bounds.
    void trim();
    // Something that the disk has held until now is about to go.
    void note_loss();
    // The largest that would not waste much, if there is one. The caller renames it.
    std::optional<std::filesystem::path> take_spare(Kind kind, std::uint64_t bytes);
    // A spare still holds its old bytes, so a purge must do without.
    void set_recycling(bool recycles);
    // Without room it keeps no file, not even a spare.
    void set_has_room(bool has_room);

    [[nodiscard]] const std::deque<File>& files() const { return kept_; }
    [[nodiscard]] std::filesystem::path path_of(const File& file) const { return path_in(folder_.past(), file); }
    // A purge has left it with nothing but those shards' bytes, or removed it.
    void note_cleansed(const File& file, std::vector<ShardId> shards);

    // All that this lane's disk has held since then is still on it. From any thread.
    [[nodiscard]] WallTime since() const { return since_; }

private:
    static std::filesystem::path path_in(const Folder& folder, const File& file);
    void keep(File file);
    void move_horizon(WallTime to);
    std::uint64_t room(WallTime now);
    void add_spare(const File& file);

    const Folder folder_;
    const PastBounds bounds_;
    std::deque<File> kept_;  // These two have the oldest first.
    std::deque<File> spares_;
    std::uint64_t bytes_ = 0;
    std::uint64_t grown_to_ = 0;
    WallTime grown_at_;
    bool recycles_ = true;
    bool has_room_ = true;
    std::atomic<WallTime> since_;
};

}  // namespace tandem::storage
