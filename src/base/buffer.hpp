// A queue of bytes: append at the back, consume at the front, always contiguous, never zero-filled.
#pragma once

#include <cstddef>
#include <cstring>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace tandem {

using ByteView = std::string_view;
using Blob = std::shared_ptr<const std::string>;  // Large and immutable, such as a map.

class Buffer {
public:
    Buffer() = default;
    Buffer(const Buffer&) = delete;
    Buffer& operator=(const Buffer&) = delete;
    Buffer(Buffer&& other) noexcept { swap(other); }
    Buffer& operator=(Buffer&& other) noexcept {
        swap(other);
        return *this;
    }
    ~Buffer();

    // Valid until the next call that adds bytes.
    [[nodiscard]] ByteView view() const { return {begin_, size()}; }
    [[nodiscard]] char* data() { return begin_; }
    [[nodiscard]] std::size_t size() const { return static_cast<std::size_t>(end_ - begin_); }
    [[nodiscard]] std::size_t capacity() const { return static_cast<std::size_t>(limit_ - storage_); }
    [[nodiscard]] bool empty() const { return begin_ == end_; }

    // Room for `count` more bytes. Write into it, then say with `grow` how many were written.
    char* reserve(std::size_t count) {
        if (static_cast<std::size_t>(limit_ - end_) < count) make_room(count);
        return end_;
    }
    void grow(std::size_t count) { end_ += count; }

    void append(ByteView bytes) {
        if (bytes.empty()) return;
        std::memcpy(reserve(bytes.size()), bytes.data(), bytes.size());
        end_ += bytes.size();
    }
    void consume(std::size_t count) {
        begin_ += count;
        if (begin_ == end_) clear();
    }
    void truncate(std::size_t size) { end_ = begin_ + size; }
    void clear() { begin_ = end_ = storage_; }
    // For a buffer that is used for ever, and might otherwise stay as large as its largest burst.
    void clear_after_burst() {
        constexpr std::size_t most_kept = std::size_t{4} << 20U;
        if (capacity() > most_kept) Buffer().swap(*this);
        clear();
    }

    void swap(Buffer& other) noexcept {
        std::swap(storage_, other.storage_);
        std::swap(begin_, other.begin_);
        std::swap(end_, other.end_);
        std::swap(limit_, other.limit_);
    }

private:
    void make_room(std::size_t count);

    char* storage_ = nullptr;
    char* begin_ = nullptr;
    char* end_ = nullptr;
    char* limit_ = nullptr;
};

}  // namespace tandem
