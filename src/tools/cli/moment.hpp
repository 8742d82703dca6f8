// Times as an operator gives and reads them.
#pragma once

#include <string>

#include "base/ids.hpp"

namespace tandem::cli {

// "2027-01-15T08:00:00Z", with or without a fraction and with any offset; or how long ago, as in "90s", "10m" or "2h".
// Throws std::runtime_error otherwise.
WallTime parse_moment(const std::string& text, WallTime now);

std::string moment_text(std::uint64_t milliseconds);

}  // namespace tandem::cli
