// Runs one Lane on real links, a real disk and real nodes, on a thread that shares no state with the other lanes.
#pragma once

#include <random>
#include <thread>

#include "control/control.hpp"
#include "gateway/gateway.hpp"
#include "host/nodes.hpp"
#include "net/links.hpp"
#include "os/mailbox.hpp"
#include "replication/lane.hpp"
#include "storage/disk_store.hpp"

namespace tandem {

class LaneThread final : private Ports, private net::LinkHandler {
public:
    LaneThread(const BoxConfig& config, LaneId id, const std::filesystem::path& data, net::Listener& listener,
               Control& control);
    ~LaneThread() override;

    // From any thread.
    void post(MapPtr map) { maps_.post(std::move(map)); }

private:
    enum Source : std::uint32_t { from_log_links, from_bulk_links, from_store, from_nodes, from_gateway, from_control };

    void run(const std::stop_token& stop);
    void turn(Duration longest_wait);
    void take_input(Source source);
    void adopt_maps();
    void send_effects();
    void report();

    Buffer& peer_outbox(Endpoint peer, Traffic traffic) override {
        return (traffic == Traffic::log ? log_links_ : bulk_links_).outbox(peer);
    }
    Buffer& node_outbox(NodeId node) override { return nodes_.outbox(node); }
    Buffer& gateway_outbox() override { return to_gateway_; }
    std::uint64_t random_seed() override { return std::uniform_int_distribution<std::uint64_t>()(entropy_); }
    void on_packet(Endpoint from, ByteView packet) override { lane_.on_packet(from, packet); }
    void on_link_fault(Endpoint peer, net::LinkFault fault) override;

    LaneId id_;
    Control& control_;
    std::random_device entropy_;
    storage::DiskStore store_;
    net::Links log_links_;
    net::Links bulk_links_;
    Nodes nodes_;
    Lane lane_;
    os::Mailbox<MapPtr> maps_;
    os::Doorbell doorbell_;
    Gateway gateway_;
    Buffer to_gateway_;
    Buffer from_gateway_;
    Poller poller_;
    Instant now_;
    bool orders_wait_ = false;
    Instant check_nodes_at_;
    Instant figures_at_;
    Duration longest_turn_{};
    std::jthread thread_;
};

}  // namespace tandem
