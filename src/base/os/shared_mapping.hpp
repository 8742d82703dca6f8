// Part of a file, mapped for reading and writing, so that other processes see each change.
#pragma once

#include <sys/mman.h>

#include <memory>
#include <string_view>

#include "base/os/error.hpp"

namespace tandem::os {

struct Unmap {
    std::size_t size = 0;
    void operator()(void* memory) const { ::munmap(memory, size); }
};

template <class T>
using SharedMapping = std::unique_ptr<T, Unmap>;

// `offset` is on a page boundary, and `size` is not 0.
template <class T>
SharedMapping<T> map_shared(int fd, off_t offset, std::size_t size, std::string_view what) {
    void* memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, fd, offset);
    checked(memory == MAP_FAILED ? -1 : 0, "cannot map {}", what);
    return {static_cast<T*>(memory), Unmap{size}};
}

}  // namespace tandem::os
