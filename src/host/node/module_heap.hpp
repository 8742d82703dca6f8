// Holds what a module's constants allocate, such as the nodes of a `const std::map`, on pages that hold nothing else,
// so that they can be made read-only. To that end this program defines malloc and its relatives, which otherwise pass
// every call on, and zero what user code gets. Only a node makes a ModuleHeap, and it has one thread.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <span>
#include <vector>

#include "runtime/execute/activity.hpp"

namespace tandem {

using Pages = std::span<char>;

inline bool holds(Pages pages, const void* address) {
    return address >= pages.data() && address < pages.data() + pages.size();
}

inline bool holds(std::span<const Pages> ranges, const void* address) {
    return std::ranges::any_of(ranges, [&](Pages pages) { return holds(pages, address); });
}

// From now on, whatever is allocated while user code runs starts as zeros. A handler that reads memory which it has not
// written then does the same on every copy. The activity also counts those bytes.
void zero_allocations_of(const Activity& activity);

class ModuleHeap {
public:
    ModuleHeap();
    ModuleHeap(const ModuleHeap&) = delete;
    ModuleHeap& operator=(const ModuleHeap&) = delete;
    ~ModuleHeap();

    // Between these two, this heap serves every allocation but the C library's and the loader's own. It takes fresh
    // pages, and never writes to those of an earlier filling.
    void start_filling();
    static void stop_filling();
    // Goes back to a filling that this one has interrupted, if there is one.
    static void fill_instead(ModuleHeap* interrupted);

    [[nodiscard]] bool is_empty() const { return blocks_ == 0; }
    [[nodiscard]] const std::vector<Pages>& chunks() const { return chunks_; }

    // All zeros, or null if the system has no memory.
    void* allocate(std::size_t size, std::size_t alignment);
    // Writes to the block's header, so that freeing sealed memory counts as changing it.
    void release(void* block);
    static std::size_t size_of(void* block);

private:
    struct Header;

    bool add_chunk(std::size_t least_size);

    std::vector<Pages> chunks_;
    std::size_t first_fresh_chunk_ = 0;
    std::size_t blocks_ = 0;
    Pages unused_;
    std::array<char*, 64> free_slots_{};  // A list for each power of two, linked through the slots.
};

}  // namespace tandem
