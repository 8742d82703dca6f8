#include "base/spill.hpp"

#include <stdexcept>
#include <utility>

#include "base/hash.hpp"
#include "base/rare.hpp"

namespace tandem {

void Spill::write_some_unwritten() {
    constexpr int most_at_once = 64;
    for (int written = 0; written < most_at_once && !unwritten_.empty(); ++written) {
        Page& page = **unwritten_.begin();
        if (!page.try_to_write({page.in_memory_.data(), page.in_memory_.size()})) return;
        page.free_memory();
    }
}

void Spill::set_unwritten(Page& page, bool is_unwritten) {
    if (is_unwritten) {
        unwritten_.insert(&page);
    } else if (unwritten_.empty() || unwritten_.erase(&page) == 0) {
        return;
    }
    unwritten_bytes_ = unwritten_.size() * page_bytes();
}

Spill::Page::Page(Spill& spill, ByteView bytes, bool will_last) : spill_(spill) {
    const ByteView page = bytes.substr(0, spill.page_bytes());
    if (will_last || spill.bytes_in_memory_ + page.size() > spill.memory_bytes_) {
        if (!will_last) TANDEM_RARE("a backlog spills to disk");
        if (try_to_write(page)) {
            spill.write_unwritten();
            return;
        }
        spill.set_unwritten(*this, true);
    }
    in_memory_.assign(page.begin(), page.end());
    spill.bytes_in_memory_ += page.size();
}

Spill::Page::~Page() {
    in_memory_.empty() ? spill_.file_.release(offset_) : free_memory();
}

// The lane writes to the same disk, and holds inputs back while that is full.
bool Spill::Page::try_to_write(ByteView page) {
    constexpr std::uint32_t pause_after_failure = 16;
    if (spill_.writes_to_skip_ != 0) {
        --spill_.writes_to_skip_;
        return false;
    }
    try {
        offset_ = spill_.file_.write(page);
    } catch (const std::runtime_error&) {
        spill_.writes_to_skip_ = pause_after_failure;
        return false;
    }
    checksum_ = hash64(page);
    return true;
}

void Spill::Page::free_memory() {
    spill_.bytes_in_memory_ -= std::exchange(in_memory_, {}).size();
    spill_.set_unwritten(*this, false);
}

void Spill::Page::append_to(Buffer& out) const {
    if (!in_memory_.empty()) return out.append({in_memory_.data(), in_memory_.size()});
    const std::span room(out.reserve(spill_.page_bytes()), spill_.page_bytes());
    spill_.file_.read(offset_, room);
    if (hash64({room.data(), room.size()}) != checksum_) {
        throw std::runtime_error("a backlog that was spilled to disk fails its checksum");
    }
    out.grow(room.size());
}

SpilledBytes::SpilledBytes(Spill& spill, ByteView bytes)
    : pages_(std::make_shared<std::list<Spill::Page>>()), size_(bytes.size()) {
    for (std::size_t start = 0; start < bytes.size(); start += spill.page_bytes()) {
        std::string page(bytes.substr(start, spill.page_bytes()));
        page.resize(spill.page_bytes());
        pages_->emplace_back(spill, page, /*will_last=*/true);
    }
}

Buffer SpilledBytes::read() const {
    Buffer bytes;
    if (!pages_) return bytes;
    for (const Spill::Page& page : *pages_) page.append_to(bytes);
    bytes.truncate(size_);
    return bytes;
}

}  // namespace tandem
