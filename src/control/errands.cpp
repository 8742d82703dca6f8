#include "control/errands.hpp"

#include <boost/json/serialize.hpp>

#include "base/box_ids.hpp"
#include "base/protocol_11.hpp"
#include "control/history/incidents.hpp"

namespace tandem {

constexpr Duration watched_after_a_status = std::chrono::seconds(2);

Errands::Errands(const BoxConfig& config, const std::filesystem::path& data, std::uint64_t incarnation,
                 net::Listener& listener, ModuleStore& modules, Wiring wiring)
    : clock_(std::move(wiring.clock)),
      links_(loop_, listener, net::Service::transfer),
      exchange_(config.self, modules, loop_, links_, std::move(wiring.on_module_arrival)),
      history_(config.self, data, links_, disk_),
      ledger_({config.self, incarnation}, data, links_, disk_),
      machine_(data),
      work_(config.self, config.lanes, started_),
      own_{.incarnation = incarnation, .lanes = std::vector<LaneFigures>(config.lanes)},
      waits_(config.lanes),
      loads_(config.lanes),
      rounds_({.ask = [this](BoxId box, std::uint64_t round) { links_.send(box, errand::AskFigures{round}); },
               .ping = std::move(wiring.ping),
               .answered_ping = std::move(wiring.answered_ping),
               .finish = [this](StatusRounds::Round round) { answer_status(std::move(round)); }}) {
    loop_.post([this] { links_.watch([this] { tend_links(); }); });
}

void Errands::start() {
    loop_.post([this] { tick(); });
}

void Errands::stop() {
    loop_.stop();
    disk_.stop();
    history_.save_at_stop();
    exchange_.stop();
}

void Errands::on_newest_map(MapPtr map, WallTime now) {
    loop_.post([this, map = std::move(map), now] {
        history_.historian().on_milestones(timeline_.on_map(map, now), {steady_now(), now});
        protocol_ = map->protocol;
        work_.on_map(map);
        history_.set_map(map);
        ledger_.set_map(map);
        exchange_.set_map(map);
    });
}

void Errands::report_progress(std::uint64_t map_version, etcd::MemberId seat, std::optional<BoxId> coordinator,
                              Surroundings surroundings) {
    const std::lock_guard lock(own_mutex_);
    own_.map_version = map_version;
    own_.seat = seat;
    coordinator_ = coordinator;
    own_.surroundings = std::move(surroundings);
}

void Errands::report(LaneId lane, LaneFigures figures) {
    const std::lock_guard lock(own_mutex_);
    own_.lanes.at(lane) = std::move(figures);
    // Taken with the counters, so that a rate worked out from two answers is right.
    if (lane == 0) own_.uptime = steady_now() - started_;
}

void Errands::report(LaneId lane, const ClientWaits& waits) {
    loop_.post([this, waits, told = now()] {
        history_.historian().on_waits(waits, told);
        if (waits.has_turned_away && !waits.refusing_since) history_.symptoms().on_turned_away(told.wall);
    });
    const std::lock_guard lock(own_mutex_);
    waits_.at(lane) = waits;
}

void Errands::report(LaneId lane, LoadFigures load, std::vector<pid_t> threads) {
    const std::lock_guard lock(own_mutex_);
    loads_.at(lane) = {std::move(load), std::move(threads)};
}

void Errands::report_unheard(std::vector<std::string> boxes) {
    loop_.post([this, boxes = std::move(boxes), told = now()] { history_.symptoms().on_unheard(boxes, told); });
}

void Errands::alert_until_founded(std::string text) {
    const std::lock_guard lock(own_mutex_);
    alert_until_founded_ = std::move(text);
}

void Errands::upload_module(std::string bytes, ModuleOrigin origin, std::function<void(UploadResult)> done) {
    loop_.post([this, file = std::make_shared<const std::string>(std::move(bytes)), origin, done = std::move(done)] {
        exchange_.upload(file, origin, done);
    });
}

void Errands::status(ClusterView view, std::function<void(std::string)> done) {
    loop_.post([this, view = std::move(view), done = std::move(done)] {
        rounds_.add(view, done, steady_now());
        tend_links();
    });
}

void Errands::record(OperatorAction action, std::function<void()> done) {
    loop_.post([this, action = std::move(action), done = std::move(done)] {
        constexpr std::chrono::seconds patience_with_disk{5};
        const auto wait = std::make_shared<boost::asio::steady_timer>(loop_.context(), patience_with_disk);
        wait->async_wait([wait, done](boost::system::error_code /*cancelled*/) { done(); });
        history_.record(action);
        disk_.post([this, wait] { loop_.post([wait] { wait->cancel(); }); });
    });
}

void Errands::note_backup(LastBackup backup) {
    loop_.post([this, backup] { history_.symptoms().on_backup(backup); });
}

void Errands::history(WallTime since, std::function<void(std::string)> done) {
    loop_.post([this, since, done = std::move(done)] {
        done(history_json(history_.historian().history(), since, clock_(), history_.symptoms().all()));
    });
}

void Errands::gather_erasures(std::uint64_t map_version, OnErasures done) {
    loop_.post([this, map_version, done = std::move(done)] { done(ledger_.gather(map_version)); });
}

void Errands::gather_erasures_since(std::uint64_t map_version, OnErasures done) {
    loop_.post([this, map_version, done = std::move(done)] { ledger_.gather_since(map_version, done); });
}

void Errands::inherit_erasures(std::vector<LedgerEntry> entries, std::function<void()> done) {
    loop_.post([this, entries = std::move(entries), done = std::move(done)] {
        ledger_.inherit(entries);
        disk_.post(done);  // Behind the saving.
    });
}

void Errands::raise_alert(std::string text) {
    const std::lock_guard lock(own_mutex_);
    alerts_.insert(std::move(text));
}

void Errands::tick() {
    HistoryKeeper::Readings readings{now()};
    {
        const std::lock_guard lock(own_mutex_);
        readings.coordinator = coordinator_;
        readings.uptime = own_.uptime;
        for (const LaneFigures& lane : own_.lanes) readings.events_logged += lane.events_logged;
    }
    history_.tick(readings);
    ledger_.tick(readings.coordinator);
    disk_.post([this] { read_gauges(); });
    run_after(tick_timer_, Historian::interval, [this] { tick(); });
}

void Errands::read_gauges() {
    std::vector<pid_t> threads;
    {
        const std::lock_guard lock(own_mutex_);
        for (const LaneLoad& lane : loads_) std::ranges::copy(lane.threads, std::back_inserter(threads));
    }
    const std::uint32_t busiest = thread_gauge_.read_busiest_percent(threads, steady_now());
    work_.read_threads(threads);
    const MachineFigures machine = machine_.read();
    const std::lock_guard lock(own_mutex_);
    own_.machine = machine;
    busiest_thread_percent_ = busiest;
}

void Errands::on_packet(Endpoint from, ByteView packet) {
    const auto on_other = [&](const auto& frame) {
        if constexpr (requires { history_.on_frame(from.box, frame); }) {
            history_.on_frame(from.box, frame);
        } else if constexpr (requires { ledger_.on_frame(from.box, frame); }) {
            ledger_.on_frame(from.box, frame);
        } else {
            exchange_.on_frame(from.box, frame);
        }
    };
    wire::for_each_frame<errand::Any>(
        packet, wire::Overloaded{
                    [&](const errand::AskFigures& ask) { answer_figures(from.box, ask.round); },
                    [&](const errand::Figures& told) { rounds_.on_figures(from.box, told.round, told.figures); },
                    [&](const errand::Load& told) { rounds_.on_load(from.box, told.round, told.load); },
                    [&](const errand::Work& told) { rounds_.on_work(from.box, told.round, told.json); }, on_other});
}

void Errands::on_link_fault(Endpoint peer, net::LinkFault fault) {
    if (fault == net::LinkFault::refused) rounds_.on_refused(peer.box);
}

BoxFigures Errands::own_figures() {
    const std::lock_guard lock(own_mutex_);
    const Instant now = steady_now();
    BoxFigures figures = own_;
    std::ranges::copy(alerts_, std::back_inserter(figures.lanes.front().alerts));
    std::ranges::move(exchange_.alerts(), std::back_inserter(figures.lanes.front().alerts));
    if (own_.map_version == 0 && !alert_until_founded_.empty())
        figures.lanes.front().alerts.push_back(alert_until_founded_);
    for (const ClientWaits& waits : waits_) {
        figures.oldest_request = std::max(figures.oldest_request, now - waits.oldest_request.value_or(now));
        figures.refusing_for = std::max(figures.refusing_for, now - waits.refusing_since.value_or(now));
        for (const auto& [shard, since] : waits.unanswered_since) figures.unanswered.push_back({shard, now - since});
    }
    return figures;
}

LoadFigures Errands::own_load() {
    const std::lock_guard lock(own_mutex_);
    LoadFigures whole{busiest_thread_percent_};
    for (const LaneLoad& lane : loads_) {
        whole.percent = std::max(whole.percent, lane.load.percent);
        whole.state.budget_bytes += lane.load.state.budget_bytes;
        whole.state.memory_bytes += lane.load.state.memory_bytes;
        whole.state.cold_bytes += lane.load.state.cold_bytes;
        std::ranges::copy(lane.load.shards, std::back_inserter(whole.shards));
    }
    return whole;
}

BoxUsage Errands::usage() {
    const std::lock_guard lock(own_mutex_);
    return {.lacks_room = own_.machine.lacks_room()};
}

void Errands::answer_figures(BoxId asker, std::uint64_t round) {
    watched_until_ = steady_now() + watched_after_a_status;
    if (protocol_ >= since::counted_work)
        links_.send(asker, errand::Work{round, boost::json::serialize(work_.json(steady_now()))});
    links_.send(asker, errand::Load{round, own_load()});
    links_.send(asker, errand::Figures{round, own_figures()});
}

// The links are read first, so that no box is called silent while its answer lies unread.
void Errands::tend_links() {
    links_.poll(*this);
    const Instant due = rounds_.tick(steady_now());
    links_.flush();
    if (due != Instant::max()) run_after(round_timer_, due - steady_now(), [this] { tend_links(); });
}

void Errands::answer_status(StatusRounds::Round round) {
    watched_until_ = steady_now() + watched_after_a_status;
    round.figures[round.view.self] = own_figures();
    round.view.loads[round.view.self] = own_load();
    round.view.work[round.view.self] = boost::json::serialize(work_.json(steady_now()));
    for (const auto& [box, figures] : round.figures) {
        for (const LaneFigures& lane : figures.lanes) {
            for (const from_node::Census& census : lane.censuses) census_.add(census);
        }
    }
    for (const auto& [box, load] : round.view.loads) census_.add_ended_names(load.shards);
    round.view.last_backup = history_.symptoms().all().last_backup;
    const std::string json = status_json(round.view, round.figures, census_, history_.historian().history().milestones);
    for (const auto& done : round.askers) done(json);
}

}  // namespace tandem
