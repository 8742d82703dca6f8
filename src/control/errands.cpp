#include "control/errands.hpp"

#include "base/box_ids.hpp"
#include "control/history/incidents.hpp"

namespace tandem {

constexpr Duration figures_patience = std::chrono::milliseconds(200);

Errands::Errands(const BoxConfig& config, const std::filesystem::path& data, std::function<WallTime()> clock,
                 std::uint64_t incarnation, net::Listener& listener, ModuleStore& modules,
                 std::function<void()> on_module_arrival)
    : clock_(std::move(clock)),
      links_(loop_, listener, net::Service::transfer),
      exchange_(config.self, modules, loop_, links_, std::move(on_module_arrival)),
      history_(config.self, data, links_, disk_),
      machine_(data),
      own_{.incarnation = incarnation, .lanes = std::vector<LaneFigures>(config.lanes)},
      waits_(config.lanes) {
    loop_.post([this] {
        links_.watch([this] {
            links_.poll(*this);
            links_.flush();
        });
    });
}

void Errands::start() {
    loop_.post([this] { tick(); });
}

void Errands::stop() {
    loop_.stop();
    disk_.stop();
    exchange_.stop();
}

void Errands::on_newest_map(MapPtr map, WallTime now) {
    loop_.post([this, map = std::move(map), now] {
        history_.historian().on_milestones(timeline_.on_map(map, now), {steady_now(), now});
        history_.set_map(map);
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
    loop_.post([this, waits, told = now()] { history_.historian().on_waits(waits, told); });
    const std::lock_guard lock(own_mutex_);
    waits_.at(lane) = waits;
}

void Errands::upload_module(std::string bytes, ModuleOrigin origin, std::function<void(UploadResult)> done) {
    loop_.post([this, file = std::make_shared<const std::string>(std::move(bytes)), origin, done = std::move(done)] {
        exchange_.upload(file, origin, done);
    });
}

void Errands::status(ClusterView view, std::function<void(std::string)> done) {
    loop_.post([this, view = std::move(view), done = std::move(done)] {
        view_ = view;
        askers_.push_back(done);
        if (askers_.size() == 1) ask_for_figures();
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

void Errands::history(WallTime since, std::function<void(std::string)> done) {
    loop_.post(
        [this, since, done = std::move(done)] { done(history_json(history_.historian().history(), since, clock_())); });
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
    disk_.post([this] {
        const MachineFigures machine = machine_.read();
        const std::lock_guard lock(own_mutex_);
        own_.machine = machine;
    });
    run_after(tick_timer_, Historian::interval, [this] { tick(); });
}

void Errands::on_packet(Endpoint from, ByteView packet) {
    const auto on_ask = [&](const errand::AskFigures& ask) {
        links_.send(from.box, errand::Figures{.round = ask.round, .figures = own_figures()});
    };
    const auto on_figures = [&](const errand::Figures& answer) {
        if (answer.round != round_) return;
        figures_[from.box] = answer.figures;
        stop_awaiting(from.box);
    };
    const auto on_told = [&](const errand::TellHistory& told) { history_.on_frame(from.box, told); };
    const auto on_news = [&](const errand::HistoryNews& news) { history_.on_frame(from.box, news); };
    const auto on_other = [&](const auto& frame) { exchange_.on_frame(from.box, frame); };
    wire::for_each_frame<errand::Any>(packet, wire::Overloaded{on_ask, on_figures, on_told, on_news, on_other});
}

void Errands::on_link_fault(Endpoint peer, net::LinkFault fault) {
    if (fault == net::LinkFault::refused) stop_awaiting(peer.box);
}

BoxFigures Errands::own_figures() {
    const std::lock_guard lock(own_mutex_);
    const Instant now = steady_now();
    BoxFigures figures = own_;
    std::ranges::copy(alerts_, std::back_inserter(figures.lanes.front().alerts));
    for (const ClientWaits& waits : waits_) {
        figures.oldest_request = std::max(figures.oldest_request, now - waits.oldest_request.value_or(now));
        figures.refusing_for = std::max(figures.refusing_for, now - waits.refusing_since.value_or(now));
        for (const auto& [shard, since] : waits.unanswered_since) figures.unanswered.push_back({shard, now - since});
    }
    return figures;
}

// Without a quorum, the point of the status is to say exactly who is missing, so then every box is waited for.
void Errands::ask_for_figures() {
    ++round_;
    figures_ = {{view_.self, own_figures()}};
    awaited_.clear();
    for (const BoxId box : box_ids(view_.map->boxes.size())) {
        if (box == view_.self || view_.map->boxes[box].state == BoxState::removed) continue;
        if (view_.quorum && !view_.heard[box]) continue;
        awaited_.insert(box);
        links_.send(box, errand::AskFigures{round_});
    }
    links_.flush();
    run_after(round_timer_, awaited_.empty() ? Duration() : figures_patience, [this] { answer_status(); });
}

void Errands::stop_awaiting(BoxId box) {
    if (awaited_.erase(box) > 0 && awaited_.empty()) answer_status();
}

void Errands::answer_status() {
    if (askers_.empty()) return;
    for (const auto& [box, figures] : figures_) {
        for (const LaneFigures& lane : figures.lanes) {
            for (const from_node::Census& census : lane.censuses) census_.add(census);
        }
    }
    const std::string json = status_json(view_, figures_, census_, history_.historian().history().milestones);
    for (const auto& done : std::exchange(askers_, {})) done(json);
}

}  // namespace tandem
