// The bytes that processes take, on one node or on several.
#pragma once

#include <cstdint>

namespace tandem {

struct ProcessMemory {
    std::uint64_t awake = 0;      // An estimate, from the sizes of their saved states.
    std::uint64_t directory = 0;  // What each has in memory wherever it lies: its name, and its next timer's time.
    std::uint64_t packed = 0;     // The runs in memory.
    std::uint64_t on_disk = 0;

    [[nodiscard]] std::uint64_t resident() const { return awake + directory + packed; }
};

}  // namespace tandem
