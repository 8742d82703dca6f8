#include "base/buffer.hpp"

#include <sys/mman.h>

#include <algorithm>

namespace tandem {
namespace {

// Storage this large is mapped, so that it can grow without a copy. Copying 256 MiB into memory that a virtual machine
// has never touched can take a second, which would park the handler whose record happened to fill the buffer.
bool is_mapped(std::size_t capacity) {
    return capacity >= std::size_t{32} << 20U;
}

char* as_storage(void* mapping, std::size_t capacity) {
    if (mapping == MAP_FAILED) throw std::bad_alloc();
    ::madvise(mapping, capacity, MADV_HUGEPAGE);
    return static_cast<char*>(mapping);
}

char* allocate_storage(std::size_t capacity) {
    if (!is_mapped(capacity)) return static_cast<char*>(::operator new(capacity));
    return as_storage(::mmap(nullptr, capacity, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), capacity);
}

void free_storage(char* storage, std::size_t capacity) {
    if (!is_mapped(capacity)) return ::operator delete(storage);
    ::munmap(storage, capacity);
}

}  // namespace

Buffer::~Buffer() {
    free_storage(storage_, capacity());
}

void Buffer::make_room(std::size_t count) {
    constexpr std::size_t smallest = 128;
    const std::size_t used = size();
    // Sliding down only when that frees at least as much as it moves keeps appends amortised constant.
    if (2 * used + count <= capacity()) {
        std::memmove(storage_, begin_, used);
    } else {
        // The slack keeps the few bytes that follow a huge block from having it copied again.
        const std::size_t larger = std::max(smallest, 2 * used + count + count / 8);
        if (is_mapped(capacity())) {
            const auto consumed = begin_ - storage_;
            storage_ = as_storage(::mremap(storage_, capacity(), larger, MREMAP_MAYMOVE), larger);
            std::memmove(storage_, storage_ + consumed, used);
        } else {
            char* const fresh = allocate_storage(larger);
            if (used != 0) std::memcpy(fresh, begin_, used);
            free_storage(storage_, capacity());
            storage_ = fresh;
        }
        limit_ = storage_ + larger;
    }
    begin_ = storage_;
    end_ = storage_ + used;
}

}  // namespace tandem
