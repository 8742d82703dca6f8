// Times as an operator gives and reads them.
#pragma once

#include <string>

#include "base/ids.hpp"

namespace tandem::cli {

// "2027-01-15T08:00:00Z", with or without a fraction and with any offset; or how long ago, as in "90s", "10m" or "2h".
// Throws std::runtime_error otherwise.
WallTime parse_moment(const std::string& text, WallTime now);
bool says_how_long_ago(const std::string& text);

std::string moment_text(std::uint64_t milliseconds);
// To the millisecond.
std::string exact_moment_text(WallTime time);

// By this machine's clock.
inline WallTime local_now() {
    return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

inline WallTime moment_at(std::uint64_t milliseconds) {
    return WallTime(std::chrono::milliseconds(std::min(milliseconds, std::uint64_t{1} << 50U)));
}

inline std::uint64_t milliseconds_of(WallTime time) {
    return static_cast<std::uint64_t>(time.time_since_epoch() / std::chrono::milliseconds(1));
}

}  // namespace tandem::cli
