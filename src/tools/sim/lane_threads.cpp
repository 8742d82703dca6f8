#include "tools/sim/lane_threads.hpp"

#include "protocol/gateway_frames.hpp"
#include "tools/sim/describe.hpp"

namespace tandem::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration stuck_node = 2s;
constexpr Duration node_watch_interval = 250ms;

std::string take_all(Buffer& buffer) {
    std::string bytes(buffer.view());
    buffer.clear();
    return bytes;
}

NodeOptions node_options(const Options& options, BoxId box, NodeShelf& shelf) {
    const auto source = [&options](ModuleHash hash) {
        return hash == Options::first_module ? options.module : options.modules_to_deploy.at(hash);
    };
    NodeOptions node{options.shards,
                     options.module ? Options::first_module : ModuleHash{},
                     source,
                     options.handler_clock,
                     &shelf,
                     eager_spill(),
                     {},
                     options.snapshots,
                     options.splits};
    // Beside the cold boxes some have room for a few processes, which so keep changing their forms.
    if (options.cold_boxes != 0 && box % 2 == 1) node.cold = {.memory_bytes = 4096, .run_bytes = 256};
    if ((options.cold_boxes >> (box % 8U) & 1U) != 0) node.cold = {.memory_bytes = 0, .run_bytes = 256};
    node.checks_indexes = true;
    node.handler_time = options.handler_time;
    return node;
}

}  // namespace

GatewayThread::GatewayThread(const Site& site, LaneThread& lane, LaneId id)
    : Thread(site.world),
      site_(site),
      lane_(lane),
      dispatcher_(site.options.shards, first_request_id(site.world.random().bits())) {
    dispatcher_.service_callers().start({site.box, id}, outside_);
}

void GatewayThread::on_link_broke(BoxId peer) {
    post_soon([this, peer] {
        Buffer frame;
        wire::put_frame<to_gateway::Any>(frame, to_gateway::LinkBroke{peer});
        dispatcher_.deliver(frame.view());
    });
}

Instant GatewayThread::end_turn() {
    if (world().now() >= tick_at_) {
        dispatcher_.tick();
        if (reviver_) reviver_->tend(site_.box);
        tick_at_ = never;
    }
    if (!dispatcher_.outbox().empty()) lane_.take_from_gateway(take_all(dispatcher_.outbox()));
    if (const auto interval = dispatcher_.tick_interval()) tick_at_ = std::min(tick_at_, world().now() + *interval);
    if (reviver_ && reviver_->has_work()) tick_at_ = std::min(tick_at_, world().now() + 250ms);
    return tick_at_;
}

NodeThread::NodeThread(const Site& site, LaneThread& lane)
    : Thread(site.world),
      lane_(lane),
      options_(site.options),
      machine_(site.machine),
      core_(std::make_unique<NodeCore>(charging(node_options(site.options, site.box, lane.shelf())))) {}

NodeOptions NodeThread::charging(NodeOptions options) {
    options.on_task = [this](work::Task task) {
        task_ = task;
        if (task == work::Task::loading || task == work::Task::saving) charge(options_.node_costs.per_snapshot_piece);
    };
    options.simulated_time = [this](std::size_t bytes) {
        const Duration cost =
            options_.node_costs.per_kilobyte * machine_.node_slowness * static_cast<std::int64_t>(bytes) / 1000;
        charge(cost);
        const Duration in_handlers = time_taken() - std::exchange(taken_before_entry_, time_taken());
        return cost * 100 / (100 - machine_.stolen_percent) + in_handlers + std::exchange(unreported_slowness_, {});
    };
    return options;
}

void NodeThread::charge(Duration cost) {
    cost_of_turn_ += cost;
    if (task_ != work::Task::leading && task_ != work::Task::following) machine_.booked_upkeep += cost;
}

void NodeThread::take(std::string orders) {
    post_soon([this, orders = std::move(orders)] {
        if (core_->receive(orders, reports_) != orders.size()) world().fail("a node could not read its orders");
    });
}

void NodeThread::kill() {
    stop();
    core_.reset();
}

void NodeThread::retire() {
    kill();
    retired_ = true;
}

Duration NodeThread::time_taken() const {
    return options_.handler_slowness == 0 ? Duration{} : options_.handler_slowness * options_.handler_time->load();
}

void NodeThread::begin_turn() {
    if (!reports_.empty()) lane_.take_from_node(*this, take_all(reports_));  // Of a turn that has lasted until now.
    taken_before_entry_ = taken_before_turn_ = time_taken();
    unreported_slowness_ = per_turn_;
}

Instant NodeThread::end_turn() {
    if (core_->has_backlog()) core_->work(reports_);
    const Duration cost = std::exchange(cost_of_turn_, {});
    if (const Duration taken = time_taken() - taken_before_turn_; taken + cost > Duration{}) {
        const Instant now = world().now();
        busy_until_ = (cost == Duration{} ? now : machine_.finish_work(now, cost, options_.node_costs)) + taken;
        pause_until(busy_until_);
        return busy_until_;
    }
    if (!reports_.empty()) {
        lane_.take_from_node(*this, take_all(reports_));
        if (per_turn_ > Duration{}) pause_until(world().now() + per_turn_);
    }
    return core_->has_backlog() ? world().now() + 1ms : never;
}

LaneThread::LaneThread(const Site& site, LaneId id, Thread& control, Agent& agent)
    : Thread(site.world),
      site_(site),
      self_{site.box, id},
      control_(control),
      agent_(agent),
      store_(site.world, site.options, *this, site.machine.disk, id, shelf_, lane_),
      lane_(self_, site.options.nodes_per_lane, *this, store_, site.options.lane_tuning),
      gateway_(site, *this, id),
      node_outboxes_(site.options.nodes_per_lane) {
    while (nodes_.size() < node_outboxes_.size()) nodes_.push_back(start_node());
    wake(world().now());
}

NodeThread* LaneThread::start_node() {
    return every_node_.emplace_back(std::make_unique<NodeThread>(site_, *this)).get();
}

void LaneThread::deliver(Packet packet, Instant at) {
    post(at, [this, from = packet.from, service = packet.service, bytes = std::move(packet.bytes)] {
        if (world().traces(Trace::frames))
            world().trace("b{} from b{}:{}", self_.box, from.box, describe_frames<peer::Any>(unpack_packet(bytes)));
        bytes_in_turn_ += bytes.size();
        lane_.on_packet(from, bytes, service == Service::log ? Traffic::log : Traffic::bulk);
    });
}

void LaneThread::adopt(const MapPtr& map) {
    post_soon([this, map] {
        if (world().traces(Trace::frames)) world().trace("b{} adopts map {}", self_.box, map->version);
        lane_.on_map(map);
        gateway_.post_soon([this, map] { gateway_.dispatcher().set_map(map); });
    });
}

void LaneThread::on_connection_lost(Endpoint peer) {
    gateway_.on_link_broke(peer.box);
    post_soon([this, peer] { lane_.on_connection_lost(peer); });
}

void LaneThread::take_from_gateway(std::string frames) {
    post_soon([this, frames = std::move(frames)] {
        bytes_in_turn_ += frames.size();
        lane_.on_gateway_frames(frames);
    });
}

void LaneThread::take_from_node(const NodeThread& node, std::string frames) {
    post_soon([this, &node, frames = std::move(frames)] {
        if (node.retired()) return;
        if (world().traces(Trace::frames))
            world().trace("b{} from its node:{}", self_.box, describe_frames<from_node::Any>(frames));
        lane_.on_node_frames(frames);
    });
}

void LaneThread::die() {
    stop();
    store_.tear();
    gateway_.stop();
    for (NodeThread* node : nodes_) node->retire();
}

void LaneThread::freeze_until(Instant end) {
    pause_until(end);
    gateway_.pause_until(end);
    for (NodeThread* node : nodes_) node->pause_until(end);
}

void LaneThread::kill_node(NodeId id) {
    NodeThread* victim = nodes_[id];
    victim->kill();
    post(world().now() + world().random().between(1ms, 30ms), [this, id, victim] {
        if (victim->retired()) return;
        victim->retire();
        nodes_[id] = start_node();
        node_outboxes_[id].clear();
        lane_.on_node_restarted(id);
    });
}

void LaneThread::begin_turn() {
    // A node that was frozen together with its host gets the time to catch up.
    if (world().now() - std::exchange(last_turn_, world().now()) > node_watch_interval) {
        watch_nodes_at_ = world().now() + stuck_node;
    }
    const Duration stepped = site_.machine.skips_time ? Duration{} : agent_.clock_stepped();
    lane_.begin_turn(site_.steady(), {WallTime(site_.steady().time_since_epoch() + agent_.clock_offset()), stepped});
}

Instant LaneThread::end_turn() {
    // As on the beat, some turns leave their entries open.
    lane_.end_turn(world().random().chance(0.2) ? Lane::Entries::leave_open : Lane::Entries::close);
    flush();
    if (std::optional<LaneReport> report = lane_.take_report()) {
        report->disk_stall = store_.stall();
        control_.post_soon(
            [this, sent = std::move(*report)] { agent_.on_lane_report(self_.lane, sent, site_.steady()); });
    }
    if (world().now() >= watch_nodes_at_) restart_stuck_nodes();
    if (world().now() >= measured_.at + Cores::look_interval) measure_room();
    pay_for_turn();
    return site_.world_time(lane_.next_turn());
}

void LaneThread::pay_for_turn() {
    const NodeCosts& costs = site_.options.node_costs;
    const Duration work = costs.per_lane_kilobyte * static_cast<std::int64_t>(std::exchange(bytes_in_turn_, 0)) / 1000;
    if (work == Duration{}) return;
    site_.machine.finish_work(world().now(), work, costs);
    const Duration alone = work * 100 / (100 - site_.machine.stolen_percent);
    awake_ += alone;
    pause_until(world().now() + alone);
}

void LaneThread::measure_room() {
    const Machine& machine = site_.machine;
    const int count = site_.options.node_costs.cores;
    const Instant now = world().now();
    const Duration busy = machine.booked - count * std::max(machine.cores_free_at - now, Duration{});
    const auto before = std::exchange(measured_, {now, busy, machine.booked_upkeep, awake_});
    const auto all = static_cast<std::uint32_t>(100 * count);
    const auto hundredths = [&](Duration time) {
        return static_cast<std::uint32_t>(std::clamp<std::int64_t>(100 * time / (now - before.at), 0, all));
    };
    lane_.note_if_box_takes_clients(agent_.may_serve(site_.steady()));
    const std::uint32_t used = hundredths(busy - before.busy);
    const std::uint32_t stolen = used * static_cast<std::uint32_t>(machine.stolen_percent) / 100;
    lane_.on_cores({all, all - used, stolen, hundredths(measured_.upkeep - before.upkeep)},
                   {std::min(hundredths(awake_ - before.awake), 100U)});
}

void LaneThread::restart_stuck_nodes() {
    watch_nodes_at_ = world().now() + node_watch_interval;
    const std::vector<Duration> lags = lane_.node_lags();
    for (NodeId id = 0; id < static_cast<NodeId>(lags.size()); ++id) {
        if (lags[id] < stuck_node || world().now() < nodes_[id]->busy_until() + node_watch_interval) continue;
        world().trace("b{} restarts a stuck node", self_.box);
        kill_node(id);
    }
}

Buffer& LaneThread::peer_outbox(Endpoint peer, Traffic traffic) {
    const auto outbox = peer_outboxes_.try_emplace({peer, traffic}).first;
    if (outbox->second.empty()) used_outboxes_.push_back(outbox);
    return outbox->second;
}

void LaneThread::flush() {
    for (const auto outbox : used_outboxes_) {
        const auto [peer, traffic] = outbox->first;
        const Service service = traffic == Traffic::log ? Service::log : Service::bulk;
        bytes_in_turn_ += outbox->second.size();
        if (!outbox->second.empty())
            site_.network.send({self_, peer, service, std::string(lane_.pack(peer, take_all(outbox->second)))});
    }
    used_outboxes_.clear();
    for (NodeId id = 0; id < static_cast<NodeId>(nodes_.size()); ++id) {
        if (!node_outboxes_[id].empty()) nodes_[id]->take(take_all(node_outboxes_[id]));
    }
    if (!gateway_outbox_.empty()) {
        gateway_.post_soon([this, frames = take_all(gateway_outbox_)] { gateway_.dispatcher().deliver(frames); });
    }
    store_.flush();
}

}  // namespace tandem::sim
