// How many bytes of inputs a gateway may have out with one shard: what the shard has lately taken in a short time.
// Every queue on their way, in links, logs and disks, then holds about that time's worth together, however many shards
// and gateways share it. So does a repeat of all that is open (journal/full-links.md).
#pragma once

#include <algorithm>
#include <utility>

#include "base/ids.hpp"

namespace tandem {

class ByteWindow {
public:
    // It doubles with each round trip that is quick. After a stall all comes back at once, which restores it.
    void on_taken(std::size_t bytes, Instant sent, Instant now) {
        if (now != taken_at_) {
            bytes_ = static_cast<float>(this->bytes(now));
            quickest_ += (now - std::exchange(taken_at_, now)) / forgetfulness;
        }
        quickest_ = std::min({quickest_, now - sent, longest_way});
        bytes_ += static_cast<float>(bytes);
    }
    [[nodiscard]] std::size_t bytes(Instant now) const {
        const std::chrono::duration<float> horizon = queue + 2 * quickest_;
        return static_cast<std::size_t>(bytes_ / (1 + (now - taken_at_) / horizon));
    }

private:
    static constexpr Duration queue = std::chrono::milliseconds(100);
    static constexpr Duration longest_way = std::chrono::milliseconds(250);
    static constexpr int forgetfulness = 100;  // The way may have grown longer.

    Instant taken_at_;
    Duration quickest_ = longest_way;
    float bytes_ = 0;
};

}  // namespace tandem
