// One run of one box's host: the production agent, lanes, gateways and nodes, each on a simulated thread of its own.
#pragma once

#include <memory>

#include "cluster/agent.hpp"
#include "tools/sim/lane_threads.hpp"

namespace tandem::sim {

class MapStore;

class Host final : public Thread, private AgentShell {
public:
    using ChangeDone = std::function<void(const std::optional<std::string>& refusal)>;

    Host(const Site& site, MapStore& map_store, std::size_t known_boxes);

    void deliver(Packet packet, Instant at);
    void on_link_broke(BoxId peer);
    void on_stored_map(const Blob& bytes, Instant at);
    void request(const change::Any& change, ChangeDone done, IsWanted is_wanted = always_wanted);

    void die();
    void freeze_until(Instant end);
    // Its lanes run without ending their turns.
    void overwork_until(Instant end);
    void set_disk_stuck(bool stuck);
    void slow_disk_down(Duration per_sync);
    // Only the writing of maps, so that the lanes act on an old one.
    void slow_maps_down(Duration per_map) { map_slowness_ = per_map; }
    void slow_nodes_down(Duration per_turn);

    [[nodiscard]] bool frozen() const { return world().now() < frozen_until_; }
    [[nodiscard]] bool may_serve() const { return agent_.may_serve(site_.steady()); }
    [[nodiscard]] bool is_current() const { return site_.steady() < agent_.current_until(); }
    [[nodiscard]] Instant disk_slow_until() const;
    Agent& agent() { return agent_; }
    LaneThread& lane(LaneId id) { return *lanes_[id]; }

private:
    Instant end_turn() override;
    void finish_journal();
    void tell_usage();

    void send(BoxId to, ByteView frame) override;
    void try_swap(std::uint64_t expected, std::uint64_t version, Blob bytes) override;
    void journal(MapPtr map, Blob bytes) override;
    void adopt(MapPtr map) override;
    void on_change_done(std::uint64_t id, std::optional<std::string> refusal) override;
    void on_pong(BoxId from, Instant stamp) override;
    void note(std::string_view line) override;

    Site site_;
    MapStore& map_store_;
    Agent agent_;
    std::vector<std::unique_ptr<LaneThread>> lanes_;
    std::map<std::uint64_t, ChangeDone> changes_;
    Blob journaling_;
    Duration disk_slowness_{};
    Duration map_slowness_{};
    Instant journal_slow_until_;
    bool disk_stuck_ = false;
    Instant frozen_until_;
    Instant usage_due_;
};

}  // namespace tandem::sim
