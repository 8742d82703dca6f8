// Bytes from one writer to one reader through shared memory, without a system call.
// It is not a ring: the writer starts again at the beginning whenever the reader has caught up, so light traffic keeps
// to the same few cache lines while a burst still fits in one go.
#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "base/buffer.hpp"
#include "base/page.hpp"

namespace tandem {

// Zeroed memory is an empty queue.
class SharedQueue {
public:
    [[nodiscard]] bool empty() const {
        const std::uint64_t marks = marks_.load();
        return read_mark(marks) == write_mark(marks);
    }

    // Returns how many of the bytes found room.
    std::size_t write(ByteView bytes) {
        std::uint64_t marks = marks_.load();
        if (read_mark(marks) == write_mark(marks)) {
            marks = 0;  // The reader leaves an empty queue alone, so this cannot race.
            marks_.store(marks, std::memory_order_relaxed);
        }
        const std::size_t count = bytes.copy(bytes_.data() + write_mark(marks), capacity - write_mark(marks));
        marks_.fetch_add(count);
        return count;
    }

    // Calls `take` with what is waiting, if anything is. The bytes are valid during that call.
    template <class Taker>
    bool read(Taker&& take) {
        const std::uint64_t marks = marks_.load();
        if (read_mark(marks) >= write_mark(marks)) return false;
        const std::size_t count = write_mark(marks) - read_mark(marks);
        take(ByteView(bytes_.data() + read_mark(marks), count));
        // An erased process's inputs would otherwise stay here until other traffic reached as far.
        std::fill_n(bytes_.data() + read_mark(marks), count, '\0');
        marks_.fetch_add(count << 32U);
        return true;
    }

private:
    friend class QueueWriter;

    static constexpr std::size_t capacity = std::size_t{8} << 20U;

    // Clamped, because a node's user code can scribble here and must not take the host down with it.
    static std::size_t read_mark(std::uint64_t marks) { return std::min<std::size_t>(marks >> 32U, capacity); }
    static std::size_t write_mark(std::uint64_t marks) { return std::min<std::size_t>(marks & 0xFFFFFFFFU, capacity); }

    alignas(64) std::atomic<std::uint64_t> marks_;
    std::array<char, capacity> bytes_;
};

// Writes to a queue, and gives back the memory that a burst touched once many writes in a row have not needed it.
class QueueWriter {
public:
    // Always on the same queue. Returns how many of the bytes found room. Safe in a signal handler.
    std::size_t write(SharedQueue& queue, ByteView bytes) {
        // Only while the queue is empty does the reader look at none of it.
        if (writes_until_release_ != 0 && queue.empty() && --writes_until_release_ == 0) {
            const std::uintptr_t start = whole_pages(std::bit_cast<std::uintptr_t>(&queue.bytes_[kept_bytes]));
            ::madvise(std::bit_cast<void*>(start), SharedQueue::capacity - kept_bytes - page_bytes, MADV_REMOVE);
        }
        const std::size_t count = queue.write(bytes);
        if (SharedQueue::write_mark(queue.marks_.load()) > kept_bytes) writes_until_release_ = patience;
        return count;
    }

    static constexpr std::size_t kept_bytes = std::size_t{256} << 10U;
    static constexpr unsigned patience = 256;

private:
    unsigned writes_until_release_ = 0;
};

}  // namespace tandem
