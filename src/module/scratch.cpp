#include "module/scratch.hpp"

#include <sys/mman.h>

namespace tandem {
namespace {

// It lasts as long as the program. A thread that has run handlers ends only with that.
struct ScratchBlock {
    void* start = nullptr;
    std::size_t size = 0;
};

}  // namespace

void* thread_scratch(std::size_t size) noexcept {
    thread_local constinit ScratchBlock block;
    if (size <= block.size) return block.start;
    void* const start =
        ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (start == MAP_FAILED) return nullptr;
    ::madvise(start, size, MADV_NOHUGEPAGE);
    if (block.start != nullptr) ::munmap(block.start, block.size);
    block = {start, size};
    return start;
}

}  // namespace tandem
