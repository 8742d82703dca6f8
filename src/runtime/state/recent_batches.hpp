// How far the latest batches have come, for each of their processes. A line can be lost or turned away while the next
// gets through, and a producer's numbers show that only if both are its own and the first has a new number.
#pragma once

#include <algorithm>
#include <vector>

#include "base/wire.hpp"

namespace tandem::runtime {

struct RecentBatches {
    struct Progress {
        wire::Fixed64 key{};     // A hash of the gateway, the batch and the process.
        std::uint64_t line = 0;  // The latest that has an outcome.
        friend bool operator==(const Progress&, const Progress&) = default;
    };
    std::vector<Progress> items;  // Oldest first.

    // Null also if it is forgotten. The next line then waits until the gateway has the answer to the one before.
    Progress* find(wire::Fixed64 key) {
        const auto found = std::ranges::find(items.rbegin(), items.rend(), key, &Progress::key);
        return found == items.rend() ? nullptr : &*found;
    }

    void add(Progress progress) {
        constexpr std::ptrdiff_t kept = 512;
        if (std::ssize(items) >= 2 * kept) items.erase(items.begin(), items.end() - kept);
        items.push_back(progress);
    }

    friend bool operator==(const RecentBatches&, const RecentBatches&) = default;
};

}  // namespace tandem::runtime
