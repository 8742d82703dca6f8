// Memory that a lane shares with its nodes. A snapshot lies in one bin of it from the node that writes it to the disk
// or link that takes it, and from there to the node that loads it, so the lane never copies megabytes in one turn.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/buffer.hpp"

namespace tandem {

using BinNumber = std::uint32_t;  // From 1.

struct Shelved {
    BinNumber bin = 0;
    std::uint64_t size = 0;
};

// The lane's hold on a bin, which is free again once the last holder, on any thread, lets go.
class Bin {
public:
    virtual ~Bin() = default;

    [[nodiscard]] virtual BinNumber number() const = 0;
    // Takes what the bin holds to be this long. It touches no memory, and ends the life of earlier views.
    virtual char* open(std::uint64_t size) = 0;
    [[nodiscard]] virtual ByteView view() const = 0;

    [[nodiscard]] Shelved contents() const { return {number(), view().size()}; }
};
using BinPtr = std::shared_ptr<Bin>;

class Shelf {
public:
    virtual ~Shelf() = default;

    virtual BinPtr take_bin() = 0;

    BinPtr shelve(ByteView bytes) {
        BinPtr bin = take_bin();
        bytes.copy(bin->open(bytes.size()), bytes.size());
        return bin;
    }
};

// A node's way to the bins that its orders name.
class NodeShelf {
public:
    virtual ~NodeShelf() = default;

    // The bytes stay where they are for as long as the result is held.
    virtual std::shared_ptr<const char> map(Shelved shelved) = 0;
    // Adds the bytes to what has been written so far, and counts them there.
    virtual void append(Shelved& written, ByteView bytes) = 0;
};

}  // namespace tandem
