// A producer named tandem-until-SECONDS-ANYTHING expires at that Unix time. Shards then refuse its new inputs, and
// later drop its numbers. The time is in the name so that a stray copy of its first input is still refused after that.
#pragma once

#include <charconv>
#include <ctime>
#include <string_view>

#include "base/ids.hpp"

namespace tandem {

inline constexpr std::string_view expiring_producer_prefix = "tandem-until-";
// The client libraries give each of their producers this long.
inline constexpr std::chrono::hours producer_lifetime{7 * 24};
// A shard answers an expired producer's repeats until it has served for at least this long.
inline constexpr std::chrono::hours expired_producer_grace{24};

// WallTime::max() for any other name.
inline WallTime expiry_of_producer(std::string_view name) {
    constexpr std::uint64_t latest_second = 999'999'999'999;
    if (!name.starts_with(expiring_producer_prefix)) return WallTime::max();
    std::uint64_t seconds = 0;
    const auto [end, error] = std::from_chars(name.begin() + expiring_producer_prefix.size(), name.end(), seconds);
    if (error != std::errc{} || end == name.end() || *end != '-' || seconds > latest_second) return WallTime::max();
    return WallTime(std::chrono::seconds(seconds));
}

// By this machine's clock, in whole seconds. It is cheap enough to read for each input.
inline WallTime rough_wall_time() {
    return WallTime(std::chrono::seconds(std::time(nullptr)));
}

}  // namespace tandem
