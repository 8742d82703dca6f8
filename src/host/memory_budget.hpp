// How much memory a box's processes may take, and how its nodes share that.
#pragma once

#include <span>

#include "io/config/box_config.hpp"

namespace tandem {

// The setting, or else half of what the machine or the host's control group has for this box.
std::uint64_t memory_budget_of(const BoxConfig& config);

// `needs` are what each node would take if nothing were on disk. While all of that fits, each may grow into whatever is
// left, since primaries crowd into few nodes. Otherwise each gets the same share of its need. None gets zero.
std::vector<std::uint64_t> share_memory(std::uint64_t budget, std::span<const std::uint64_t> needs);

}  // namespace tandem
