// The shape and the speeds of a simulated cluster.
#pragma once

#include <map>
#include <memory>

#include "base/version.hpp"
#include "cluster/tuning.hpp"
#include "gateway/dispatch/outside.hpp"
#include "protocol/requests.hpp"
#include "replication/tuning.hpp"
#include "runtime/node_core.hpp"
#include "tools/sim/world.hpp"

namespace tandem::sim {

struct ServiceAnswer {
    CallOutcome outcome;
    Duration takes{2'000};
};
// Runs once for each attempt, as that begins.
using OutsideService = std::function<ServiceAnswer(const ServiceCall&)>;

// The processor time that nodes take. While it is all zero, code takes no time.
struct NodeCosts {
    int cores = 1;                  // That all the nodes of a box share.
    Duration per_kilobyte{};        // Of the entries that it runs, replayed ones included.
    Duration per_snapshot_piece{};  // That it loads or saves.
    Duration per_lane_kilobyte{};   // Of the frames that a lane takes or sends. It goes ahead of the nodes.
};

struct Options {
    std::uint64_t seed = 1;
    BoxId boxes = 5;
    LaneId lanes = 1;
    NodeId nodes_per_lane = 2;
    std::uint32_t shards = 10;
    std::uint8_t spares = 1;
    Protocol protocol = newest_protocol;  // That the cluster is founded with.
    Protocol program = newest_protocol;   // The newest that the boxes' programs run at first.
    BoxId zones = 0;                      // The founders are dealt out among so many, in turn.
    BoxId boxes_dealt_at_once = 1;
    std::vector<Duration> zone_distances;  // A packet between two zones is delayed by the sum of theirs.
    std::shared_ptr<const Module> module;  // What every shard starts with.
    std::map<ModuleHash, std::shared_ptr<const Module>> modules_to_deploy;  // Under hashes other than `first_module`.
    WallTime start = World::first_day;                                      // What the clocks show at first.
    std::map<std::string, OutsideService, std::less<>> services;
    Trace trace = Trace::off;
    Instant (*handler_clock)() = nullptr;                 // Without one, no handler ever seems slow.
    const std::atomic<Duration>* handler_time = nullptr;  // Without one, none ever overruns.
    // A node is busy for so many times what its handlers add to `handler_time`. With 2 it has half a core.
    int handler_slowness = 0;
    NodeCosts node_costs;

    // Each of these takes a random time up to the one given.
    Duration wake_delay{100};
    Duration network_delay{500};
    Duration sync_delay{4'000};
    Duration swap_delay{15'000};

    std::size_t link_bytes_per_second = std::size_t{100} << 20U;
    Duration packet_cost{};              // Each packet also takes its link for so long.
    Duration congested_beyond{160'000};  // A link that needs this long for what it holds.
    std::size_t entries_per_snapshot = 50;
    SnapshotOptions snapshots;
    // A bit for each box, modulo eight. Its nodes have no memory for processes, so every event finds its own on disk.
    std::uint8_t cold_boxes = 0;
    SplitOptions splits;
    Tuning lane_tuning;
    ClusterTuning cluster_tuning;

    // Of a founder, if there are zones.
    [[nodiscard]] std::optional<BoxId> zone_of(BoxId box) const {
        return zones == 0 || box >= boxes ? std::nullopt : std::optional<BoxId>(box / boxes_dealt_at_once % zones);
    }

    static constexpr ModuleHash first_module{1};
};

}  // namespace tandem::sim
