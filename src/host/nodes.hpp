// A lane's nodes. One that dies or sticks is started again, and the lane loads its shards from disk; the map does not
// change, because the log and the gate never left the host.
#pragma once

#include <memory>
#include <vector>

#include "host/node_process.hpp"
#include "host/poller.hpp"
#include "replication/lane.hpp"

namespace tandem {

class Nodes {
public:
    explicit Nodes(NodeId count) : nodes_(count) {}

    [[nodiscard]] bool started() const { return nodes_.front() != nullptr; }
    void start(os::Command command);

    Buffer& outbox(NodeId node) { return nodes_[node]->pipe().outbox(); }
    // False if some orders found no room and must be flushed again soon.
    bool flush();
    // Readable when `poll` has work.
    [[nodiscard]] int fd() const { return poller_.fd(); }
    void poll(Lane& lane);
    void kill_stuck(const Lane& lane);

private:
    void spawn(NodeId node);
    bool receive(NodeId node, Lane& lane);

    os::Command command_;
    Poller poller_;
    std::vector<std::unique_ptr<NodeProcess>> nodes_;
};

}  // namespace tandem
