// Runs one Lane on real links, a real disk and real nodes, on a thread that shares no state with the other lanes.
#pragma once

#include <random>
#include <thread>

#include "base/os/mailbox.hpp"
#include "base/os/thread_times.hpp"
#include "base/os/worker.hpp"
#include "control/control.hpp"
#include "control/load_meter.hpp"
#include "gateway/gateway.hpp"
#include "host/core_gauge.hpp"
#include "host/heap.hpp"
#include "host/nodes.hpp"
#include "host/pace.hpp"
#include "host/scheduling.hpp"
#include "io/net/links.hpp"
#include "io/pipe/host_shelf.hpp"
#include "io/storage/disk_store.hpp"
#include "replication/lane.hpp"

namespace tandem {

class LaneThread final : private Ports, private net::LinkHandler {
public:
    LaneThread(const BoxConfig& config, LaneId id, const std::filesystem::path& data, net::Listener& listener,
               Control& control, CoreWatch& core_watch);
    ~LaneThread() override;

    // From any thread.
    void post(MapPtr map) { maps_.post(std::move(map)); }

private:
    enum Source : std::uint32_t {
        from_log_links,
        from_bulk_links,
        from_store,
        node_exits,
        from_doorbell,
        from_control
    };

    static constexpr unsigned gateway_source = 1U << from_doorbell;
    static constexpr unsigned bulk_source = 1U << from_bulk_links;

    void run(const std::stop_token& stop);
    void look_for_starvation();
    void cycle_freely();
    void cycle_on_the_beat();
    void cycle_on_the_long_beat();
    void serve_partners_until(Instant deadline, Duration rest);
    void serve_partners(Instant deadline);
    void close_entries(const Pace::Beat& beat);
    void write_entries(const Pace::Beat& beat, bool has_closed);
    void acknowledge_writes_until(Instant deadline);
    void answer_own_clients(const Pace::Beat& beat);
    void release_outputs(const Pace::Beat& beat);
    void take_entries();
    void write_what_is_awaited();
    void await_entries(Instant deadline);
    void copy_state_until(Instant deadline);
    void copy_a_piece();
    unsigned ready_sources(Duration longest_wait);
    unsigned await_input();
    void turn(unsigned ready, Lane::Entries entries);
    void take_input(Source source);
    void adopt_maps();
    void flush_links();
    void flush_gateway();
    void flush_nodes();
    void tend_memory();
    [[nodiscard]] Duration beat();
    void report();
    void report_work();
    void measure_room();
    [[nodiscard]] std::uint64_t wakeups() const {
        return node_wakeups_ + log_links_.counters().packets_sent + log_links_.counters().packets_to_own_box;
    }

    Buffer& peer_outbox(Endpoint peer, Traffic traffic) override {
        return (traffic == Traffic::log ? log_links_ : bulk_links_).outbox(peer);
    }
    bool is_congested(Endpoint peer) override { return log_links_.is_congested(peer); }
    std::size_t undelivered_bytes(Endpoint peer) override { return log_links_.undelivered_bytes(peer); }
    bool is_losing_packets(Endpoint peer) override { return log_links_.is_losing_packets(peer); }
    Duration round_trip(Endpoint peer) override { return log_links_.round_trip(peer); }
    void ping(BoxId box, Instant stamp) override { control_.ping(box, stamp); }
    Instant answered_ping(BoxId box) override { return control_.answered_ping(box); }
    Buffer& node_outbox(NodeId node) override { return nodes_.outbox(node); }
    Buffer& gateway_outbox() override { return to_gateway_; }
    void offer(const std::shared_ptr<SideJob>& job) override {
        packer_.post([job] { job->run(); });
    }
    Shelf& shelf() override { return shelf_; }
    Spill& spill() override { return spill_; }
    std::uint64_t random_seed() override { return std::uniform_int_distribution<std::uint64_t>()(entropy_); }
    void on_packet(Endpoint from, ByteView packet) override {
        lane_.note_packet_time(steady_now());
        lane_.on_packet(from, packet, polling_);
    }
    void on_link_fault(Endpoint peer, net::LinkFault fault) override;

    LaneId id_;
    const std::string box_name_;
    Control& control_;
    CoreWatch& core_watch_;
    std::random_device entropy_;
    os::Worker packer_{"packer"};
    std::uint64_t memory_budget_;
    HostShelf shelf_{memory_budget_};
    std::filesystem::path folder_;
    Spill spill_;
    storage::DiskStore store_;
    net::Links log_links_;
    net::Links bulk_links_;
    LaneCores cores_;
    Nodes nodes_;
    Lane lane_;
    os::Mailbox<MapPtr> maps_;
    MapPtr map_;
    os::Doorbell doorbell_;
    HeapReserve heap_reserve_;  // The gateway's thread uses it too.
    Gateway gateway_;
    Buffer to_gateway_;
    Buffer from_gateway_;
    Poller poller_;
    Instant now_;
    bool orders_wait_ = false;
    Pace pace_;
    LoadMeter load_meter_;
    std::chrono::nanoseconds cpu_time_{};
    std::chrono::nanoseconds waited_for_a_core_{};  // By `looked_at_`.
    Instant looked_at_;
    // As of the last look at the lane's room.
    struct {
        Instant at;
        os::ThreadTimes times;
        Duration upkeep{};
    } measured_;
    Traffic polling_ = Traffic::log;  // Which links are being read.
    std::uint64_t node_wakeups_ = 0;
    Instant check_nodes_at_;
    Instant figures_at_;
    ErasureNumber purged_in_figures_ = 0;
    Instant top_up_at_;
    Instant fill_reserve_at_;
    HeapReserve::Sizes reserve_sizes_;
    std::uint64_t sent_at_top_up_ = 0;
    Instant release_memory_at_ = Instant::max();
    bool has_loaded_ = false;  // Since then.
    Duration longest_turn_{};
    std::jthread thread_;
};

}  // namespace tandem
