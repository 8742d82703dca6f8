// A file of equal pages, whose room is used again once they are released. It is only a cache, and need not survive its
// process.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/buffer.hpp"

namespace tandem {

// Each call throws std::runtime_error, naming the cause, if it fails.
class SpillFile {
public:
    virtual ~SpillFile() = default;

    virtual void write(std::uint64_t offset, ByteView bytes) = 0;  // At its end, or over earlier bytes.
    virtual void read(std::uint64_t offset, std::span<char> into) = 0;
    // Says that a part will soon be read, and does not wait for it.
    virtual void prefetch(std::uint64_t /*offset*/, std::size_t /*length*/) {}
    // Afterwards that part reads as zeros.
    virtual void wipe(std::uint64_t offset, std::size_t length) { write(offset, std::string(length, '\0')); }
    virtual void clear() noexcept = 0;  // Gives the disk's space back.
};

// For the simulator, tests and tools that only replay.
class HeapSpillFile : public SpillFile {
public:
    void write(std::uint64_t offset, ByteView bytes) override { contents.replace(offset, bytes.size(), bytes); }
    void read(std::uint64_t offset, std::span<char> into) override { contents.copy(into.data(), into.size(), offset); }
    void clear() noexcept override { contents.clear(); }

    std::string contents;
};

// Its calls throw whatever the file's do.
class PagedFile {
public:
    // Nothing else may use the file.
    PagedFile(std::shared_ptr<SpillFile> file, std::size_t page_bytes)
        : file_(std::move(file)), page_bytes_(page_bytes) {}

    [[nodiscard]] std::size_t page_bytes() const { return page_bytes_; }
    // Takes one whole page, and returns its offset.
    std::uint64_t write(ByteView page);
    void read(std::uint64_t offset, std::span<char> into) { file_->read(offset, into); }
    void prefetch(std::uint64_t offset, std::size_t length) { file_->prefetch(offset, length); }
    void release(std::uint64_t offset);
    // Leaves nothing in the file of the pages that are gone.
    void wipe_free_pages();
    // The same for one of them, since each may wait for the disk. False if none was left.
    bool wipe_a_free_page();

private:
    std::shared_ptr<SpillFile> file_;
    std::size_t page_bytes_;
    std::uint64_t file_bytes_ = 0;
    std::vector<std::uint64_t> free_offsets_;
    std::size_t wiped_ = 0;  // So many of the first of those.
};

}  // namespace tandem
