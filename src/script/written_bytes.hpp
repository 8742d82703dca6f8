// Each place that holds a string or a typed array is written with bytes of its own. So a value that is small in the
// engine can be of any size outside it.
#pragma once

#include "script/machine.hpp"

namespace tandem::script {

class WrittenBytes {
public:
    void add(std::size_t bytes) {
        constexpr std::size_t most = std::size_t{2} * machine_largest_memory;  // A save may write everything twice.
        count_ += bytes;
        if (count_ <= most) return;
        throw Trap("the event would write more than 64 MiB, since each place that holds a value stores all its bytes");
    }

private:
    std::size_t count_ = 0;
};

}  // namespace tandem::script
