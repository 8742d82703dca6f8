// Writes to a journal segment, one write at a time, without blocking. The kernel's asynchronous I/O costs less than
// half the processor time of handing each write to a thread, and unlike io_uring it is allowed in containers.
#pragma once

#include <linux/aio_abi.h>

#include <atomic>

#include "io/storage/completions.hpp"
#include "io/storage/segment_files.hpp"

namespace tandem::storage {

class SyncedWriter {
public:
    // Rings the doorbell of `completions` when a write has ended.
    explicit SyncedWriter(Completions& completions);
    SyncedWriter(const SyncedWriter&) = delete;
    SyncedWriter& operator=(const SyncedWriter&) = delete;
    // Waits for the write in flight.
    ~SyncedWriter();

    // `pages` must stay as they are until the write has ended.
    void start(const OpenSegment& segment, std::uint64_t offset, ByteView pages);
    // True, once, when the write is on the disk. Throws if it failed.
    bool reap();

private:
    Completions& completions_;
    aio_context_t context_ = 0;
    std::shared_ptr<const os::File> file_;  // Set while a write is in flight.
    std::size_t length_ = 0;
    std::atomic<bool> extended_ = false;
    os::Worker extender_;
};

}  // namespace tandem::storage
