#include "tools/sim/host.hpp"

#include "tools/sim/map_store.hpp"

namespace tandem::sim {

Host::Host(const Site& site, MapStore& map_store, std::size_t known_boxes)
    : Thread(site.world),
      site_(site),
      map_store_(map_store),
      agent_({site.box,
              site.world.random().bits() | 1U,
              known_boxes,
              site.options.cluster_tuning,
              {static_cast<std::uint16_t>(site.options.lanes * site.options.nodes_per_lane),
               site.machine.protocol.value_or(site.options.program)}},
             *this, site.steady()) {
    for (LaneId lane = 0; lane < site.options.lanes; ++lane) {
        lanes_.push_back(std::make_unique<LaneThread>(site_, lane, *this, agent_));
    }
    GatewayThread& first = lanes_.front()->gateway();
    const auto change_map = [this, &first](const change::Any& change, const auto& done, const Consent& /*always*/) {
        request(change, [this, &first, done](const std::optional<std::string>& refusal) {
            first.post_soon([done, result = ChangeResult::of(refusal, agent_.newest())] { done(result); });
        });
    };
    first.revive_shards(change_map, [this](std::uint64_t /*map_version*/, const OnErasures& done) {
        done(site_.machine.disk.erasures.entries());
    });
    if (site.machine.disk.map) agent_.on_map(*site.machine.disk.map, site.steady());
    wake(world().now());
}

void Host::deliver(Packet packet, Instant at) {
    LaneThread& lane = *lanes_[packet.to.lane];
    if (packet.service != Service::control) return lane.deliver(std::move(packet), at);
    post(at, [this, from = packet.from.box, bytes = std::move(packet.bytes)] {
        agent_.on_frame(from, bytes, site_.steady());
    });
}

void Host::on_link_broke(BoxId peer) {
    post_soon([this, peer] { agent_.on_link_broke(peer, site_.steady()); });
    for (const auto& lane : lanes_) lane->gateway().on_link_broke(peer);
}

void Host::on_stored_map(const Blob& bytes, Instant at) {
    post(at, [this, bytes] { agent_.on_map(*bytes, site_.steady()); });
}

void Host::request(const change::Any& change, ChangeDone done, IsWanted is_wanted) {
    post_soon([this, change, done = std::move(done), is_wanted = std::move(is_wanted)] {
        changes_[agent_.request(change, site_.steady(), {is_wanted})] = done;
    });
}

void Host::die() {
    stop();
    for (const auto& lane : lanes_) lane->die();
}

void Host::freeze_until(Instant end) {
    frozen_until_ = end;
    pause_until(end);
    for (const auto& lane : lanes_) lane->freeze_until(end);
}

void Host::overwork_until(Instant end) {
    for (const auto& lane : lanes_) lane->pause_until(end);
}

void Host::set_disk_stuck(bool stuck) {
    disk_stuck_ = stuck;
    post_soon([this] { finish_journal(); });
    for (const auto& lane : lanes_) lane->store().set_stuck(stuck);
}

void Host::slow_disk_down(Duration per_sync) {
    disk_slowness_ = per_sync;
    for (const auto& lane : lanes_) lane->store().slow_down(per_sync);
}

void Host::slow_nodes_down(Duration per_turn) {
    for (const auto& lane : lanes_) {
        for (NodeId node = 0; node < site_.options.nodes_per_lane; ++node) lane->node(node).slow_down(per_turn);
    }
}

Instant Host::disk_slow_until() const {
    Instant end = journal_slow_until_;
    for (const auto& lane : lanes_) end = std::max(end, lane->store().slow_until());
    return end;
}

void Host::tell_usage() {
    usage_due_ = world().now() + std::chrono::seconds(1);
    agent_.on_usage({.lacks_room = site_.machine.lacks_room});
}

Instant Host::end_turn() {
    if (world().now() >= usage_due_) tell_usage();
    const WallTime wall = world().true_time() + site_.machine.clock_error;
    return site_.world_time(agent_.tick(site_.steady(), wall));
}

void Host::send(BoxId to, ByteView frame) {
    site_.network.send({{site_.box, 0}, {to, 0}, Service::control, std::string(frame)});
}

void Host::try_swap(std::uint64_t expected, std::uint64_t /*version*/, Blob bytes) {
    map_store_.try_swap(site_.box, *this, expected, std::move(bytes));
}

void Host::journal(MapPtr /*map*/, Blob bytes) {
    journaling_ = std::move(bytes);
    const Duration slowness = disk_slowness_ + map_slowness_;
    if (slowness > Duration{}) journal_slow_until_ = world().now() + slowness;
    const Duration takes = slowness + world().random().between({}, site_.options.sync_delay);
    post(world().now() + takes, [this] { finish_journal(); });
}

void Host::finish_journal() {
    if (disk_stuck_ || !journaling_) return;
    site_.machine.disk.map = std::exchange(journaling_, nullptr);
    agent_.on_journaled(site_.steady());
}

void Host::adopt(MapPtr map) {
    site_.machine.disk.erasures.on_map(map);
    for (const auto& lane : lanes_) lane->adopt(map);
}

void Host::on_change_done(std::uint64_t id, std::optional<std::string> refusal) {
    world().after({},
                  [done = std::move(changes_.extract(id).mapped()), refusal = std::move(refusal)] { done(refusal); });
}

void Host::on_pong(BoxId from, Instant stamp) {
    for (const auto& lane : lanes_) lane->on_pong(from, stamp);
}

void Host::note(std::string_view line) {
    world().trace("b{} decided: {}", site_.box, line);
}

}  // namespace tandem::sim
