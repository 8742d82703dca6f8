#include "base/paged_file.hpp"

#include <algorithm>

namespace tandem {

std::uint64_t PagedFile::write(ByteView page) {
    // A write that fails may leave a part of the page, so its place stays among those that are to be wiped.
    if (free_offsets_.empty()) free_offsets_.push_back(std::exchange(file_bytes_, file_bytes_ + page_bytes()));
    wiped_ = std::min(wiped_, free_offsets_.size() - 1);
    const std::uint64_t offset = free_offsets_.back();
    file_->write(offset, page);
    free_offsets_.pop_back();
    return offset;
}

void PagedFile::release(std::uint64_t offset) {
    free_offsets_.push_back(offset);
    if (free_offsets_.size() * page_bytes() < file_bytes_) return;
    free_offsets_.clear();
    file_bytes_ = wiped_ = 0;
    file_->clear();
}

bool PagedFile::wipe_a_free_page() {
    if (wiped_ == free_offsets_.size()) return false;
    file_->wipe(free_offsets_[wiped_++], page_bytes());
    return true;
}

void PagedFile::wipe_free_pages() {
    std::sort(free_offsets_.begin() + static_cast<std::ptrdiff_t>(wiped_), free_offsets_.end());
    while (wiped_ < free_offsets_.size()) {
        const std::uint64_t start = free_offsets_[wiped_];
        std::size_t length = 0;
        for (; wiped_ < free_offsets_.size() && free_offsets_[wiped_] == start + length; ++wiped_)
            length += page_bytes();
        file_->wipe(start, length);
    }
}

}  // namespace tandem
