// Counts the snapshots that lie in a lane's memory, so that the next can wait for room. A box may have many times its
// memory in snapshots, and after a restart, a death or an erasure all of them are wanted at once.
#pragma once

#include <vector>

#include "base/ids.hpp"
#include "protocol/shelf.hpp"

namespace tandem {

class HeldSnapshots {
public:
    // The bin counts with that size until its last holder lets go. Noting it again corrects the size.
    void note(const BinPtr& bin, std::uint64_t bytes, Instant now) {
        std::erase_if(held_, [&](const Held& each) { return each.bin.expired() || each.number == bin->number(); });
        held_.push_back({bin, bin->number(), bytes, now});
    }

    // It leaves out those that were noted earlier, so that a stuck node or peer cannot hold up the rest for ever.
    [[nodiscard]] std::uint64_t bytes_since(Instant since) const {
        std::uint64_t bytes = 0;
        for (const Held& each : held_) bytes += each.noted_at >= since && !each.bin.expired() ? each.bytes : 0;
        return bytes;
    }

private:
    struct Held {
        std::weak_ptr<Bin> bin;
        BinNumber number = 0;
        std::uint64_t bytes = 0;
        Instant noted_at;
    };

    std::vector<Held> held_;
};

}  // namespace tandem
