// Gives a buffer's memory back after a burst, but not between one busy moment and the next.
#pragma once

#include <algorithm>

#include "base/buffer.hpp"

namespace tandem {

class Shrinker {
public:
    // Use in place of Buffer::consume, always on the same buffer. It ends the life of earlier views.
    void consume(Buffer& buffer, std::size_t count) {
        if (count == 0) return;
        peak_ = std::max(peak_, buffer.size());
        small_uses_ = peak_ > modest_bytes && buffer.size() < peak_ / 4 ? small_uses_ + 1 : 0;
        buffer.consume(count);
        if (small_uses_ >= patience || (peak_ >= huge_bytes && buffer.empty())) shrink(buffer);
    }

    void shrink(Buffer& buffer) {
        Buffer smaller;
        smaller.append(buffer.view());
        buffer = std::move(smaller);
        *this = {};
    }

private:
    static constexpr std::size_t modest_bytes = std::size_t{32} << 10U;
    static constexpr std::size_t huge_bytes = std::size_t{2} << 20U;
    static constexpr unsigned patience = 64;

    std::size_t peak_ = 0;
    unsigned small_uses_ = 0;
};

}  // namespace tandem
