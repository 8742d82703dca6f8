// A run of loopback ports that nothing listens on, and that no other FreePorts on this machine hands out meanwhile.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/os/fd.hpp"

namespace tandem {

class FreePorts {
public:
    // Below the range that the kernel gives to outgoing connections. Throws std::runtime_error if there is no room.
    explicit FreePorts(std::size_t count);

    [[nodiscard]] std::uint16_t first() const { return first_; }

private:
    std::uint16_t first_ = 0;
    std::vector<os::Fd> claims_;
};

}  // namespace tandem
