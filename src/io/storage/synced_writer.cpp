#include "io/storage/synced_writer.hpp"

#include <sys/syscall.h>

#include <bit>

namespace tandem::storage {

SyncedWriter::SyncedWriter(Completions& completions)
    : completions_(completions), extender_("journal", completions.passing_on_failure()) {
    os::checked(::syscall(SYS_io_setup, 1, &context_), "cannot set up asynchronous disk writes (see fs.aio-max-nr)");
}

SyncedWriter::~SyncedWriter() {
    ::syscall(SYS_io_destroy, context_);
}

void SyncedWriter::start(const OpenSegment& segment, std::uint64_t offset, ByteView pages) {
    file_ = segment.file;
    length_ = pages.size();
    if (offset + pages.size() > segment.written_before) {
        // io_submit can wait for the file system's own journal if the write changes the file's size or extents.
        return extender_.post([this, file = file_, offset, pages] {
            file->write_at(offset, pages);
            extended_ = true;
            completions_.doorbell().ring();
        });
    }
    iocb request{};
    request.aio_lio_opcode = IOCB_CMD_PWRITE;
    request.aio_fildes = static_cast<std::uint32_t>(file_->fd());
    request.aio_buf = std::bit_cast<std::uintptr_t>(pages.data());
    request.aio_nbytes = pages.size();
    request.aio_offset = static_cast<std::int64_t>(offset);
    request.aio_flags = IOCB_FLAG_RESFD;
    request.aio_resfd = static_cast<std::uint32_t>(completions_.doorbell().fd());
    iocb* requests = &request;
    os::checked(::syscall(SYS_io_submit, context_, 1, &requests), "cannot write {}", file_->path().native());
}

bool SyncedWriter::reap() {
    if (!file_) return false;
    if (!extended_.exchange(false)) {
        io_event event{};
        timespec no_wait{};
        if (::syscall(SYS_io_getevents, context_, 0, 1, &event, &no_wait) != 1) return false;
        if (event.res != static_cast<std::int64_t>(length_)) {
            throw std::system_error(event.res < 0 ? static_cast<int>(-event.res) : ENOSPC, std::generic_category(),
                                    "cannot write " + file_->path().native());
        }
    }
    file_.reset();
    return true;
}

}  // namespace tandem::storage
