#include "host/node/module_heap.hpp"

#include <gnu/libc-version.h>
#include <link.h>
#include <malloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "base/check.hpp"
#include "host/node/next_definition.hpp"

namespace tandem {
namespace {

// Constant-initialised and never destroyed, because malloc is called before and after all else.
struct Heaps {
    ModuleHeap* filling = nullptr;
    const Activity* activity = nullptr;
    std::uintptr_t lowest = UINTPTR_MAX;  // Of every chunk there has been. The ordinary heap lies below.
    std::vector<ModuleHeap*>* all = nullptr;
    std::array<Pages, 2> system_code{};
};
constinit Heaps heaps;

Pages library_around(const void* address) {
    dl_find_object library{};
    TANDEM_CHECK(_dl_find_object(const_cast<void*>(address), &library) == 0);
    return {static_cast<char*>(library.dlfo_map_start), static_cast<char*>(library.dlfo_map_end)};
}

}  // namespace

void zero_allocations_of(const Activity& activity) {
    heaps.activity = &activity;
}

// Lies just before each block, inside the block's slot.
struct ModuleHeap::Header {
    std::size_t size;
    std::uint32_t offset_in_slot;
    std::uint16_t slot_bits;
    bool is_released;

    static Header& of(void* block) { return static_cast<Header*>(block)[-1]; }
};

ModuleHeap::ModuleHeap() {
    if (heaps.all == nullptr) {
        heaps.all = new std::vector<ModuleHeap*>;
        // They go on writing to what they allocate while a module loads: its link map, and the list of destructors.
        heaps.system_code = {library_around(gnu_get_libc_version()),
                             library_around(reinterpret_cast<const void*>(_r_debug.r_brk))};
    }
    heaps.all->push_back(this);
}

ModuleHeap::~ModuleHeap() {
    std::erase(*heaps.all, this);
    for (const Pages chunk : chunks_) ::munmap(chunk.data(), chunk.size());
}

void ModuleHeap::start_filling() {
    first_fresh_chunk_ = chunks_.size();
    unused_ = {};
    free_slots_ = {};
    heaps.filling = this;
}

void ModuleHeap::stop_filling() {
    heaps.filling = nullptr;
}

void ModuleHeap::fill_instead(ModuleHeap* interrupted) {
    heaps.filling = interrupted;
}

void* ModuleHeap::allocate(std::size_t size, std::size_t alignment) {
    alignment = std::max(alignment, sizeof(Header));
    if (size > SIZE_MAX / 4 || alignment > UINT32_MAX) return nullptr;
    const std::size_t slot_size = std::bit_ceil(std::max<std::size_t>(size, 1) + alignment);
    const auto slot_bits = static_cast<std::uint16_t>(std::countr_zero(slot_size));
    char* slot = free_slots_[slot_bits];
    if (slot != nullptr) {
        std::memcpy(&free_slots_[slot_bits], slot, sizeof slot);
        std::memset(slot, 0, slot_size);
    } else {
        if (unused_.size() < slot_size && !add_chunk(slot_size)) return nullptr;
        slot = unused_.data();
        unused_ = unused_.subspan(slot_size);
    }
    const auto offset = static_cast<std::uint32_t>(alignment - std::bit_cast<std::uintptr_t>(slot) % alignment);
    Header::of(slot + offset) = {size, offset, slot_bits, false};
    ++blocks_;
    return slot + offset;
}

void ModuleHeap::release(void* block) {
    Header& header = Header::of(block);
    header.is_released = true;
    --blocks_;
    if (heaps.filling != this || !holds(std::span(chunks_).subspan(first_fresh_chunk_), block)) return;
    char* const slot = static_cast<char*>(block) - header.offset_in_slot;
    char* const next = std::exchange(free_slots_[header.slot_bits], slot);
    std::memcpy(slot, &next, sizeof next);
}

std::size_t ModuleHeap::size_of(void* block) {
    return Header::of(block).size;
}

// Each is twice the last, so that there are few to search.
bool ModuleHeap::add_chunk(std::size_t least_size) {
    constexpr std::size_t first_size = std::size_t{64} << 10U;
    const std::size_t usual_size = chunks_.size() > first_fresh_chunk_ ? 2 * chunks_.back().size() : first_size;
    const std::size_t size = std::max(least_size, usual_size);
    void* const chunk =
        ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (chunk == MAP_FAILED) return false;
    unused_ = {static_cast<char*>(chunk), size};
    heaps.lowest = std::min(heaps.lowest, std::bit_cast<std::uintptr_t>(chunk));

    // The list itself belongs on the ordinary heap, and must stay whole for the `free` of its old storage.
    heaps.filling = nullptr;
    std::vector<Pages> longer = chunks_;
    longer.push_back(unused_);
    chunks_.swap(longer);
    heaps.filling = this;
    return true;
}

}  // namespace tandem

#ifndef __SANITIZE_ADDRESS__  // It must have malloc to itself, so under it only a module's own variables are sealed.

namespace {

using tandem::heaps;
using tandem::ModuleHeap;
using tandem::next_definition;

bool is_user_code_running() {
    return heaps.activity != nullptr &&
           heaps.activity->running.load(std::memory_order_relaxed) != tandem::Activity::Running::runtime;
}

// False if it is the runtime that allocates.
bool count_for_user_code(std::size_t size) {
    if (!is_user_code_running()) return false;
    heaps.activity->allocated_bytes += size;
    return true;
}

// It goes on beyond the size that was asked for, since `realloc` can later make those bytes part of the block.
void* zero_from(std::size_t offset, void* block) {
    if (block != nullptr) std::memset(static_cast<char*>(block) + offset, 0, ::malloc_usable_size(block) - offset);
    return block;
}

void* system_calloc(std::size_t count, std::size_t size) noexcept {
    return next_definition<calloc>("calloc")(count, size);
}

// The small block of each size that user code has freed last. Most handlers make a temporary name or two. In a heap
// with holes glibc answers with a slightly larger one, files that under its true size when it is freed, and so takes
// another cold hole for every event, which was a tenth of a node's time.
class SpareBlocks {
public:
    // All zeros, or null.
    void* take(std::size_t size) {
        if (size > largest) return nullptr;
        std::size_t slot = slot_for(size);
        slot += blocks_[slot].start == nullptr ? 1 : 0;
        const Block block = std::exchange(blocks_[slot], {});
        return block.start == nullptr || block.size < size ? put_back(slot, block)
                                                           : std::memset(block.start, 0, block.size);
    }

    // False if the system must have it. It also gets a block that is freed twice, both times, and complains.
    bool keep(void* start);

private:
    static constexpr std::size_t step = 16;
    static constexpr std::size_t largest = 128;

    struct Block {
        void* start = nullptr;
        std::size_t size = 0;
    };

    static std::size_t slot_for(std::size_t size) { return (std::max(size, step) + step / 2 - 1) / step; }
    void* put_back(std::size_t slot, Block block) {
        blocks_[slot] = block;
        return nullptr;
    }

    std::array<Block, largest / step + 3> blocks_{};
};
constinit SpareBlocks spare_blocks;

void* system_malloc(std::size_t size) noexcept {
    if (!count_for_user_code(size)) return next_definition<malloc>("malloc")(size);
    if (void* const spare = spare_blocks.take(size)) return spare;
    // `calloc` leaves fresh pages untouched, but passes by the cache of small blocks.
    constexpr std::size_t large = std::size_t{64} << 10U;
    if (size >= large) return system_calloc(1, size);
    return zero_from(0, next_definition<malloc>("malloc")(size));
}

void* system_realloc(void* block, std::size_t size) noexcept {
    const std::size_t kept = std::min(size, ::malloc_usable_size(block));
    void* const moved = next_definition<realloc>("realloc")(block, size);
    return count_for_user_code(size) ? zero_from(kept, moved) : moved;
}

// Looking `free` up frees the text of an earlier look-up's error, if a preloaded library has left one. That is leaked.
void first_free(void* block) noexcept;
constinit std::atomic<void (*)(void*) noexcept> next_free = first_free;

void first_free(void* block) noexcept {
    static constinit thread_local bool is_looking = false;
    if (std::exchange(is_looking, true)) return;
    std::atomic_signal_fence(std::memory_order_seq_cst);  // The compiler is told that dlsym never calls back.
    next_free = next_definition<free>("free");
    next_free.load()(block);
}

void system_free(void* block) noexcept {
    next_free.load(std::memory_order_relaxed)(block);
}

bool SpareBlocks::keep(void* start) {
    if (start == nullptr || std::bit_cast<std::uintptr_t>(start) % step != 0) return false;
    const std::size_t size = ::malloc_usable_size(start);
    if (size == 0 || size > largest + step) return false;
    Block& block = blocks_[slot_for(size)];
    if (block.start == start)
        system_free(std::exchange(block, {}).start);
    else if (block.start == nullptr)
        block = {start, size};
    return block.start == start;
}

bool is_for_module(const void* caller) {
    return heaps.filling != nullptr && !tandem::holds(heaps.system_code, caller);
}

ModuleHeap* heap_of(const void* block) {
    if (std::bit_cast<std::uintptr_t>(block) < heaps.lowest) return nullptr;
    for (ModuleHeap* const heap : *heaps.all) {
        if (tandem::holds(heap->chunks(), block)) return heap;
    }
    return nullptr;
}

// These two stay out of line, so that the usual way through malloc and free is a few tests and a jump.
[[gnu::noinline]] void* allocate_for(const void* caller, std::size_t size) noexcept {
    return is_for_module(caller) ? heaps.filling->allocate(size, 1) : system_malloc(size);
}

[[gnu::noinline]] void release(void* block) noexcept {
    if (ModuleHeap* const heap = heap_of(block)) return heap->release(block);
    system_free(block);
}

char* copy_text(const void* caller, const char* text, std::size_t length) {
    auto* const copy = static_cast<char*>(allocate_for(caller, length + 1));
    if (copy != nullptr) *std::copy_n(text, length, copy) = '\0';
    return copy;
}

}  // namespace

// These are all that a module may import to allocate. `new` calls them too.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

void* malloc(std::size_t size) noexcept {
    if (heaps.filling != nullptr) return allocate_for(__builtin_return_address(0), size);
    return system_malloc(size);
}

void free(void* block) noexcept {
    if (std::bit_cast<std::uintptr_t>(block) >= heaps.lowest) return release(block);
    if (!is_user_code_running() || !spare_blocks.keep(block)) system_free(block);
}

void* aligned_alloc(std::size_t alignment, std::size_t size) noexcept {
    if (is_for_module(__builtin_return_address(0))) return heaps.filling->allocate(size, alignment);
    void* const block = next_definition<aligned_alloc>("aligned_alloc")(alignment, size);
    return count_for_user_code(size) ? zero_from(0, block) : block;
}

void* calloc(std::size_t count, std::size_t size) noexcept {
    std::size_t total = 0;
    if (!is_for_module(__builtin_return_address(0)) || __builtin_mul_overflow(count, size, &total)) {
        count_for_user_code(count * size);
        return system_calloc(count, size);
    }
    return heaps.filling->allocate(total, 1);
}

void* realloc(void* block, std::size_t size) noexcept {
    ModuleHeap* const heap = heap_of(block);
    if (block != nullptr && heap == nullptr) return system_realloc(block, size);
    void* const moved = allocate_for(__builtin_return_address(0), size);
    if (heap != nullptr && moved != nullptr) {
        std::memcpy(moved, block, std::min(size, ModuleHeap::size_of(block)));
        heap->release(block);
    }
    return moved;
}

char* strdup(const char* text) noexcept {
    return copy_text(__builtin_return_address(0), text, std::strlen(text));
}

char* strndup(const char* text, std::size_t most) noexcept {
    return copy_text(__builtin_return_address(0), text, ::strnlen(text, most));
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

#endif
