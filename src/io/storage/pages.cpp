#include "io/storage/pages.hpp"

#include <fcntl.h>
#include <deque>
#include <vector>

#include <algorithm>

#include "base/os/error.hpp"

namespace tandem::storage {
namespace {

// How disks and file systems report a bad sector, a failed checksum of their own and a corrupt structure.
bool means_damage(int error) {
    return error == EIO || error == ENODATA || error == EILSEQ || error == EBADMSG || error == EUCLEAN;
}

}  // namespace

void Pages::grow(std::size_t size) {
    capacity_ = whole_pages(std::max(size, 2 * capacity_));
    std::unique_ptr<char, Free> larger(static_cast<char*>(::operator new (capacity_, std::align_val_t{page_bytes})));
    view().copy(larger.get(), size_);
    memory_ = std::move(larger);
}

void Pages::pad() {
    const std::size_t used = size_;
    resize(whole_pages(used));
    std::fill(data() + used, data() + size_, '\0');
}

std::uint64_t Pages::load(const os::File& file, std::uint64_t offset, std::size_t length) {
    size_ = 0;
    resize(whole_pages(length));
    std::uint64_t end_of_damage = 0;
    std::size_t done = 0;
    // Not File::read_at: going on from the end of a file that was cut short would break the alignment.
    for (std::size_t at_once = size_; done < size_ && done % page_bytes == 0;) {
        ssize_t count =
            ::pread(file.fd(), data() + done, std::min(at_once, size_ - done), static_cast<off_t>(offset + done));
        if (count < 0 && errno == EINTR) continue;
        if (count < 0 && means_damage(errno)) {
            if (std::exchange(at_once, page_bytes) != page_bytes) continue;
            std::fill_n(data() + done, page_bytes, '\0');
            end_of_damage = offset + done + page_bytes;
            count = page_bytes;
        }
        if (os::checked(count, "cannot read {}", file.path().native()) == 0) break;
        done += static_cast<std::size_t>(count);
    }
    size_ = std::min(length, done);
    return end_of_damage;
}

os::File direct(os::File file) {
    ::fcntl(file.fd(), F_SETFL, O_DIRECT);  // A file system that refuses this is slower, but no less safe.
    return file;
}

std::optional<os::File> open_stored(const std::filesystem::path& path) {
    try {
        return direct({path, O_RDONLY});
    } catch (const std::system_error& error) {
        if (error.code().value() != ENOENT && !means_damage(error.code().value())) throw;
        return std::nullopt;
    }
}

void sync_stored(std::span<const std::filesystem::path> paths) {
    constexpr std::size_t at_once = 128;
    for (std::size_t first = 0; first < paths.size(); first += at_once) {
        std::deque<os::File> files;
        std::vector<const os::File*> opened;
        for (const std::filesystem::path& path : paths.subspan(first, std::min(at_once, paths.size() - first))) {
            if (auto file = open_stored(path)) opened.push_back(&files.emplace_back(std::move(*file)));
        }
        os::sync_together(opened);
    }
}

std::uint64_t size_if_any(const std::filesystem::path& path) {
    std::error_code error;
    const std::uint64_t size = file_size(path, error);
    return error ? 0 : size;
}

}  // namespace tandem::storage
