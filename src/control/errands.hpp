// The control plane's slow work, on a thread and links of its own so that no heartbeat waits for it: gathering the
// cluster's status, keeping its history, and moving modules. Every public method may be called from any thread.
#pragma once

#include <mutex>
#include <set>

#include "control/history/history_keeper.hpp"
#include "control/module_exchange.hpp"
#include "control/timeline.hpp"

namespace tandem {

class Errands : private net::LinkHandler {
public:
    // `clock` is the cluster's.
    Errands(const BoxConfig& config, const std::filesystem::path& data, std::function<WallTime()> clock,
            std::uint64_t incarnation, net::Listener& listener, ModuleStore& modules,
            std::function<void()> on_module_arrival);
    Errands(const Errands&) = delete;
    Errands& operator=(const Errands&) = delete;
    ~Errands() override { stop(); }
    void start();
    void stop();

    void on_newest_map(MapPtr map, WallTime now);
    void report_progress(std::uint64_t map_version, etcd::MemberId seat, std::optional<BoxId> coordinator,
                         Surroundings surroundings);
    void report(LaneId lane, LaneFigures figures);
    void report(LaneId lane, const ClientWaits& waits);
    void raise_alert(std::string text);
    void upload_module(std::string bytes, ModuleOrigin origin, std::function<void(UploadResult)> done);
    void status(ClusterView view, std::function<void(std::string)> done);
    void record(OperatorAction action, std::function<void()> done);
    void history(WallTime since, std::function<void(std::string)> done);

private:
    void on_packet(Endpoint from, ByteView packet) override;
    void on_link_fault(Endpoint peer, net::LinkFault fault) override;

    [[nodiscard]] Moment now() const { return {steady_now(), clock_()}; }
    void tick();
    BoxFigures own_figures();
    void ask_for_figures();
    void stop_awaiting(BoxId box);
    void answer_status();

    Loop loop_{"errands", Loop::Priority::normal};
    Loop disk_{"history", Loop::Priority::normal};
    std::function<WallTime()> clock_;
    ErrandLinks links_;
    ModuleExchange exchange_;
    HistoryKeeper history_;
    MachineGauge machine_;  // The disk's.
    boost::asio::steady_timer tick_timer_{loop_.context()};
    Timeline timeline_;
    CensusBook census_;

    Instant started_ = steady_now();
    std::mutex own_mutex_;
    BoxFigures own_;
    std::set<std::string> alerts_;
    std::optional<BoxId> coordinator_;
    std::vector<ClientWaits> waits_;  // By lane.

    // Requests for the status that overlap share one round of questions.
    std::vector<std::function<void(std::string)>> askers_;
    ClusterView view_;
    std::uint64_t round_ = 0;
    std::set<BoxId> awaited_;
    std::map<BoxId, BoxFigures> figures_;
    boost::asio::steady_timer round_timer_{loop_.context()};
};

}  // namespace tandem
