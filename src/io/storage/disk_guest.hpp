// Paces a program, such as a backup, that reads or writes much on a disk on which hosts may have their journals. Small
// synced writes of its own stand in for theirs, so it gives way just as their snapshots do (disk_slack.hpp).
#pragma once

#include <atomic>

#include "base/os/file.hpp"
#include "base/os/worker.hpp"
#include "io/storage/disk_slack.hpp"

namespace tandem::storage {

class DiskGuest {
public:
    explicit DiskGuest(std::filesystem::path folder) : folder_(std::move(folder)) {}

    // Blocks until so much may be read or written. From any thread.
    void await_turn(std::uint64_t bytes);

private:
    void probe(os::Worker& prober);

    const std::filesystem::path folder_;
    DiskSlack slack_;
    std::mutex turns_;
    std::uint64_t bytes_so_far_ = 0;
    std::atomic<Instant> probe_until_;
    std::atomic<bool> is_probing_ = false;
    std::optional<os::File> file_;  // The prober's.
    std::optional<os::Worker> prober_;
};

}  // namespace tandem::storage
