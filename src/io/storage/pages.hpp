// Memory and files for direct I/O, which moves whole pages past the page cache: no copy, no cache to fill, and no
// burst of writeback for a journal write to queue behind.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>

#include "base/buffer.hpp"
#include "base/os/file.hpp"
#include "base/page.hpp"

namespace tandem::storage {

// Long transfers go in pieces of this size, so that journal writes get in between.
constexpr std::size_t transfer_bytes = std::size_t{1} << 20U;

// Bytes that start on a page boundary.
class Pages {
public:
    [[nodiscard]] char* data() { return memory_.get(); }
    [[nodiscard]] std::size_t size() const { return size_; }
    [[nodiscard]] ByteView view() const { return {memory_.get(), size_}; }

    // Keeps the old bytes. New ones are not initialised.
    void resize(std::size_t size) {
        if (size > capacity_) grow(size);
        size_ = size;
    }
    void append(ByteView bytes) {
        resize(size_ + bytes.size());
        bytes.copy(data() + size_ - bytes.size(), bytes.size());
    }
    // Becomes empty, and gives back its memory if a burst has made that large.
    void clear() {
        if (capacity_ > 8 * transfer_bytes) *this = Pages();
        size_ = 0;
    }
    // Adds zeros up to the next page boundary.
    void pad();
    // Becomes that part of the file, or as much of it as exists. A page that the disk cannot read becomes zeros, which
    // no checksum accepts. Returns the end of the last such page in the file, or 0.
    std::uint64_t load(const os::File& file, std::uint64_t offset, std::size_t length);

private:
    struct Free {
        void operator()(char* memory) const { ::operator delete (memory, std::align_val_t{page_bytes}); }
    };

    void grow(std::size_t size);

    std::unique_ptr<char, Free> memory_;
    std::size_t size_ = 0;
    std::size_t capacity_ = 0;
};

// From now on, the file is read and written only in whole pages, from and to Pages.
os::File direct(os::File file);

// Opens a file for direct reading. Empty if it is missing or damaged. Any other failure throws, since the file may be
// sound and must not be given up: it may only have the wrong owner, or descriptors may have run out.
std::optional<os::File> open_stored(const std::filesystem::path& path);

// Those that can be opened, many at a time, since one after another they would take a slow disk minutes.
void sync_stored(std::span<const std::filesystem::path> paths);

// Zero if the file cannot be examined.
std::uint64_t size_if_any(const std::filesystem::path& path);

}  // namespace tandem::storage
