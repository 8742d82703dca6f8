// A kill, a skip or an erasure that comes with no key leaves a mark among its process's idempotency keys. The mark has
// the id that 0.4.0 gave to a client's key with one of these texts.
#pragma once

#include <string_view>

namespace tandem {

inline constexpr std::string_view mark_of_bare_kill = "bare kill";
inline constexpr std::string_view mark_of_bare_skip = "bare skip";
inline constexpr std::string_view mark_of_bare_erasure = "bare erase";

inline bool is_mark_of_bare_command(std::string_view key) {
    return key == mark_of_bare_kill || key == mark_of_bare_skip || key == mark_of_bare_erasure;
}

}  // namespace tandem
