#include "host/memory_budget.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <numeric>

#include "host/control_groups.hpp"

namespace tandem {
namespace {

// The file of a group without a limit says "max".
void heed_limit_in(const std::filesystem::path& file, std::uint64_t& bytes) {
    if (std::uint64_t limit = 0; std::ifstream(file) >> limit) bytes = std::min(bytes, limit);
}

std::uint64_t memory_of_machine_or_group() {
    auto bytes = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
    for (const std::filesystem::path& group : control_groups("memory")) {
        heed_limit_in(group / "memory.max", bytes);
        heed_limit_in(group / "memory.high", bytes);  // Beyond it, the kernel stalls the group.
        heed_limit_in(group / "memory.limit_in_bytes", bytes);
    }
    return bytes;
}

}  // namespace

std::uint64_t memory_budget_of(const BoxConfig& config) {
    if (config.memory_bytes != 0) return config.memory_bytes;
    const auto on_this_machine =
        std::ranges::count(config.boxes, config.boxes.at(config.self).address, &BoxAddress::address);
    return memory_of_machine_or_group() / 2 / static_cast<std::uint64_t>(on_this_machine);
}

std::vector<std::uint64_t> share_memory(std::uint64_t budget, std::span<const std::uint64_t> needs) {
    const std::uint64_t needed = std::reduce(needs.begin(), needs.end());
    const double part = static_cast<double>(budget) / static_cast<double>(std::max<std::uint64_t>(needed, 1));
    std::vector<std::uint64_t> shares;
    for (const std::uint64_t need : needs) {
        shares.push_back(needed < budget ? need + (budget - needed)
                                         : 1 + static_cast<std::uint64_t>(part * static_cast<double>(need)));
    }
    return shares;
}

}  // namespace tandem
