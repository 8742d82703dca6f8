// A lane's nodes. One that dies or sticks is started again, and the lane loads its shards from disk; the map does not
// change, because the log and the gate never left the host.
#pragma once

#include <memory>
#include <vector>

#include "host/kill_history.hpp"
#include "host/node_process.hpp"
#include "host/poller.hpp"
#include "replication/lane.hpp"

namespace tandem {

class Nodes {
public:
    // Their processes may take so much memory in all.
    Nodes(NodeId count, std::uint64_t memory_bytes) : nodes_(count), kills_(count), memory_bytes_(memory_bytes) {}

    [[nodiscard]] bool started() const { return nodes_.front() != nullptr; }
    // Makes the pipes. Each launch waits for the scheduler, so all of them in one turn would look like a stuck lane.
    void start(os::Command command);
    [[nodiscard]] bool launching() const { return started() && launched_ < nodes_.size(); }
    void launch_next() { launch(launched_++, command_); }

    Buffer& outbox(NodeId node) { return nodes_[node]->pipe().outbox(); }
    struct Flushed {
        std::size_t nodes = 0;
        bool all = true;  // False if some orders found no room and must be flushed again soon.
    };
    Flushed flush();
    void receive(Lane& lane);
    // While the host is asleep, nodes ring the doorbell that they inherited. False if one has something already.
    bool set_host_asleep(bool asleep);

    // Readable when a node has ended.
    [[nodiscard]] int fd() const { return exits_.fd(); }
    void restart_ended(Lane& lane);
    void kill_stuck(const Lane& lane);
    // Several times a second.
    void share_out_memory();
    // The processor time of all, and of those that they have replaced.
    const work::By<work::Task>& read_task_us();
    [[nodiscard]] StateFigures state_figures() const;
    [[nodiscard]] std::vector<pid_t> pids() const;

private:
    void launch(NodeId node, os::Command command);

    os::Command command_;
    Poller exits_;
    std::vector<std::unique_ptr<NodeProcess>> nodes_;
    std::vector<KillHistory> kills_;
    std::uint64_t memory_bytes_;
    work::By<work::Task> task_us_;
    NodeId launched_ = 0;
};

}  // namespace tandem
