// A shelf's memory is one sparse file without a name, in which each bin has a stretch of its own.
// A node maps a bin only while it obeys an order for it, so no handler can scribble on a snapshot.
#pragma once

#include <sys/mman.h>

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
    void read(Shelved shelved, const std::function<void(ByteView)>& use) override {
        use({map_bin(shelf_memory_fd, shelved.bin, shelved.size).get(), shelved.size});
    }

    Shelved write(BinNumber bin, const std::function<void(Buffer&)>& fill) override {
        const MappedBin memory = map_bin(shelf_memory_fd, bin, bin_capacity);
        BorrowedBuffer bytes(memory.get(), bin_capacity);
        fill(bytes.buffer());
        return {bin, bytes.buffer().size()};
    }
};

}  // namespace tandem
