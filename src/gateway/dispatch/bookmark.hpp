// Where a consumer's reader is, in which history it got there, and what that is worth in this one.
#pragma once

#include "cluster/map/map.hpp"
#include "protocol/consumer_requests.hpp"

namespace tandem {

// Changes with each recovery that lets a shard go on without a part of its log.
std::uint64_t accepted_losses_in(const Map& map);

// Who gave a position out. Each member is a hash.
struct Issuer {
    std::uint32_t cluster = 0;
    std::uint32_t birth = 0;       // Of the consumer.
    std::uint16_t recoveries = 0;  // Of those, and of the latest start from copied folders.
    friend bool operator==(const Issuer&, const Issuer&) = default;
};
Issuer issuer_of(const Map& map, Stamp birth);

struct Bookmark {
    StreamPosition position;
    std::uint64_t restores = 0;
    std::optional<Issuer> issuer;  //
};

// What the shards say of a consumer.
struct ConsumerHistory {
    std::uint64_t restores = 0;
    std::optional<Issuer> issuer;
    Stamp restored_birth = 0;  // As in item::ConsumerBirth.
    Stamp restored_from = 0;
    Stamp reached = 0;                                 // By every shard.
    std::optional<std::uint16_t> restored_recoveries;  // As in item::Recoveries.
    std::uint64_t accepted_losses = 0;                 // By the map.
    SharedPast shared_past;                            // Of every shard.
};

struct Standing {
    // Otherwise records before the position may be ones that the reader has not seen.
    bool is_position_good = true;
    bool has_seen_other_history = false;
};
Standing standing_of(const Bookmark& bookmark, const ConsumerHistory& here);

}  // namespace tandem
