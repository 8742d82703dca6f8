// Clients that feed, follow and read cells, and write all of it into a History.
#pragma once

#include "simulation/history.hpp"
#include "tools/sim/cluster.hpp"

namespace tandem::sim {

struct Load {
    std::uint32_t cells = 8;
    std::size_t clients = 3;  // At least two, since each cell has two readers.
    Duration gap{60'000};     // Between inputs, on average.
    std::uint32_t steps = 3;
    std::size_t ballast = 0;
    // Up to half of what the cluster can carry, so what piles up in an outage may take as long again to work off.
    bool is_heavy = false;
};

class Workload {
public:
    static constexpr ModuleHash next_module{2};

    // Each cell is followed from now on.
    Workload(Cluster& cluster, Load load);

    // Sends inputs and reads at random until `finish`.
    void start();
    void send(Client& client, const std::string& cell, std::uint32_t steps = 0);
    void read(Client& client, const std::string& cell);
    void follow(Client& client, const std::string& cell);
    // Parks a cell outside the routes. An operator finds it so, and has the poison skipped.
    void poison();
    // Switches every shard to `next_module`, the first time that it is called.
    void deploy();

    // Runs until all that was begun has ended, then checks every promise. Returns the longest wait.
    Duration finish();

    [[nodiscard]] const Load& load() const { return load_; }
    History& history() { return history_; }
    Client& client(std::size_t number) { return *clients_[number % clients_.size()]; }
    // How many inputs of that client have been acknowledged.
    [[nodiscard]] std::size_t acknowledged(const Client& client) { return acknowledged_[client.name()]; }

private:
    void act();
    void skip_poison();
    void ask_every_shard(const request::Any& request, const Job& then);
    [[nodiscard]] bool at_rest() const;

    Cluster& cluster_;
    Load load_;
    History history_;
    std::vector<Client*> clients_;
    std::map<std::string, std::size_t> acknowledged_;
    std::size_t unanswered_ = 0;
    std::size_t poisons_ = 0;
    std::vector<std::pair<std::string, std::shared_ptr<RecordNumber>>> readers_;
    bool running_ = false;
    bool has_poisoned_ = false;
    bool has_deployed_ = false;
};

}  // namespace tandem::sim
