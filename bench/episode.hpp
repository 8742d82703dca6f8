// One fault that the benchmark injected, and what it cost the clients as far as they can tell.
#pragma once

#include <boost/json/object.hpp>

#include "bench/map_watch.hpp"
#include "bench/timeline.hpp"
#include "bench/usage.hpp"

namespace tandem::bench {

struct Episode {
    std::vector<std::string> boxes;
    std::string role;  // Why those boxes were chosen.
    Instant began;
    Instant ended;    // When the boxes had been killed, or had come back.
    Instant settled;  // When the cluster was steady again, after any rejoin.
    std::optional<Instant> rejoin_began;

    // Each is the moment when the last of them was done. Empty if there were none.
    std::optional<Instant> promoted;  // The boxes' shards have committed a request made after the fault.
    std::optional<Instant> clients_moved;
    std::optional<Instant> consoles_moved;
    std::optional<Instant> whole;  // After a blackout, which has no failover to tell it.
    std::optional<Usage> usage;    // Once settled.

    // An input that was due just before a fault can be caught by it too.
    [[nodiscard]] Instant felt_from() const { return began - std::chrono::milliseconds(500); }
    [[nodiscard]] bool explains(const Failover& failover) const;
};

struct Aftermath {
    std::optional<Duration> new_map;  // These three count from the fault.
    std::optional<Duration> repair;
    Duration caught_up{};  // Inputs that were due later had their usual waits.
    Slot during;
    Slot rejoin;
    Histogram bystanders;
    Duration longest_past_backup{};
};

Aftermath aftermath_of(const Episode& episode, const std::vector<Failover>& failovers, const Timeline& timeline);
// `start` is when measuring began.
boost::json::object figures_of(const Episode& episode, const Aftermath& aftermath, Instant start);

}  // namespace tandem::bench
