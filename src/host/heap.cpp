#include "host/heap.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <memory>
#include <utility>
#include <vector>

#include "base/page.hpp"

namespace tandem {
namespace {

constexpr std::size_t least_for_a_lane = std::size_t{16} << 20U;
constexpr std::size_t tolerated_bytes = std::size_t{64} << 20U;
constexpr unsigned looks_before_a_trim = 4;

std::atomic<std::size_t> all_reserves = 0;  // Of this host's threads.

// Without what is mapped from files or shared with nodes.
std::int64_t resident_bytes() {
    std::int64_t mapped = 0;
    std::int64_t resident = 0;
    std::int64_t backed = 0;
    std::ifstream("/proc/self/statm") >> mapped >> resident >> backed;
    return (resident - backed) * ::getpagesize();
}

std::int64_t bytes_in_use() {
    const struct mallinfo2 heap = ::mallinfo2();
    return static_cast<std::int64_t>(heap.uordblks + heap.hblkhd);
}

bool has_been_touched(std::uintptr_t page) {
    unsigned char resident = 0;
    return ::mincore(std::bit_cast<void*>(page), page_bytes, &resident) != 0 || (resident & 1U) != 0;
}

// It changes no byte, so it does no harm if the memory is in use meanwhile, or has gone.
void touch(std::uintptr_t from, std::uintptr_t to) {
    constexpr std::size_t at_once = std::size_t{256} << 10U;  // Whoever maps memory waits for the running call.
    for (; from < to; from += at_once)
        ::madvise(std::bit_cast<void*>(from), std::min(at_once, to - from), MADV_POPULATE_WRITE);
}

}  // namespace

// NOLINTBEGIN(concurrency-mt-unsafe): there is only one thread yet.
void restart_with_huge_pages(char** argv) {
    if (std::getenv("GLIBC_TUNABLES") != nullptr) return;
    // Without the padding the heap grows in steps too small for a huge page. Nothing uses rseq, which costs each
    // wake-up.
    ::setenv("GLIBC_TUNABLES",
             "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864:glibc.malloc.mmap_threshold=33554432:glibc.pthread."
             "rseq=0",
             1);
    ::execv(std::filesystem::read_symlink("/proc/self/exe").c_str(), argv);
}
// NOLINTEND(concurrency-mt-unsafe)

HeapReserve::Sizes HeapReserve::sizes_for(std::uint64_t bytes_sent_in_a_second, std::uint64_t memory_budget) {
    const std::size_t both = std::max(least_for_a_lane, std::min(6 * bytes_sent_in_a_second, memory_budget / 100));
    const std::size_t gateway = (both - least_for_a_lane) / 2;
    return {both - gateway, gateway};
}

void HeapReserve::set_size(std::size_t bytes) {
    all_reserves += bytes - std::exchange(size_, bytes);
}

void HeapReserve::top_up(std::size_t bytes) {
    // These blocks show what the allocator will hand out next. Taking one writes to its end, so look beyond that first.
    constexpr std::size_t block_bytes = std::size_t{2} << 20U;
    constexpr std::uintptr_t heap_bytes = std::uintptr_t{64} << 20U;  // A thread's heaps lie at multiples of this.
    std::vector<std::unique_ptr<char[]>> blocks(bytes / block_bytes);
    for (auto& block : blocks) {
        block = std::make_unique_for_overwrite<char[]>(block_bytes);
        const std::uintptr_t start = whole_pages(std::bit_cast<std::uintptr_t>(block.get()));
        const std::uintptr_t end_of_heap = start - start % heap_bytes + heap_bytes;
        if (has_been_touched(std::min(start + 2 * block_bytes, end_of_heap - page_bytes))) continue;
        return toucher_.post([start, end_of_heap] { touch(start, std::min(start + block_bytes + step, end_of_heap)); });
    }
}

void HeapReserve::release_all() {
    toucher_.post([] { ::malloc_trim(0); });
}

HeapTrimmer::HeapTrimmer() : least_resident_(resident_bytes()) {}

void HeapTrimmer::look() {
    const auto allowance = static_cast<std::int64_t>(tolerated_bytes + all_reserves);
    const std::int64_t resident = resident_bytes();
    least_resident_ = std::min(least_resident_, resident);
    // Asking what is in use locks each thread's heap in turn, so a host that has not grown is spared that.
    if (resident <= least_resident_ + allowance) {
        idle_looks_ = 0;
        return;
    }
    const std::int64_t idle = resident - bytes_in_use();
    least_idle_ = std::clamp<std::int64_t>(idle, 0, least_idle_);
    idle_looks_ = idle > least_idle_ + allowance ? idle_looks_ + 1 : 0;
    if (idle_looks_ < looks_before_a_trim) return;
    ::malloc_trim(0);
    // The top of each thread's heap stays, and must not call for one trim after another.
    least_idle_ = std::max<std::int64_t>(0, resident_bytes() - bytes_in_use());
    idle_looks_ = 0;
}

}  // namespace tandem
