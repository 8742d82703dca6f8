#include "host/heap.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <memory>

#include "base/page.hpp"

namespace tandem {
namespace {

constexpr std::size_t reserve_bytes = std::size_t{24} << 20U;
constexpr std::size_t tolerated_bytes = std::size_t{64} << 20U;
constexpr unsigned looks_before_a_trim = 4;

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

void HeapReserve::top_up() {
    // The allocator will hand out this same memory when the heap next grows. Populating changes no byte, so it does no
    // harm if that happens meanwhile.
    const auto block = std::make_unique_for_overwrite<char[]>(reserve_bytes + page_bytes);
    const std::uintptr_t start = whole_pages(std::bit_cast<std::uintptr_t>(block.get()));
    toucher_.post([start] { ::madvise(std::bit_cast<void*>(start), reserve_bytes, MADV_POPULATE_WRITE); });
}

void HeapReserve::release_the_rest() {
    toucher_.post([] { ::malloc_trim(0); });
}

HeapTrimmer::HeapTrimmer(std::size_t reserves)
    : allowance_(static_cast<std::int64_t>(tolerated_bytes + reserves * reserve_bytes)),
      least_resident_(resident_bytes()) {}

void HeapTrimmer::look() {
    const std::int64_t resident = resident_bytes();
    least_resident_ = std::min(least_resident_, resident);
    // Asking what is in use locks each thread's heap in turn, so a host that has not grown is spared that.
    if (resident <= least_resident_ + allowance_) {
        idle_looks_ = 0;
        return;
    }
    const std::int64_t idle = resident - bytes_in_use();
    least_idle_ = std::clamp<std::int64_t>(idle, 0, least_idle_);
    idle_looks_ = idle > least_idle_ + allowance_ ? idle_looks_ + 1 : 0;
    if (idle_looks_ < looks_before_a_trim) return;
    ::malloc_trim(0);
    // The top of each thread's heap stays, and must not call for one trim after another.
    least_idle_ = std::max<std::int64_t>(0, resident_bytes() - bytes_in_use());
    idle_looks_ = 0;
}

}  // namespace tandem
