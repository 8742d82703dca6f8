#include "host/nodes.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "host/memory_budget.hpp"

namespace tandem {
namespace {

// A replay would run into the same chore, on every copy, and the node's shards would never run.
void heed(const LastWords& words, os::Command& command) {
    if (words.reason.front() == '\0') return;
    const std::string argument = fmt::format("--distrust={}", words.chore);
    if (std::ranges::count(command.arguments, argument) != 0) return;
    spdlog::warn("{}", std::string_view(words.reason.data(), ::strnlen(words.reason.data(), words.reason.size())));
    command.arguments.push_back(argument);
}

}  // namespace

void Nodes::start(os::Command command) {
    command_ = std::move(command);
    for (auto& node : nodes_) node = std::make_unique<NodeProcess>();
}

void Nodes::launch(NodeId node, os::Command command) {
    nodes_[node]->launch(std::move(command));
    exits_.watch(nodes_[node]->child().fd(), node);
}

Nodes::Flushed Nodes::flush() {
    Flushed flushed;
    for (const auto& node : nodes_) {
        if (!node || node->pipe().outbox().empty()) continue;
        node->pipe().flush();
        ++flushed.nodes;
        flushed.all &= node->pipe().outbox().empty();
    }
    return flushed;
}

bool Nodes::set_host_asleep(bool asleep) {
    bool quiet = true;
    for (const auto& node : nodes_) quiet &= !node || node->pipe().set_host_asleep(asleep);
    return quiet;
}

void Nodes::receive(Lane& lane) {
    for (const auto& node : nodes_) {
        if (node)
            node->pipe().receive(
                [&](ByteView frames, const auto& owner) { return lane.on_node_frames(frames, owner); });
    }
}

void Nodes::restart_ended(Lane& lane) {
    exits_.poll(Duration{}, [&](std::uint32_t tag) {
        const auto node = static_cast<NodeId>(tag);
        const auto status = nodes_[node]->child().try_wait();
        if (!status) return;
        receive(lane);  // Its last words may say which handler crashed.
        spdlog::warn("node {} ended with {}; starting it again", node, os::describe_exit(*status));
        heed(nodes_[node]->pipe().last_words(), command_);
        os::Command command = command_;
        kills_[node].prepare_successor(*status, nodes_[node]->pipe().running(), command);
        nodes_[node] = std::make_unique<NodeProcess>();
        launch(node, std::move(command));
        lane.on_node_restarted(node);
    });
}

std::vector<pid_t> Nodes::pids() const {
    std::vector<pid_t> pids;
    for (NodeId node = 0; node < launched_; ++node) pids.push_back(nodes_[node]->child().pid());
    return pids;
}

void Nodes::share_out_memory() {
    if (!started()) return;
    std::vector<std::uint64_t> needs;
    needs.reserve(nodes_.size());
    for (const auto& node : nodes_) needs.push_back(node->pipe().resident_bytes() + node->pipe().cold_bytes());
    for (auto node = nodes_.begin(); const std::uint64_t share : share_memory(memory_bytes_, needs))
        (*node++)->pipe().allow_bytes(share);
}

const work::By<work::Task>& Nodes::read_task_us() {
    for (NodeId node = 0; node < launched_; ++node) nodes_[node]->pipe().move_time_to(task_us_);
    return task_us_;
}

StateFigures Nodes::state_figures() const {
    StateFigures figures{memory_bytes_};
    for (NodeId node = 0; node < launched_; ++node) {
        figures.memory_bytes += nodes_[node]->pipe().resident_bytes();
        figures.cold_bytes += nodes_[node]->pipe().cold_bytes();
    }
    return figures;
}

void Nodes::kill_stuck(const Lane& lane) {
    constexpr Duration suspicious_lag{100'000};
    constexpr unsigned idle_checks_that_mean_stuck = 4;
    const std::vector<Duration> lags = lane.node_lags();
    for (NodeId node = 0; node < launched_; ++node) {
        if (lags[node] < suspicious_lag) {
            nodes_[node]->forget_idle_checks();
        } else if (nodes_[node]->count_idle_checks() == idle_checks_that_mean_stuck) {
            spdlog::warn("node {} has work but does not run", node);
            nodes_[node]->child().signal(SIGKILL);
        }
    }
}

}  // namespace tandem
