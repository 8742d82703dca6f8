// Follows the cluster's map from outside, on a thread of its own, and notes when boxes fall and shards are whole again.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <set>
#include <thread>
#include <vector>

#include "bench/placement.hpp"
#include "client/rest/client.hpp"

namespace tandem::bench {

struct Failover {
    std::string box;
    Instant seen;
    std::optional<Instant> repaired;  // When every shard next had three complete copies.
};

Placement fetch_placement(rest::Client& http);
boost::json::value fetch_status(rest::Client& http);
// `box` is one of the status's boxes.
std::uint64_t copies_on(const boost::json::value& box);

class MapWatch {
public:
    explicit MapWatch(ClusterFile cluster);

    // Asks these boxes no more, since they are about to fall silent.
    void avoid(std::vector<BoxId> boxes);
    [[nodiscard]] std::vector<Failover> failovers() const;
    [[nodiscard]] Instant last_change() const { return last_change_; }

private:
    void run(const std::stop_token& stop);
    bool is_avoided(std::size_t box) const;
    Duration interval() const;
    void note(const boost::json::value& map);

    ClusterFile cluster_;
    std::uint64_t version_ = 0;
    std::set<std::string> serving_;
    std::atomic<Instant> last_change_{};
    mutable std::mutex mutex_;
    std::vector<BoxId> avoided_;
    std::vector<Failover> failovers_;
    std::jthread thread_;
};

}  // namespace tandem::bench
