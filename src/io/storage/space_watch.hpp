// Keeps looking at how much room the disk has, since others fill and free it too. The files that are kept only for
// replays are given up before the disk counts as full (journal/full-disks.md).
#pragma once

#include <atomic>

#include "io/storage/completions.hpp"
#include "io/storage/free_space.hpp"
#include "io/storage/past_files.hpp"

namespace tandem::storage {

// No call blocks.
class SpaceWatch {
public:
    struct Parts {
        std::function<std::filesystem::space_info()> measure;
        // Called on the lane's thread after each change, and after each look at a disk that is full.
        std::function<void(FreeSpace)> report;
        Completions& completions;
        os::Worker& keeper;
        PastFiles& past;  // Touched only by jobs of `keeper`.
    };
    explicit SpaceWatch(Parts parts) : parts_(std::move(parts)) {}

    void start();
    void look_soon();
    void note_largest_snapshot(std::uint64_t bytes) { largest_snapshot_bytes_ = bytes; }
    [[nodiscard]] bool is_full() const { return space_ >= FreeSpace::in_reserve; }

private:
    // These two run on the keeper.
    void keep_looking();
    void look();

    Parts parts_;
    std::atomic<std::uint64_t> largest_snapshot_bytes_ = 0;
    std::atomic<FreeSpace> space_ = FreeSpace::ample;
};

}  // namespace tandem::storage
