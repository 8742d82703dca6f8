// Times as people write them, in queries and on the command line.
#pragma once

#include <optional>
#include <string>

#include "base/ids.hpp"

namespace tandem::query {

// "2027-01-15T08:00:00Z", with or without seconds and a fraction, and with any offset. Empty for anything else.
std::optional<WallTime> parse_iso_time(const std::string& text);

}  // namespace tandem::query
