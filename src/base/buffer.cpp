#include "base/buffer.hpp"

#include <algorithm>

namespace tandem {

Buffer::~Buffer() {
    ::operator delete(storage_);
}

void Buffer::make_room(std::size_t count) {
    constexpr std::size_t smallest = 128;
    const std::size_t used = size();
    // Sliding down only when that frees at least as much as it moves keeps appends amortised constant.
    if (2 * used + count <= capacity()) {
        std::memmove(storage_, begin_, used);
    } else {
        // The slack keeps the few bytes that follow a huge block from having it copied again.
        const std::size_t larger = std::max(smallest, 2 * used + count + count / 8);
        auto* fresh = static_cast<char*>(::operator new(larger));
        if (used != 0) std::memcpy(fresh, begin_, used);
        ::operator delete(storage_);
        storage_ = fresh;
        limit_ = fresh + larger;
    }
    begin_ = storage_;
    end_ = storage_ + used;
}

}  // namespace tandem
