#include "storage/segment_files.hpp"

#include <fcntl.h>

#include <algorithm>

#include "storage/pages.hpp"

namespace tandem::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t most_spares = 3;

// Not fallocate: the first write to each such block would still have to sync the file's extents.
void fill_to(const fs::path& path, std::uint64_t bytes) {
    const os::File file = open_direct(path, O_WRONLY | O_CREAT);
    Pages zeros;
    for (std::uint64_t offset = file.size() / page_bytes * page_bytes; offset < bytes; offset += zeros.size()) {
        zeros.resize(std::min<std::uint64_t>(transfer_bytes, bytes - offset));
        std::fill_n(zeros.data(), zeros.size(), '\0');
        file.write_at(offset, zeros.view());
    }
    file.sync();
}

}  // namespace

OpenSegment SegmentFiles::prepare(std::uint64_t bytes) {
    const fs::path path = folder_.segment(++highest_);
    if (!spares_.empty()) {
        const fs::path spare = folder_.segment(spares_.back());
        spares_.pop_back();
        if (fs::file_size(spare) > 2 * bytes) {
            fs::remove(spare);
        } else {
            fs::rename(spare, path);
        }
    }
    fill_to(path, whole_pages(bytes));
    os::sync_folder(folder_.path);
    auto file = std::make_shared<os::File>(open_direct(path, O_WRONLY | O_DSYNC));
    return {highest_, file->size(), std::move(file)};
}

void SegmentFiles::retire(Serial serial) {
    if (spares_.size() < most_spares) {
        spares_.push_back(serial);
    } else {
        fs::remove(folder_.segment(serial));
    }
}

}  // namespace tandem::storage
