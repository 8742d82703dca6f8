// Keeps some touched memory free in a thread's heap. A failover makes a lane's buffers grow by megabytes just when it
// must be quick, and a virtual machine takes about 3 ms for each megabyte that it touches for the first time.
#pragma once

#include <malloc.h>
#include <sys/mman.h>

#include <bit>
#include <cstdint>
#include <memory>

#include "base/page.hpp"
#include "os/worker.hpp"

namespace tandem {

class HeapReserve {
public:
    // On the thread whose heap it is, now and then.
    void top_up() {
        // The allocator will hand out this same memory when the heap next grows. Populating changes no byte, so it
        // does no harm if that happens meanwhile.
        const auto block = std::make_unique_for_overwrite<char[]>(reserve_bytes + page_bytes);
        const std::uintptr_t start = (std::bit_cast<std::uintptr_t>(block.get()) / page_bytes + 1) * page_bytes;
        toucher_.post([start] { ::madvise(std::bit_cast<void*>(start), reserve_bytes, MADV_POPULATE_WRITE); });
    }

    // After such a burst: gives the system back what all threads have freed. The next `top_up` restores the reserve.
    void release_the_rest() {
        toucher_.post([] { ::malloc_trim(0); });
    }

private:
    static constexpr std::size_t reserve_bytes = std::size_t{24} << 20U;

    os::Worker toucher_{"heap-reserve"};
};

}  // namespace tandem
