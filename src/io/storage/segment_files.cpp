#include "io/storage/segment_files.hpp"

#include <fcntl.h>

#include <algorithm>

#include "base/os/error.hpp"
#include "io/storage/pages.hpp"

namespace tandem::storage {
namespace {

namespace fs = std::filesystem;

// Not filled with zeros: that would make the first lap's syncs cheaper, but write every byte of it twice.
void allocate(const fs::path& path, std::uint64_t bytes) {
    // Where the file system cannot allocate, the C library does it by reading and writing.
    const os::File file(path, O_RDWR | O_CREAT);
    do {
        errno = ::posix_fallocate(file.fd(), 0, static_cast<off_t>(bytes));
    } while (errno == EINTR);
    os::checked(-errno, "cannot allocate {}", path.native());
    file.sync();
}

}  // namespace

OpenSegment SegmentFiles::prepare(std::uint64_t bytes) {
    const fs::path path = folder_.segment(++highest_);
    if (const auto spare = past_.take_spare(PastFiles::Kind::segment, bytes)) fs::rename(*spare, path);
    allocate(path, whole_pages(bytes));
    os::sync_folder(folder_.path);
    auto file = std::make_shared<os::File>(direct({path, O_WRONLY | O_DSYNC}));
    high_water_.add_segment(highest_, file->size());
    return {highest_, file->size(), std::move(file)};
}

void SegmentFiles::retire(Serial serial, bool is_damaged) {
    high_water_.remove_segment(serial);
    if (!is_damaged) {
        past_.keep_segment(serial);
    } else {
        past_.note_loss();
        fs::remove(folder_.segment(serial));
    }
}

}  // namespace tandem::storage
