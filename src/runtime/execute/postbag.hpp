// Gathers the letters that one entry sends through the log, and packs them into a parcel for each shard.
//
// A parcel's number follows from the entry's place in the log, and not from what any handler did. So a handler that
// acts otherwise on a replay cannot make a receiver take another process's letter twice, or drop it as a repeat.
#pragma once

#include <span>
#include <vector>

#include "protocol/entry.hpp"
#include "runtime/state/letters.hpp"

namespace tandem::runtime {

class Postbag {
public:
    template <class Letter>
    void add(ShardId to, const Letter& letter) {
        const std::size_t start = letters_.size();
        wire::put_frame<letter::Any>(letters_, letter);
        items_.push_back({to, static_cast<std::uint32_t>(letters_.size() - start), start});
    }

    [[nodiscard]] bool empty() const { return items_.empty(); }
    void clear();
    // For every parcel until the next `clear`. An empty one adds no byte.
    void stamp(ByteView stamp);

    // Appends output::Send frames with numbers above `after`, and returns the highest of those.
    // A shard's last parcel is numbered `closing`, so a receiver that has it refuses whatever a replay adds.
    SendNumber pack(SendNumber after, SendNumber closing, std::size_t parcel_bytes, Buffer& sends);

private:
    struct Item {
        ShardId to = 0;
        std::uint32_t size = 0;
        std::size_t start = 0;
    };

    void put_parcel(std::span<const Item> items, std::size_t bytes, SendNumber number, Buffer& sends) const;

    Buffer letters_;
    std::vector<Item> items_;
    Buffer stamp_;  // Encoded.
};

}  // namespace tandem::runtime
