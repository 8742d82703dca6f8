// How a host uses glibc's heap: in huge pages, with a little kept ready for a failover, and no more than that kept for
// long. Nothing here affects an answer, so a refusal is ignored.
#pragma once

#include <cstdint>

#include "base/os/worker.hpp"

namespace tandem {

// A woken node finds every cache cold, the page table's included. glibc takes huge pages only if told so before the
// program starts, so this starts it again, unless the operator has set GLIBC_TUNABLES. Nodes inherit the setting.
void restart_with_huge_pages(char** argv);

// Keeps some touched memory free in a thread's heap. A failover or a storm makes queues grow just when they must be
// quick, and a virtual machine takes about 3 ms for each megabyte that it touches for the first time. Another thread
// does that touching, just ahead of where the heap has got to (journal/fresh-memory.md).
class HeapReserve {
public:
    // Each holds a few seconds of the lane's traffic, and both together a small part of the lane's memory budget. A
    // lane with little of either gets enough for a failover, and its gateway none.
    struct Sizes {
        std::size_t lane = 0;
        std::size_t gateway = 0;
    };
    static Sizes sizes_for(std::uint64_t bytes_sent_in_a_second, std::uint64_t memory_budget);

    // Of the lane's and its gateway's together. So much is not worth a trim.
    void set_size(std::size_t bytes);
    // On the thread whose heap it is. If less than that is free and touched, about a `step` more soon will be.
    void top_up(std::size_t bytes);
    // After a load: gives the system back what all threads have freed, and the reserve with it.
    void release_all();

    static constexpr std::size_t step = std::size_t{12} << 20U;

private:
    std::size_t size_ = 0;
    os::Worker toucher_{"heap-reserve"};
};

// Gives the system back what a backlog has left free, which glibc would keep for good. It waits until much has been
// free for a while, because a trim holds up the lanes and splits huge pages.
class HeapTrimmer {
public:
    HeapTrimmer();

    // Every few seconds, on any one thread.
    void look();

private:
    std::int64_t least_resident_;
    std::int64_t least_idle_ = 0;  // Since the last trim. Resident and not in use.
    unsigned idle_looks_ = 0;
};

}  // namespace tandem
