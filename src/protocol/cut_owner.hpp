// A backup that follows says who it is, so that the cuts which it leaves behind each time it dies cannot take all the
// places. The upper half of each cut's id names it. Other cuts' ids are wholly random, so each has an owner of its own.
#pragma once

#include "protocol/cut_requests.hpp"

namespace tandem {

using CutOwner = std::uint32_t;  // Zero is nobody.

// One that returns under another name is known only by its silence. A backup's cut of
// which a shard has heard nothing for this long gives way to a new one, if there is no other room.
inline constexpr Duration cut_gives_way_after = std::chrono::seconds(6);

inline CutOwner owner_of(CutId cut) {
    return static_cast<CutOwner>(static_cast<std::uint64_t>(cut) >> 32U);
}

inline CutId with_owner(CutId random, CutOwner owner) {
    if (owner == 0) return random;
    return CutId{std::uint64_t{owner} << 32U | static_cast<std::uint32_t>(random)};
}

}  // namespace tandem
