#include "host/lane_thread.hpp"

#include <spdlog/spdlog.h>

#include "launch/installation.hpp"
#include "protocol/gateway_frames.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr Duration batch_interval = 2ms;

NodeId nodes_of_lane(const BoxConfig& config, LaneId lane) {
    return static_cast<NodeId>((config.nodes + config.lanes - 1 - lane) / config.lanes);
}

}  // namespace

LaneThread::LaneThread(const BoxConfig& config, LaneId id, const std::filesystem::path& data, net::Listener& listener,
                       Control& control)
    : id_(id),
      control_(control),
      store_({storage::lane_folder(data, id), config.cluster_id, config.journal_bytes}),
      log_links_(listener, net::Service::log, id),
      bulk_links_(listener, net::Service::bulk, id),
      nodes_(nodes_of_lane(config, id)),
      lane_({config.self, id}, nodes_of_lane(config, id), *this, store_),
      gateway_(config, id, control, [this] { doorbell_.ring(); }) {
    poller_.watch(log_links_.fd(), from_log_links);
    poller_.watch(bulk_links_.fd(), from_bulk_links);
    poller_.watch(store_.fd(), from_store);
    poller_.watch(nodes_.fd(), from_nodes);
    poller_.watch(doorbell_.fd(), from_gateway);
    poller_.watch(maps_.fd(), from_control);
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

LaneThread::~LaneThread() {
    thread_.request_stop();
    doorbell_.ring();
}

void LaneThread::run(const std::stop_token& stop) {
    ::pthread_setname_np(::pthread_self(), "lane");
    try {
        while (!stop.stop_requested()) {
            turn(orders_wait_ ? Duration{} : lane_.next_turn() - steady_now());
            std::this_thread::sleep_until(now_ + batch_interval);
        }
    } catch (const std::exception& error) {
        // After a failed write nothing that this box says can be trusted, so it says nothing more.
        spdlog::critical("the host stops: {}", error.what());
        std::_Exit(EXIT_FAILURE);
    }
}

void LaneThread::turn(Duration longest_wait) {
    unsigned ready = 0;
    poller_.poll(longest_wait, [&](std::uint32_t source) { ready |= 1U << source; });
    now_ = steady_now();
    lane_.begin_turn(now_, control_.now());
    for (const Source source : {from_control, from_store, from_log_links, from_bulk_links, from_nodes, from_gateway}) {
        if ((ready & (1U << source)) != 0) take_input(source);
    }
    lane_.end_turn();
    send_effects();
    report();
}

void LaneThread::take_input(Source source) {
    switch (source) {
        case from_control:
            return adopt_maps();
        case from_store:
            return store_.poll(lane_);
        case from_log_links:
            return log_links_.poll(*this);
        case from_bulk_links:
            return bulk_links_.poll(*this);
        case from_nodes:
            return nodes_.poll(lane_);
        case from_gateway:
            doorbell_.silence();
            gateway_.take_requests(from_gateway_);
            lane_.on_gateway_frames(from_gateway_.view());
            return from_gateway_.clear();
    }
}

void LaneThread::adopt_maps() {
    std::vector<MapPtr> maps;
    maps_.take(maps);
    if (maps.empty()) return;
    const MapPtr& map = maps.back();
    if (!nodes_.started()) {
        nodes_.start({this_program(),
                      {"node", "--shards", std::to_string(map->shards.size()), "--modules", control_.module_folder(),
                       "--first-module", map->modules.first.empty() ? "0" : map->modules.first}});
    }
    lane_.on_map(map);
    // Only now, or the gateway's resends could be routed by the old map.
    gateway_.set_map(map);
}

void LaneThread::on_link_fault(Endpoint peer, net::LinkFault /*fault*/) {
    wire::put_frame<to_gateway::Any>(to_gateway_, to_gateway::LinkBroke{peer.box});
}

void LaneThread::send_effects() {
    store_.flush();
    log_links_.flush();
    orders_wait_ = !nodes_.flush();
    if (!to_gateway_.empty()) gateway_.deliver(to_gateway_.view());
    to_gateway_.clear();
    bulk_links_.flush();
}

void LaneThread::report() {
    if (auto report = lane_.take_report()) {
        report->disk_stall = store_.unsynced_age(now_);
        control_.report(id_, std::move(*report));
    }
    if (now_ >= check_nodes_at_) {
        check_nodes_at_ = now_ + 100ms;
        nodes_.kill_stuck(lane_);
    }
    longest_turn_ = std::max(longest_turn_, steady_now() - now_);
    if (now_ < figures_at_) return;
    figures_at_ = now_ + 1s;
    LaneFigures figures = lane_.take_figures();
    figures.longest_turn = std::exchange(longest_turn_, {});
    control_.report(id_, std::move(figures));
}

}  // namespace tandem
