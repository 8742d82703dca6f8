#include "io/storage/pages.hpp"

#include <fcntl.h>

#include <algorithm>

#include "base/os/error.hpp"

namespace tandem::storage {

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

void Pages::load(const os::File& file, std::uint64_t offset, std::size_t length) {
    size_ = 0;
    resize(whole_pages(length));
    // Not File::read_at: going on from the end of a file that was cut short would break the alignment.
    const ssize_t count = ::pread(file.fd(), data(), size_, static_cast<off_t>(offset));
    size_ = std::min(length, static_cast<std::size_t>(os::checked(count, "cannot read {}", file.path().native())));
}

os::File direct(os::File file) {
    ::fcntl(file.fd(), F_SETFL, O_DIRECT);  // A file system that refuses this is slower, but no less safe.
    return file;
}

}  // namespace tandem::storage
