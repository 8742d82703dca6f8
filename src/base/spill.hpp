// Keeps pages of bytes for a while: in memory up to a bound, and beyond that in a file. Where a page lies never shows
// in what is read back, so it cannot make copies differ. The file is only a cache, and need not survive its process.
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

struct SpillOptions {
    std::shared_ptr<SpillFile> file = std::make_shared<HeapSpillFile>();  // No other Spill may use it.
    std::size_t memory_bytes = 8U << 20U;
    std::size_t page_bytes = 16U << 10U;
};

// It must outlive its pages.
class Spill {
public:
    class Page;

    explicit Spill(SpillOptions options = {}) : options_(std::move(options)) {}
    Spill(const Spill&) = delete;
    Spill& operator=(const Spill&) = delete;
    ~Spill() = default;

    [[nodiscard]] std::size_t page_bytes() const { return options_.page_bytes; }
    // Leaves nothing in the file of the pages that are gone.
    void wipe_free_pages();

private:
    std::uint64_t write(ByteView page);  // Returns its offset.
    void release(std::uint64_t offset);

    SpillOptions options_;
    std::size_t bytes_in_memory_ = 0;
    std::uint64_t file_bytes_ = 0;
    std::vector<std::uint64_t> free_offsets_;
    std::size_t wiped_ = 0;  // So many of the first of those.
};

class Spill::Page {
public:
    // Keeps the first `spill.page_bytes()` of `bytes`.
    Page(Spill& spill, ByteView bytes);
    Page(const Page&) = delete;
    Page& operator=(const Page&) = delete;
    ~Page();

    // Throws std::runtime_error if the file gives back other bytes than it was given.
    void append_to(Buffer& out) const;

private:
    Spill& spill_;
    std::vector<char> in_memory_;  // Empty if it is in the file.
    std::uint64_t offset_ = 0;
    std::uint64_t checksum_ = 0;
};

}  // namespace tandem
