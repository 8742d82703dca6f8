// Where a lane's effects go. The daemon puts sockets behind these buffers and the simulator a seeded network.
#pragma once

#include <cstdint>
#include <memory>

#include "base/buffer.hpp"
#include "base/ids.hpp"
#include "base/side_job.hpp"
#include "base/spill.hpp"
#include "protocol/shelf.hpp"

namespace tandem {

// State transfer has links of its own, so that the log never queues behind it.
enum class Traffic : std::uint8_t { log, bulk };

class Ports {
public:
    virtual ~Ports() = default;

    // The shell empties each of these between turns, as one packet that `Lane::pack` makes, and a large one at any
    // call. A packet may be lost, repeated or overtaken.
    virtual Buffer& peer_outbox(Endpoint peer, Traffic traffic) = 0;
    // So much waits for that peer's log link that more might be lost.
    virtual bool is_congested(Endpoint peer) = 0;
    // What that peer's log link was given, and has yet to deliver. It costs a system call.
    virtual std::size_t undelivered_bytes(Endpoint peer) = 0;
    // The kernel has timed out on that peer's log link, and is sending again. It costs a system call.
    virtual bool is_losing_packets(Endpoint peer) = 0;
    // The shortest that the kernel has seen on that peer's log link, or zero. It costs a system call.
    virtual Duration round_trip(Endpoint /*peer*/) { return {}; }
    // Asks that box's control thread for a sign of life, over a link of its own. It answers however busy its lanes are.
    virtual void ping(BoxId box, Instant stamp) = 0;
    // The stamp of the latest ping, of any lane, that the box has answered.
    virtual Instant answered_ping(BoxId box) = 0;
    // Frames of to_node::Any. Reliable and in order until the node restarts.
    virtual Buffer& node_outbox(NodeId node) = 0;
    // Frames of to_gateway::Any.
    virtual Buffer& gateway_outbox() = 0;
    // To another thread, if the shell has one.
    virtual void offer(const std::shared_ptr<SideJob>& /*job*/) {}
    virtual Shelf& shelf() = 0;
    virtual Spill& spill() = 0;  // It must outlive the lane.
    virtual std::uint64_t random_seed() = 0;
};

}  // namespace tandem
