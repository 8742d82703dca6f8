// The simulated threads around one production lane: its own, its gateway's and its nodes'.
#pragma once

#include "cluster/agent.hpp"
#include "gateway/dispatch/reviver.hpp"
#include "protocol/heap_shelf.hpp"
#include "replication/lane.hpp"
#include "runtime/node_core.hpp"
#include "tools/sim/disk.hpp"
#include "tools/sim/network.hpp"
#include "tools/sim/outside.hpp"

namespace tandem::sim {

// What a box keeps from one run of its host to the next.
struct Machine {
    Disk disk;
    Duration clock_error{};
    bool skips_time = false;  // Steps of its clock stand for time that has passed.
    bool lacks_room = false;
    std::optional<Protocol> protocol;  // What its next host claims as its newest, in place of `Options::program`.
    int stolen_percent = 0;            // Of each core.
    int node_slowness = 1;             // Its nodes take so many times as long, which no figure of its lanes shows.
    Instant cores_free_at;
    Duration booked{};  // The time that its cores have been given work for, and how much of that is upkeep.
    Duration booked_upkeep{};

    // When a node that begins so much work now has done it, behind what the box's other nodes have begun.
    Instant finish_work(Instant now, Duration work, const NodeCosts& costs) {
        const Duration alone = work * 100 / (100 - stolen_percent);
        booked += alone;
        cores_free_at = std::max(cores_free_at, now) + alone / costs.cores;
        return std::max(cores_free_at, now + alone);
    }
};

// Where a host runs.
struct Site {
    World& world;
    const Options& options;
    Network& network;
    Machine& machine;
    BoxId box = 0;
    Duration
        uptime{};  // At the world's start. It differs between hosts, whose steady clocks mean nothing to each other.

    [[nodiscard]] Instant steady() const { return world.now() + uptime; }
    [[nodiscard]] Instant world_time(Instant steady_time) const { return steady_time - uptime; }
};

class LaneThread;

class GatewayThread final : public Thread {
public:
    GatewayThread(const Site& site, LaneThread& lane, LaneId id);

    // For jobs on this thread.
    Dispatcher& dispatcher() { return dispatcher_; }
    void on_link_broke(BoxId peer);
    void revive_shards(Deployer::ChangeMap change_map, Reviver::GatherErasures gather) {
        reviver_.emplace(dispatcher_, std::move(change_map), std::move(gather));
    }

private:
    void begin_turn() override { dispatcher_.set_time(site_.steady()); }
    Instant end_turn() override;

    const Site& site_;
    LaneThread& lane_;
    SimOutside outside_{site_.world, site_.options, *this};
    Dispatcher dispatcher_;
    std::optional<Reviver> reviver_;  // Only the first lane has one.
    Instant tick_at_ = never;
};

class NodeThread final : public Thread {
public:
    NodeThread(const Site& site, LaneThread& lane);

    void take(std::string orders);
    // Makes each turn take that long, so that work queues up.
    void slow_down(Duration per_turn) { per_turn_ = per_turn; }
    // Its last reports may still arrive.
    void kill();
    [[nodiscard]] bool retired() const { return retired_; }
    void retire();
    [[nodiscard]] Instant busy_until() const { return busy_until_; }

private:
    void begin_turn() override;
    Instant end_turn() override;
    NodeOptions charging(NodeOptions options);
    void charge(Duration cost);
    [[nodiscard]] Duration time_taken() const;  // By the handlers of all nodes.

    LaneThread& lane_;
    const Options& options_;
    Machine& machine_;
    Duration taken_before_turn_{};
    Duration taken_before_entry_{};
    Duration unreported_slowness_{};  // It counts as the time of the turn's first entry.
    Duration cost_of_turn_{};         // By `Options::node_costs`.
    work::Task task_ = work::Task::following;
    Instant busy_until_;
    std::unique_ptr<NodeCore> core_;
    Buffer reports_;
    Duration per_turn_{};
    bool retired_ = false;
};

// So that the small backlogs of a simulation take the way that large ones do.
inline SpillOptions eager_spill() {
    return {.memory_bytes = 256, .page_bytes = 64};
}

class LaneThread final : public Thread, private Ports {
public:
    // `agent` belongs to the thread `control`.
    LaneThread(const Site& site, LaneId id, Thread& control, Agent& agent);

    void deliver(Packet packet, Instant at);
    void adopt(const MapPtr& map);
    void on_connection_lost(Endpoint peer);
    void on_pong(BoxId from, Instant stamp) { answered_pings_[from] = std::max(answered_pings_[from], stamp); }
    void take_from_gateway(std::string frames);
    void take_from_node(const NodeThread& node, std::string frames);

    void die();
    void freeze_until(Instant end);
    // The host starts another soon.
    void kill_node(NodeId id);

    GatewayThread& gateway() { return gateway_; }
    NodeThread& node(NodeId id) { return *nodes_[id]; }
    HeapShelf& shelf() override { return shelf_; }
    SimStore& store() { return store_; }
    [[nodiscard]] std::optional<Term> term_led(ShardId shard) const { return lane_.term_led(shard); }
    [[nodiscard]] const Moves& moves() const { return lane_.moves(); }
    [[nodiscard]] const Room& room() const { return lane_.room(); }
    LaneFigures figures() { return lane_.take_figures(); }
    work::OfLane look_at_work() { return lane_.look_at_work(); }

private:
    void begin_turn() override;
    Instant end_turn() override;
    void flush();
    void restart_stuck_nodes();
    void measure_room();
    void pay_for_turn();
    NodeThread* start_node();

    Buffer& peer_outbox(Endpoint peer, Traffic traffic) override;
    bool is_congested(Endpoint peer) override { return site_.network.is_congested(self_, peer); }
    std::size_t undelivered_bytes(Endpoint peer) override { return site_.network.undelivered_bytes(self_, peer); }
    bool is_losing_packets(Endpoint peer) override { return site_.network.is_losing_packets(self_, peer); }
    void ping(BoxId box, Instant stamp) override {
        control_.post_soon([this, box, stamp] { agent_.ping(box, stamp); });
    }
    Instant answered_ping(BoxId box) override { return answered_pings_[box]; }
    Buffer& node_outbox(NodeId node) override { return node_outboxes_[node]; }
    Buffer& gateway_outbox() override { return gateway_outbox_; }
    Spill& spill() override { return spill_; }
    std::uint64_t random_seed() override { return world().random().bits(); }

    const Site& site_;
    Endpoint self_;
    Thread& control_;
    Agent& agent_;
    HeapShelf shelf_;
    Spill spill_{eager_spill()};
    SimStore store_;
    Lane lane_;
    GatewayThread gateway_;
    std::vector<std::unique_ptr<NodeThread>> every_node_;  // The dead ones too.
    std::vector<NodeThread*> nodes_;
    std::map<std::pair<Endpoint, Traffic>, Buffer> peer_outboxes_;
    std::vector<decltype(peer_outboxes_)::iterator> used_outboxes_;
    std::vector<Buffer> node_outboxes_;
    Buffer gateway_outbox_;
    boost::unordered_flat_map<BoxId, Instant> answered_pings_;
    std::size_t bytes_in_turn_ = 0;
    Duration awake_{};
    Instant last_turn_;
    Instant watch_nodes_at_;
    // As of the last look at the lane's room.
    struct {
        Instant at;
        Duration busy{};
        Duration upkeep{};
        Duration awake{};
    } measured_;
};

}  // namespace tandem::sim
