// How the map tells gateways and primaries of erased names, so that nothing of an erased process is logged again
// (journal/guarded-erasures.md). All is from `since::guarded_erasures` on.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/layout.hpp"
#include "base/wire.hpp"

namespace tandem {

// How many announcements a gateway has heard of. It wraps around.
using GuardCount = std::uint16_t;

// An erasure announces its name after the shard has erased it, and before it learns how far the log must be purged.
struct GuardedNames {
    static constexpr std::size_t most_listed = 64;

    std::vector<wire::Fixed64> latest;  // The hashes of the last names, oldest first.
    GuardCount count = 0;
    std::uint64_t restored_in = 0;  // The version of the map that announced a backup's whole ledger, if any has.

    // A count that is ahead of this one is as good as this one.
    [[nodiscard]] std::size_t missed_since(GuardCount known) const {
        return static_cast<std::size_t>(std::max<int>(static_cast<std::int16_t>(count - known), 0));
    }
    [[nodiscard]] bool may_have_named_since(GuardCount known, wire::Fixed64 name) const {
        const std::size_t missed = missed_since(known);
        return missed > latest.size() || std::ranges::count(std::span(latest).last(missed), name) != 0;
    }
    friend bool operator==(const GuardedNames&, const GuardedNames&) = default;
};

// A request bears its gateway's count in the half of its edition that no shard's id reaches.
struct RequestEdition {
    static constexpr unsigned layout_bits = 16;
    static_assert(most_shards <= std::uint32_t{1} << layout_bits);

    Edition of_layout = 0;
    GuardCount guards = 0;

    static RequestEdition unpack(Edition both) {
        return {both & ((1U << layout_bits) - 1), static_cast<GuardCount>(both >> layout_bits)};
    }
    [[nodiscard]] Edition pack() const { return of_layout | Edition{guards} << layout_bits; }
};

}  // namespace tandem
