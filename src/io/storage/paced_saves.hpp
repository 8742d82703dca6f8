// Has the keeper write snapshots a piece at a time, as the disk's slack allows. Its other jobs go on in between.
#pragma once

#include <atomic>

#include "base/os/worker.hpp"
#include "io/storage/disk_slack.hpp"
#include "io/storage/snapshot_files.hpp"

namespace tandem::storage {

// No call blocks. `files` is touched only on the keeper's thread, which must end before this does.
class PacedSaves {
public:
    PacedSaves(SnapshotFiles& files, DiskSlack& slack, os::Worker& keeper)
        : files_(files), slack_(slack), keeper_(keeper) {}

    // The save's `on_saved` is called on the keeper's thread.
    void add(SnapshotFiles::Save save);
    void set_urgency(Urgency urgency) { urgency_ = urgency; }
    [[nodiscard]] std::uint64_t unsaved_bytes() const { return unsaved_bytes_; }

private:
    void go_on_after(Duration rest);
    void write_piece();

    SnapshotFiles& files_;
    DiskSlack& slack_;
    os::Worker& keeper_;
    std::atomic<Urgency> urgency_ = Urgency::awaited;
    std::atomic<std::uint64_t> unsaved_bytes_ = 0;
    bool is_posted_ = false;  // The keeper's.
};

}  // namespace tandem::storage
