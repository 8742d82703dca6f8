#include "host/memory_budget.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <numeric>

namespace tandem {
namespace {

// The file of a group without a limit says "max".
void heed_limit_in(const std::filesystem::path& file, std::uint64_t& bytes) {
    if (std::uint64_t limit = 0; std::ifstream(file) >> limit) bytes = std::min(bytes, limit);
}

std::uint64_t memory_of_machine_or_group() {
    auto bytes = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
    std::ifstream groups("/proc/self/cgroup");
    for (std::string line; std::getline(groups, line);) {
        const bool is_unified = line.starts_with("0::");
        if (!is_unified && line.find(":memory:") == std::string::npos) continue;
        std::filesystem::path group = is_unified ? "/sys/fs/cgroup" : "/sys/fs/cgroup/memory";
        const char* const file = is_unified ? "memory.max" : "memory.limit_in_bytes";
        heed_limit_in(group / file, bytes);
        for (const auto& part : std::filesystem::path(line.substr(line.find('/') + 1)))
            heed_limit_in((group /= part) / file, bytes);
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
