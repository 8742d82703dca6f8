// How a module tells a node that vetting a state runs its author's code, as for a TypeScript process's waiting
// handlers.
#pragma once

#include <cstdint>
#include <string_view>

namespace tandem {

// The detail of the remark `always_vetted`.
inline constexpr std::string_view slow_vetting = "slowly";

// A deploy's budgets count each byte of such a state as this many.
inline constexpr std::uint64_t weight_of_slow_vetting = 128;

}  // namespace tandem
