// Writes to a journal segment, one write at a time, and never blocks its caller. A thread of its own submits each write
// to the kernel, which then wakes the caller directly. Unlike io_uring, this asynchronous I/O is allowed in containers.
#pragma once

#include <linux/aio_abi.h>

#include "io/storage/completions.hpp"
#include "io/storage/segment_files.hpp"

namespace tandem::storage {

class SyncedWriter {
public:
    // Rings the doorbell of `completions` when a write has ended. Destroying it waits for the write in flight.
    explicit SyncedWriter(Completions& completions);

    // `pages` must stay as they are until the write has ended.
    void start(const OpenSegment& segment, std::uint64_t offset, ByteView pages);
    // True, once, when the write is on the disk. Throws if it failed.
    bool reap();

private:
    struct Context {
        Context();
        Context(const Context&) = delete;
        Context& operator=(const Context&) = delete;
        ~Context();

        aio_context_t id = 0;
    };

    Completions& completions_;
    std::shared_ptr<const os::File> file_;  // Set while a write is in flight.
    std::size_t length_ = 0;
    Context context_;
    os::Worker submitter_;
};

}  // namespace tandem::storage
