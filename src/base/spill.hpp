// Keeps pages of bytes for a while: in memory up to a bound, and beyond that in a file. Where a page lies never shows
// in what is read back, so it cannot make copies differ. The file is only a cache, and need not survive its process.
// A page that cannot be written stays in memory beyond the bound, until it can.
#pragma once

#include <atomic>
#include <list>
#include <unordered_set>

#include "base/paged_file.hpp"

namespace tandem {

struct SpillOptions {
    static constexpr std::size_t usual_page_bytes = 16U << 10U;

    std::shared_ptr<SpillFile> file = std::make_shared<HeapSpillFile>();  // No other Spill may use it.
    std::size_t memory_bytes = 8U << 20U;
    std::size_t page_bytes = usual_page_bytes;
};

// It must outlive its pages.
class Spill {
public:
    class Page;

    explicit Spill(SpillOptions options = {})
        : file_(std::move(options.file), options.page_bytes), memory_bytes_(options.memory_bytes) {}
    Spill(const Spill&) = delete;
    Spill& operator=(const Spill&) = delete;
    ~Spill() = default;

    [[nodiscard]] std::size_t page_bytes() const { return file_.page_bytes(); }
    // Leaves nothing in the file of the pages that are gone.
    void wipe_free_pages() { file_.wipe_free_pages(); }

    // Of the pages that the file has not taken. A signal handler may read it.
    [[nodiscard]] const std::atomic<std::size_t>& unwritten_bytes() const { return unwritten_bytes_; }
    // Offers it some of those again. Call it often: after a failure it does nothing for a while.
    void write_unwritten() {
        if (!unwritten_.empty()) [[unlikely]]
            write_some_unwritten();
    }

private:
    void write_some_unwritten();
    void set_unwritten(Page& page, bool is_unwritten);

    PagedFile file_;
    std::size_t memory_bytes_;
    std::size_t bytes_in_memory_ = 0;
    std::unordered_set<Page*> unwritten_;
    std::atomic<std::size_t> unwritten_bytes_ = 0;
    std::uint32_t writes_to_skip_ = 0;
};

class Spill::Page {
public:
    // Keeps the first `spill.page_bytes()` of `bytes`. One that will last for hours leaves the memory to the others.
    Page(Spill& spill, ByteView bytes, bool will_last = false);
    Page(const Page&) = delete;
    Page& operator=(const Page&) = delete;
    ~Page();

    // Throws std::runtime_error if the file gives back other bytes than it was given.
    void append_to(Buffer& out) const;

private:
    friend Spill;

    bool try_to_write(ByteView page);
    void free_memory();

    Spill& spill_;
    std::vector<char> in_memory_;  // Empty if it is in the file.
    std::uint64_t offset_ = 0;
    std::uint64_t checksum_ = 0;
};

// Bytes of any length that will last, and never change. Copies share them.
class SpilledBytes {
public:
    SpilledBytes() = default;
    SpilledBytes(Spill& spill, ByteView bytes);

    // Throws as Page::append_to does.
    [[nodiscard]] Buffer read() const;
    // Whether one is a copy of the other.
    friend bool operator==(const SpilledBytes&, const SpilledBytes&) = default;

private:
    std::shared_ptr<std::list<Spill::Page>> pages_;
    std::size_t size_ = 0;
};

}  // namespace tandem
