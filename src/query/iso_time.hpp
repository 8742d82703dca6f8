// Times as people write them, in queries and on the command line.
#pragma once

#include <chrono>
#include <optional>
#include <string>

namespace tandem::query {

// WallTime has no nanoseconds, and a count of those has no room for the year 9999.
struct IsoTime {
    std::chrono::sys_seconds whole;
    std::chrono::nanoseconds fraction;
};

// "2027-01-15T08:00:00Z", with or without seconds and a fraction, and with any offset. Empty for anything else.
std::optional<IsoTime> parse_iso_time(const std::string& text);

}  // namespace tandem::query
