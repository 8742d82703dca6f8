// The control plane's slow work, on a thread and links of its own so that no heartbeat waits for it: gathering the
// cluster's status, keeping its history and its erasures, and moving modules. Every public method may be called from
// any thread.
#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "control/history/history_keeper.hpp"
#include "control/ledger_keeper.hpp"
#include "control/module_exchange.hpp"
#include "control/status_rounds.hpp"
#include "control/timeline.hpp"
#include "control/work_book.hpp"

namespace tandem {

class Errands : private net::LinkHandler {
public:
    struct Wiring {
        std::function<WallTime()> clock;  // The cluster's.
        std::function<void()> on_module_arrival;
        std::function<void(BoxId, Instant stamp)> ping;
        std::function<Instant(BoxId)> answered_ping;
    };

    Errands(const BoxConfig& config, const std::filesystem::path& data, std::uint64_t incarnation,
            net::Listener& listener, ModuleStore& modules, Wiring wiring);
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
    void report(LaneId lane, LoadFigures load, std::vector<pid_t> threads);
    // Again and again, while this box is out of touch.
    void report_unheard(std::vector<std::string> boxes);
    // The status shows it until this box has a map.
    void alert_until_founded(std::string text);
    [[nodiscard]] bool is_watched() const { return steady_now() < watched_until_.load(); }
    [[nodiscard]] BoxUsage usage();
    WorkBook& work() { return work_; }
    void upload_module(std::string bytes, ModuleOrigin origin, std::function<void(UploadResult)> done);
    void status(ClusterView view, std::function<void(std::string)> done);
    void record(OperatorAction action, std::function<void()> done);
    void note_backup(LastBackup backup);
    void history(WallTime since, std::function<void(std::string)> done);
    void gather_erasures(std::uint64_t map_version, OnErasures done);
    void gather_erasures_since(std::uint64_t map_version, OnErasures done);
    void inherit_erasures(std::vector<LedgerEntry> entries, std::function<void()> done);

private:
    struct LaneLoad {
        LoadFigures load;
        std::vector<pid_t> threads;
    };

    void on_packet(Endpoint from, ByteView packet) override;
    void on_link_fault(Endpoint peer, net::LinkFault fault) override;

    [[nodiscard]] Moment now() const { return {steady_now(), clock_()}; }
    void tick();
    void read_gauges();
    BoxFigures own_figures();
    LoadFigures own_load();
    void answer_figures(BoxId asker, std::uint64_t round);
    void tend_links();
    void answer_status(StatusRounds::Round round);

    Loop loop_{"errands", Loop::Priority::normal};
    Loop disk_{"history", Loop::Priority::normal};
    std::function<WallTime()> clock_;
    ErrandLinks links_;
    ModuleExchange exchange_;
    HistoryKeeper history_;
    LedgerKeeper ledger_;
    MachineGauge machine_;  // These two are the disk's.
    ThreadGauge thread_gauge_;
    boost::asio::steady_timer tick_timer_{loop_.context()};
    Timeline timeline_;
    CensusBook census_;

    Protocol protocol_ = 0;  // The newest map's.

    Instant started_ = steady_now();
    WorkBook work_;
    std::mutex own_mutex_;
    BoxFigures own_;
    std::set<std::string> alerts_;
    std::optional<BoxId> coordinator_;
    std::vector<ClientWaits> waits_;  // By lane.
    std::vector<LaneLoad> loads_;     // By lane.
    std::uint32_t busiest_thread_percent_ = 0;
    std::string alert_until_founded_;
    std::atomic<Instant> watched_until_{};

    StatusRounds rounds_;
    boost::asio::steady_timer round_timer_{loop_.context()};
};

}  // namespace tandem
