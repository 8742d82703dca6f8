// A whole cluster of the production code in one thread, on a simulated network, disks, clocks and map store.
// The same options and calls always give the same run. Time passes only inside `run_for` and `run_until`.
#pragma once

#include <deque>
#include <memory>

#include "tools/sim/client.hpp"
#include "tools/sim/map_store.hpp"

namespace tandem::sim {

class Cluster final : private Network::Receiver {
public:
    // Starts every box. Inputs can be sent at once, and wait for the first map.
    explicit Cluster(Options options);

    void run_for(Duration length) { world_.run_until(world_.now() + length); }
    // False if `done` has not come true within `limit`.
    bool run_until(const std::function<bool()>& done, Duration limit = std::chrono::seconds(60));
    // Every shard has three complete copies on running hosts, and the map store has its seats.
    [[nodiscard]] bool healthy() const;
    // It is healthy, no split is due, every shard has its spare, and each is led by its home box if that is up.
    [[nodiscard]] bool at_rest() const;
    // The running box that leads the process's shard in the latest term.
    [[nodiscard]] std::optional<BoxId> primary_of(std::string_view process) const;

    // It lives as long as the cluster.
    Client& add_client(std::string_view name, BoxId box = 0);
    // Asks through any running box, and runs until there is a result. Returns the refusal, if any.
    std::optional<std::string> change(const change::Any& change);
    // Likewise. It tries again while boxes fail, for up to a minute.
    std::optional<std::string> set_table(std::string_view name, ByteView message);
    // As `tandem service set`, with what answers there.
    std::optional<std::string> serve(const ServicePlace& place, OutsideService service) {
        options_.services[place.name] = std::move(service);
        return change(change::SetService{place});
    }
    BoxId add_box();
    // Every box has it at once. Returns the hash under which it can be deployed.
    ModuleHash add_module(std::shared_ptr<const Module> module) {
        const ModuleHash hash{~options_.modules_to_deploy.size()};
        options_.modules_to_deploy.emplace(hash, std::move(module));
        return hash;
    }

    // Faults. Those that need a running host do nothing without one. The network has more.
    void crash(BoxId box);      // Its peers see their links reset.
    void power_off(BoxId box);  // Silently.
    void start(BoxId box);      // With whatever `machine(box).disk` then holds.
    void pause(BoxId box, Duration length);
    // The connection between two lanes is stuck for so long, and a new one then takes its place.
    void replace_connection(Endpoint one, Endpoint other, Duration stuck_for);
    void set_disk_stuck(BoxId box, bool stuck);
    // Between these boxes and all the others, both ways.
    void partition(const std::vector<BoxId>& side);
    // Heals every cut to or from the box.
    void reconnect(BoxId box);
    // Mends every link, disk and node, and starts the map store and every box that has not been removed.
    void end_faults();

    World& world() { return world_; }
    Network& network() { return network_; }
    MapStore& map_store() { return map_store_; }
    Machine& machine(BoxId box) { return machines_[box]; }
    // Null unless it is running.
    [[nodiscard]] Host* host(BoxId box) const { return hosts_[box]; }
    [[nodiscard]] BoxId box_count() const { return static_cast<BoxId>(hosts_.size()); }
    [[nodiscard]] const Options& options() const { return options_; }
    [[nodiscard]] const Map& map() const { return map_store_.map(); }
    [[nodiscard]] ShardId shard_of(std::string_view process) const { return map().layout().shard_of(process); }
    [[nodiscard]] const ShardPlan& plan_of(std::string_view process) const { return map().shards[shard_of(process)]; }
    // Every broken rule or promise that has been noticed.
    [[nodiscard]] const std::vector<std::string>& problems() const { return world_.problems(); }
    // How often any copy has reported that it differs from its primary.
    [[nodiscard]] std::uint64_t divergences() const;
    // Of snapshots and journals that boxes have fetched from each other.
    [[nodiscard]] std::uint64_t bytes_copied() const;
    // How often any copy has been loaded, for that cause or for any.
    [[nodiscard]] std::uint64_t loads(std::optional<work::LoadCause> cause = std::nullopt) const;
    [[nodiscard]] std::uint64_t mends() const;
    // By a take-over or a hand-over.
    [[nodiscard]] std::uint64_t primaries_replaced() const;
    // What the lanes have had to tell an operator, such as that a copy was damaged.
    [[nodiscard]] std::vector<std::string> alerts() const;

private:
    void deliver(Packet packet, Instant at) override;
    void tell_link_broke(BoxId told, BoxId peer) override;
    [[nodiscard]] bool is_running(BoxId box) const override { return hosts_[box] != nullptr; }
    void reset_links(BoxId box);
    [[nodiscard]] std::uint64_t total(std::uint64_t LaneFigures::*counter) const;
    [[nodiscard]] std::uint64_t total_work(const std::function<std::uint64_t(const work::Counts&)>& count_in) const;

    Options options_;
    World world_;
    Network network_;
    std::deque<Machine> machines_;
    std::vector<Host*> hosts_;
    MapStore map_store_;
    std::deque<Client> clients_;
    std::vector<std::unique_ptr<Host>> every_host_;  // The dead ones too.
};

}  // namespace tandem::sim
