// The lane's side of the shelf. It hands out the bin that was given back last, because the first touch of fresh memory
// costs a virtual machine many times the copy. A thread of its own wipes large bins, and frees those beyond a few.
#pragma once

#include <memory>

#include "protocol/shelf.hpp"

namespace tandem {

// It must outlive its bins.
class HostShelf final : public Shelf {
public:
    // The idle bins keep a small part of the lane's `memory_budget`, or 32 MiB if that is more.
    explicit HostShelf(std::uint64_t memory_budget = 0);
    ~HostShelf() override;

    // For nodes to inherit as shelf_memory_fd.
    [[nodiscard]] int memory_fd() const;
    BinPtr take_bin() override;

private:
    class Bins;
    std::unique_ptr<Bins> bins_;
};

}  // namespace tandem
