// The names behind a shard's ProducerIds. They serve for listing, and tell when a producer expires.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <string>

#include "base/version.hpp"
#include "protocol/requests.hpp"

namespace tandem::runtime {

class ProducerNames {
public:
    void add(ProducerId producer, std::string_view name);
    void forget(ProducerId producer);
    void forget_expired(WallTime by);
    // Empty if it is not known.
    [[nodiscard]] std::string_view of(ProducerId producer) const;

    [[nodiscard]] WallTime earliest_expiry() const { return earliest_expiry_; }
    // False if its name is not known.
    [[nodiscard]] bool has_expired(ProducerId producer, WallTime by) const {
        if (by < earliest_expiry_) return false;
        const auto found = expiries_.find(producer);
        return found != expiries_.end() && found->second <= by;
    }

    void save(Buffer& out) const;
    void load(wire::Reader& in);

private:
    void insert(ProducerId producer, std::string_view name);
    void find_earliest_expiry();

    WallTime earliest_expiry_ = WallTime::max();
    std::map<ProducerId, std::string> names_;
    boost::unordered_flat_map<ProducerId, WallTime> expiries_;  // Its order never shows.
};

// A shard drops the numbers of expired producers in rounds, because each round walks all its processes.
struct ProducerExpiry {
    struct Round {
        WallTime expired_by;
        WallTime due;  // A served time: see ShardState::served.
        bool is_under_way = false;
        friend bool operator==(const Round&, const Round&) = default;
    };

    std::optional<Round> next_round;
    WallTime forgotten_by;  // A producer that had expired by then may have lost its numbers.
    friend bool operator==(const ProducerExpiry&, const ProducerExpiry&) = default;
};

}  // namespace tandem::runtime
