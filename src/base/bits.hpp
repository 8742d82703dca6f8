// Numbers of up to 56 bits, back to back with no padding, lowest bit first.
#pragma once

#include <cstdint>
#include <cstring>

#include "base/short_bytes.hpp"

namespace tandem {

// It writes whole words, so its room must reach eight bytes beyond the last bit.
class BitWriter {
public:
    explicit BitWriter(char* room) : at_(room) {}

    // The value has no higher bit set.
    void put(std::uint64_t value, unsigned width) {
        pending_ |= value << count_;
        count_ += width;
        std::memcpy(at_, &pending_, sizeof pending_);
        at_ += count_ / 8;
        pending_ >>= count_ & ~7U;
        count_ %= 8;
    }
    [[nodiscard]] char* end() const { return at_ + (count_ == 0 ? 0 : 1); }

private:
    char* at_;
    std::uint64_t pending_ = 0;
    unsigned count_ = 0;
};

// It reads whole words and checks nothing, so the caller pads its input, and compares `bytes_read` with its length.
class BitReader {
public:
    explicit BitReader(const char* input) : input_(input) {}

    // The next bits are its lowest.
    [[nodiscard]] std::uint64_t peek() const { return word_at<std::uint64_t>(input_ + place_ / 8) >> place_ % 8; }
    void skip(unsigned width) { place_ += width; }
    std::uint64_t take(unsigned width) {
        const std::uint64_t value = peek() & ((std::uint64_t{1} << width) - 1);
        skip(width);
        return value;
    }
    [[nodiscard]] std::size_t bytes_read() const { return (place_ + 7) / 8; }

private:
    const char* input_;
    std::size_t place_ = 0;
};

}  // namespace tandem
