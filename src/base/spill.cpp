#include "base/spill.hpp"

#include <algorithm>
#include <stdexcept>

#include "base/hash.hpp"
#include "base/rare.hpp"

namespace tandem {

std::uint64_t Spill::write(ByteView page) {
    const std::uint64_t offset = free_offsets_.empty() ? file_bytes_ : free_offsets_.back();
    options_.file->write(offset, page);
    if (free_offsets_.empty()) return std::exchange(file_bytes_, file_bytes_ + page_bytes());
    free_offsets_.pop_back();
    wiped_ = std::min(wiped_, free_offsets_.size());
    return offset;
}

void Spill::release(std::uint64_t offset) {
    free_offsets_.push_back(offset);
    if (free_offsets_.size() * page_bytes() < file_bytes_) return;
    free_offsets_.clear();
    file_bytes_ = wiped_ = 0;
    options_.file->clear();
}

void Spill::wipe_free_pages() {
    std::sort(free_offsets_.begin() + static_cast<std::ptrdiff_t>(wiped_), free_offsets_.end());
    while (wiped_ < free_offsets_.size()) {
        const std::uint64_t start = free_offsets_[wiped_];
        std::size_t length = 0;
        for (; wiped_ < free_offsets_.size() && free_offsets_[wiped_] == start + length; ++wiped_)
            length += page_bytes();
        options_.file->wipe(start, length);
    }
}

Spill::Page::Page(Spill& spill, ByteView bytes) : spill_(spill) {
    const ByteView page = bytes.substr(0, spill.page_bytes());
    if (spill.bytes_in_memory_ + page.size() <= spill.options_.memory_bytes) {
        in_memory_.assign(page.begin(), page.end());
        spill.bytes_in_memory_ += page.size();
        return;
    }
    TANDEM_RARE("a backlog spills to disk");
    checksum_ = hash64(page);
    offset_ = spill.write(page);
}

Spill::Page::~Page() {
    spill_.bytes_in_memory_ -= in_memory_.size();
    if (in_memory_.empty()) spill_.release(offset_);
}

void Spill::Page::append_to(Buffer& out) const {
    if (!in_memory_.empty()) return out.append({in_memory_.data(), in_memory_.size()});
    const std::span room(out.reserve(spill_.page_bytes()), spill_.page_bytes());
    spill_.options_.file->read(offset_, room);
    if (hash64({room.data(), room.size()}) != checksum_) {
        throw std::runtime_error("a backlog that was spilled to disk fails its checksum");
    }
    out.grow(room.size());
}

}  // namespace tandem
