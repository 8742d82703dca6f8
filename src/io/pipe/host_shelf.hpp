// The lane's side of the shelf. It hands out the bin that was given back last, because the first touch of fresh memory
// costs a virtual machine many times the copy. Beyond a few such bins, a thread of its own frees their memory.
#pragma once

#include <memory>

#include "protocol/shelf.hpp"

namespace tandem {

// It must outlive its bins.
class HostShelf final : public Shelf {
public:
    HostShelf();
    ~HostShelf() override;

    // For nodes to inherit as shelf_memory_fd.
    [[nodiscard]] int memory_fd() const;
    BinPtr take_bin() override;

private:
    class Bins;
    std::unique_ptr<Bins> bins_;
};

}  // namespace tandem
