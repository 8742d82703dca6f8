#include "base/spill.hpp"

#include <stdexcept>

#include "base/hash.hpp"
#include "base/rare.hpp"

namespace tandem {

Spill::Page::Page(Spill& spill, ByteView bytes) : spill_(spill) {
    const ByteView page = bytes.substr(0, spill.page_bytes());
    if (spill.bytes_in_memory_ + page.size() <= spill.memory_bytes_) {
        in_memory_.assign(page.begin(), page.end());
        spill.bytes_in_memory_ += page.size();
        return;
    }
    TANDEM_RARE("a backlog spills to disk");
    checksum_ = hash64(page);
    offset_ = spill.file_.write(page);
}

Spill::Page::~Page() {
    spill_.bytes_in_memory_ -= in_memory_.size();
    if (in_memory_.empty()) spill_.file_.release(offset_);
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

}  // namespace tandem
