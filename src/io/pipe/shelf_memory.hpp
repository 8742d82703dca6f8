// A shelf's memory is one sparse file without a name, in which each bin has a stretch of its own.
// A node maps a bin only while it loads from it, and writes with system calls, so no handler can scribble on a
// snapshot.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include "base/os/error.hpp"
#include "base/os/shared_mapping.hpp"
#include "protocol/shelf.hpp"

namespace tandem {

constexpr int shelf_memory_fd = 5;  // In a node.
constexpr std::uint64_t bin_capacity = std::uint64_t{1} << 38U;
constexpr std::uint64_t shelf_capacity = std::uint64_t{1} << 62U;

constexpr off_t start_of_bin(BinNumber bin) {
    return static_cast<off_t>(bin * bin_capacity);
}

using MappedBin = os::SharedMapping<char>;

inline MappedBin map_bin(int fd, BinNumber bin, std::size_t size) {
    MappedBin memory = os::map_shared<char>(fd, start_of_bin(bin), size, "a snapshot's memory");
    ::madvise(memory.get(), size, MADV_DONTDUMP);  // A core dump would fill every hole of the bin with real memory.
    return memory;
}

class InheritedShelf final : public NodeShelf {
public:
    std::shared_ptr<const char> map(Shelved shelved) override {
        return map_bin(shelf_memory_fd, shelved.bin, shelved.size);
    }

    void append(Shelved& written, ByteView bytes) override {
        while (!bytes.empty()) {
            const off_t end = start_of_bin(written.bin) + static_cast<off_t>(written.size);
            const ssize_t count = ::pwrite(shelf_memory_fd, bytes.data(), bytes.size(), end);
            if (count < 0 && errno == EINTR) continue;
            const auto added = static_cast<std::size_t>(os::checked(count, "cannot write a snapshot's memory"));
            written.size += added;
            bytes.remove_prefix(added);
        }
    }
};

}  // namespace tandem
