#include "io/storage/synced_writer.hpp"

#include <sys/syscall.h>

#include <bit>

namespace tandem::storage {
namespace {

// True saves a wake-up for each write: 5 to 20 microseconds of processor time, and 30 of waiting. It is off because
// io_submit can wait for the file system, even with RWF_NOWAIT, and the lane then stalls with its disk. Turn it on only
// where the file system has no journal of its own and is never frozen (journal/one-sync.md).
constexpr bool lane_submits = false;

}  // namespace

SyncedWriter::Context::Context() {
    os::checked(::syscall(SYS_io_setup, 1, &id), "cannot set up asynchronous disk writes (see fs.aio-max-nr)");
}

SyncedWriter::Context::~Context() {
    ::syscall(SYS_io_destroy, id);
}

SyncedWriter::SyncedWriter(Completions& completions)
    : completions_(completions), submitter_("journal", completions.passing_on_failure()) {}

void SyncedWriter::start(const OpenSegment& segment, std::uint64_t offset, ByteView pages) {
    file_ = segment.file;
    length_ = pages.size();
    iocb request{};
    request.aio_lio_opcode = IOCB_CMD_PWRITE;
    request.aio_fildes = static_cast<std::uint32_t>(file_->fd());
    request.aio_buf = std::bit_cast<std::uintptr_t>(pages.data());
    request.aio_nbytes = pages.size();
    request.aio_offset = static_cast<std::int64_t>(offset);
    request.aio_flags = IOCB_FLAG_RESFD;
    request.aio_resfd = static_cast<std::uint32_t>(completions_.doorbell().fd());
    auto submit = [context = context_.id, request, file = file_]() mutable {
        iocb* requests = &request;
        os::checked(::syscall(SYS_io_submit, context, 1, &requests), "cannot write {}", file->path().native());
    };
    lane_submits ? submit() : submitter_.post(std::move(submit));
}

bool SyncedWriter::reap() {
    if (!file_) return false;
    io_event event{};
    timespec no_wait{};
    if (::syscall(SYS_io_getevents, context_.id, 0, 1, &event, &no_wait) != 1) return false;
    if (event.res != static_cast<std::int64_t>(length_)) {
        throw std::system_error(event.res < 0 ? static_cast<int>(-event.res) : ENOSPC, std::generic_category(),
                                "cannot write " + file_->path().native());
    }
    file_.reset();
    return true;
}

}  // namespace tandem::storage
