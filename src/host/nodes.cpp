#include "host/nodes.hpp"

#include <spdlog/spdlog.h>

#include <csignal>

namespace tandem {

void Nodes::start(os::Command command) {
    command_ = std::move(command);
    for (std::size_t node = 0; node < nodes_.size(); ++node) spawn(static_cast<NodeId>(node));
}

void Nodes::spawn(NodeId node) {
    nodes_[node].reset();
    nodes_[node] = std::make_unique<NodeProcess>(command_);
    poller_.watch(nodes_[node]->pipe().fd(), 2U * node);
    poller_.watch(nodes_[node]->child().fd(), 2U * node + 1);
}

bool Nodes::flush() {
    bool all_sent = true;
    for (const auto& node : nodes_) {
        if (!node) continue;
        node->pipe().flush();
        all_sent &= node->pipe().outbox().empty();
    }
    return all_sent;
}

bool Nodes::receive(NodeId node, Lane& lane) {
    HostPipe& pipe = nodes_[node]->pipe();
    if (!pipe.receive()) return false;
    const ByteView frames = pipe.inbox().view();
    pipe.inbox().consume(frames.size() - lane.on_node_frames(frames).size());
    return true;
}

void Nodes::poll(Lane& lane) {
    poller_.poll(Duration{}, [&](std::uint32_t tag) {
        const auto node = static_cast<NodeId>(tag / 2);
        if (tag % 2 == 0) return static_cast<void>(receive(node, lane));
        const auto status = nodes_[node]->child().try_wait();
        if (!status) return;
        // Its last words may say which handler crashed.
        while (receive(node, lane)) {
        }
        spdlog::warn("node {} ended with {}; starting it again", node, os::describe_exit(*status));
        spawn(node);
        lane.on_node_restarted(node);
    });
}

void Nodes::kill_stuck(const Lane& lane) {
    constexpr Duration suspicious_lag{100'000};
    constexpr unsigned idle_checks_that_mean_stuck = 4;
    const std::vector<Duration> lags = lane.node_lags();
    for (std::size_t node = 0; node < nodes_.size() && started(); ++node) {
        if (lags[node] < suspicious_lag) {
            nodes_[node]->forget_idle_checks();
        } else if (nodes_[node]->count_idle_checks() == idle_checks_that_mean_stuck) {
            spdlog::warn("node {} has work but does not run", node);
            nodes_[node]->child().signal(SIGKILL);
        }
    }
}

}  // namespace tandem
