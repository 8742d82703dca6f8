// The parts of an id in a consumer's stream, each of so many hexadecimal digits. A gateway writes them in this order.
#pragma once

#include <cstddef>
#include <string_view>

#include "base/layout.hpp"

namespace tandem::rest::stream_id {

inline constexpr std::size_t stamp_digits = 16;
inline constexpr std::size_t point_digits = 8;
inline constexpr std::size_t restores_digits = 3;
// These three name its issuer, from protocol 8 on.
inline constexpr std::size_t cluster_digits = 8;
inline constexpr std::size_t birth_digits = 8;
inline constexpr std::size_t recoveries_digits = 4;
// From protocol 11 on, these name its branch in place of the recoveries: the branch, its parent, and a time.
// For a reader that was set back, the last two say instead how far it had come.
inline constexpr std::size_t branch_digits = 8;
inline constexpr std::size_t time_digits = 11;
inline constexpr std::size_t checksum_digits = 5;

inline constexpr std::size_t place_digits = stamp_digits + point_digits;
inline constexpr std::size_t digits_before_issuer = place_digits + restores_digits;
inline constexpr std::size_t digits_without_issuer = digits_before_issuer + checksum_digits;
inline constexpr std::size_t digits_of_0_6 = digits_without_issuer + cluster_digits + birth_digits + recoveries_digits;
inline constexpr std::size_t all_digits = digits_of_0_6 - recoveries_digits + 2 * branch_digits + time_digits;

// The rest of an id says who gave it out, which a blackout, a recovery or a restore changes.
inline std::string_view place_in(std::string_view id) {
    return id.substr(0, place_digits);
}

// The cluster, and which of its consumers of that name. A restore changes this, and so does a recovery that makes a new
// cluster. Empty for an id with no issuer.
inline std::string_view consumer_in(std::string_view id) {
    if (id.size() != all_digits && id.size() != digits_of_0_6) return {};
    return id.substr(digits_before_issuer, cluster_digits + birth_digits);
}

// Of the processes whose records the part PLACE/COUNT has.
inline Range points_of_part(std::uint64_t place, std::uint64_t count) {
    return {all_points.to * place / count, all_points.to * (place + 1) / count};
}

}  // namespace tandem::rest::stream_id
