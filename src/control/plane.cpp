#include "control/plane.hpp"

#include <spdlog/spdlog.h>

#include <random>

#include "base/box_ids.hpp"
#include "base/os/log_relay.hpp"
#include "cluster/map/map_codec.hpp"
#include "control/config_check.hpp"
#include "control/exposure.hpp"
#include "control/folder_stamp.hpp"
#include "io/config/keys.hpp"
#include "module/module_file.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr Duration slow_sync = 100ms;  // Worth a line, because a failover waits for it.

WallTime own_clock() {
    return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

std::uint64_t draw_incarnation() {
    std::random_device entropy;
    return std::uniform_int_distribution<std::uint64_t>(1)(entropy);
}

// One that was named as gone may have run on, and opened epochs above ours. And anybody may have its keys.
void shut_out_removed_boxes(net::Listener& listener, const MapPtr& map) {
    for (const BoxId box : box_ids(map->boxes.size())) {
        if (map->has_removed(box)) listener.shut_out(box, true);
    }
}

// Before any link opens. Null if there is none, or it is damaged.
MapPtr take_up_stored_map(const BoxConfig& config, const MapJournal& journal, net::Listener& listener) {
    MapPtr stored = decode_map(journal.found());
    if (!stored) return nullptr;
    require_protocol(*stored);
    require_agreement(config, *stored);
    shut_out_removed_boxes(listener, stored);
    return stored;
}

// A cluster that has run gets its modules by the map, so the configuration's file may be long gone.
MapPtr prepare_first_map(const BoxConfig& config, const MapJournal& journal, bool marked, ModuleStore& modules) {
    std::string module;
    const bool has_module = marked ? std::filesystem::exists(config.module) : !config.module.empty();
    if (journal.found().empty() && has_module && config.self < config.founders) {
        const auto origin = marked ? ModuleOrigin::cluster : ModuleOrigin::user;
        module = modules.add(read_module_file(config.module), origin)->name;
    }
    std::vector<Box> founders;
    for (BoxId box = 0; box < config.founders; ++box) {
        const BoxAddress& founder = config.boxes.at(box);
        founders.push_back(
            {.name = founder.name, .address = founder.address, .port = founder.port, .zone = founder.zone});
    }
    Map map = first_map(std::move(founders), config.shards, config.lanes, module);
    map.spares = config.spares;
    map.site_etcd = !config.etcd.urls.empty();
    return std::make_shared<const Map>(std::move(map));
}

// Whether the folder is the one in which the box last ran. In a cluster that has not run, any will do.
bool settle_in(const std::filesystem::path& data, bool has_cluster_run) {
    if (!has_cluster_run) stamp_folder(data);
    return has_own_stamp(data);
}

std::string advice_without_mark(const BoxConfig& config) {
    return fmt::format(
        "this box cannot record that its cluster has run, so it joins only boxes that have data. To start a new "
        "cluster, let it write to {} or to $XDG_STATE_HOME, and start it again",
        config.folder.string());
}

}  // namespace

Control::Plane::Plane(const BoxConfig& config, const std::filesystem::path& data, net::Listener& listener)
    : config_(config),
      trust_(hash_of_trust(config.keys)),
      listener_(listener),
      incarnation_(draw_incarnation()),
      journal_(data, config),
      last_known_map_(take_up_stored_map(config, journal_, listener)),
      mark_(config),
      found_mark_(mark_.find()),
      has_run_(found_mark_ || journal_.damaged() || !journal_.found().empty() || config.boxes.size() > config.founders),
      cannot_mark_(!has_run_ && !mark_.can_be_left()),
      data_(data),
      is_stamped_(settle_in(data, has_run_)),
      modules_(data / "modules", "/proc/self/exe"),
      first_map_(prepare_first_map(config, journal_, found_mark_.has_value(), modules_)),
      links_(loop_, listener, net::Service::control),
      agent_({.self = config.self,
              .incarnation = incarnation_,
              .known_boxes = config.boxes.size(),
              .equipment = {static_cast<std::uint16_t>(config.nodes), newest_protocol, std::string(program_version())}},
             *this, steady_now()),
      store_(config, data,
             {.self = config.self,
              .incarnation = incarnation_,
              .first_map = *first_map_,
              .had_map = cannot_mark_ || has_run_,
              .site_etcd = first_map_->site_etcd,
              .is_in_other_folder = !is_stamped_},
             listener, agent_,
             {.send =
                  [this](BoxId to, ByteView frame) {
                      links_.send(to, control_frame::ForSeats{origin(), frame});
                  },
              .post = [this](std::function<void()> work) { post(std::move(work)); }}),
      search_(config.self, [this](BoxId to, const control_frame::Search& search) { links_.send(to, search); }),
      desk_(config_.self, agent_, store_, search_),
      departure_(config.self),
      errands_(config, data, incarnation_, listener, modules_,
               {.clock = [this] { return now(); },
                .on_module_arrival = [this] { post([] {}); },
                .ping = [this](BoxId box, Instant stamp) { ping(box, stamp); },
                .answered_ping = [this](BoxId box) { return answered_ping(box); }}),
      reports_(config.lanes),
      clock_offset_(own_clock().time_since_epoch() - steady_now().time_since_epoch()) {
    if (!cannot_mark_) return;
    spdlog::error("{}", advice_without_mark(config));
    errands_.alert_until_founded(advice_without_mark(config));
}

void Control::Plane::start(std::function<void(MapPtr)> on_map) {
    post([this, on_map = std::move(on_map)] {
        on_map_ = on_map;
        errands_.start();
        store_.start();
        if (journal_.damaged() || (!journal_.found().empty() && !agent_.on_map(journal_.found(), steady_now()))) {
            spdlog::warn("this box's copy of the map is damaged; it will take one from the other boxes");
        } else if (found_mark_ && journal_.found().empty()) {
            spdlog::info(
                "this box's disk is empty, so it waits for a box that has data; if none has, see `tandem status`");
        }
        links_.watch([this] { turn(); });
    });
}

void Control::Plane::stop() {
    loop_.stop();
    errands_.stop();
    store_.stop();
    disk_.stop();
    in_touch_until_ = Instant();
}

// A report with nothing to ask waits for the next heartbeat, which spares an idle box most of its wake-ups.
void Control::Plane::report(LaneId lane, LaneReport report) {
    const bool urgent = !report.petitions.empty() || report.stands_aside;
    {
        const std::lock_guard lock(reports_mutex_);
        reports_.at(lane) = std::move(report);
    }
    if (urgent) post([] {});
}

void Control::Plane::ping(BoxId box, Instant stamp) {
    loop_.post([this, box, stamp] {
        agent_.ping(box, stamp);
        links_.flush();
    });
}

void Control::Plane::change(change::Any change, std::function<void(ChangeResult)> done, ChangeTerms terms) {
    post([this, change = std::move(change), done = std::move(done), terms = std::move(terms)] {
        desk_.submit(change, done, steady_now(), terms);
    });
}

void Control::Plane::status(std::function<void(std::string)> done) {
    loop_.post([this, done = std::move(done)] { errands_.status(view(), done); });
}

void Control::Plane::drain(Duration patience, std::function<void()> done) {
    post([this, patience, done = std::move(done)] {
        if (!on_map_) return done();
        on_drained_.push_back(done);
        for (const BoxId box : departure_.begin(agent_.newest(), steady_now(), patience)) {
            links_.send(box, control_frame::Leaving{incarnation_});
        }
        links_.flush();
    });
}

void Control::Plane::send(BoxId to, ByteView frame) {
    links_.send(to, control_frame::ForAgent{origin(), frame});
}

void Control::Plane::try_swap(std::uint64_t expected, std::uint64_t version, Blob bytes) {
    store_.try_swap(expected, version, std::move(bytes));
}

void Control::Plane::journal(MapPtr map, Blob bytes) {
    disk_.post([this, map = std::move(map), bytes = std::move(bytes)] {
        const Instant began = steady_now();
        journal_.write(*bytes);
        if (const Duration took = steady_now() - began; took > slow_sync)
            spdlog::info("syncing the map took {} ms", took / 1ms);
        if (!std::exchange(marked_, true)) leave_mark();
        stamp_once_admitted(*map);
        post([this] { agent_.on_journaled(steady_now()); });
        overwrite_clear_headers(*map, *bytes);
    });
}

// Any sooner, and a restart before the founding would hide that the folder is a copy.
void Control::Plane::stamp_once_admitted(const Map& journaled) {
    if (is_stamped_ || !journaled.has_admitted(config_.self, incarnation_)) return;
    try {
        stamp_folder(data_);
        is_stamped_ = true;
    } catch (const std::system_error& error) {
        spdlog::warn("{}", error.what());
    }
}

// The journal also keeps the map before, which may have had services' headers in the clear.
void Control::Plane::overwrite_clear_headers(const Map& journaled, ByteView bytes) {
    std::ptrdiff_t sealed = 0;
    for (const ServicePlace& place : journaled.later.since_9.services)
        sealed += std::ranges::count_if(place.headers, ServicePlace::is_sealed);
    if (std::exchange(sealed_headers_, sealed) < sealed) journal_.write(bytes);
}

// After the first map, or a crash between the two would bar the first start. Before acting on it, so that nothing is
// acknowledged by a cluster that could still begin again.
void Control::Plane::leave_mark() {
    try {
        mark_.leave();
    } catch (const std::system_error& error) {
        spdlog::warn("{}. Create that file yourself, or the cluster will start empty if every box loses its disk",
                     error.what());
    }
}

void Control::Plane::adopt(MapPtr map) {
    awaiting_modules_ = std::move(map);
}

void Control::Plane::on_change_done(std::uint64_t id, std::optional<std::string> refusal) {
    desk_.on_change_done(id, refusal);
}

void Control::Plane::note(std::string_view line) {
    spdlog::info("{}", line);
}

void Control::Plane::on_packet(Endpoint from, ByteView packet) {
    const Instant now = steady_now();
    if (from.box >= config_.founders) store_.seats().on_added_box_heard();
    if (agent_.newest() && agent_.newest()->has_removed(from.box)) return on_removed_box(from.box, packet, now);
    wire::for_each_frame<control_frame::Any>(
        packet,
        wire::Overloaded{
            [&](const control_frame::ForAgent& inner) {
                if (is_kin(from.box, inner.origin)) agent_.on_frame(from.box, inner.frame, now);
            },
            [&](const control_frame::ForSeats& inner) {
                if (is_kin(from.box, inner.origin)) store_.seats().on_frame(from.box, inner.frame, now);
            },
            [&](const control_frame::Leaving& leaving) { departure_.on_box_leaving(from.box, leaving.incarnation); },
            [&](const control_frame::Search& search) { search_.on_frame(from.box, search); },
            [&](const control_frame::Expelled& expelled) { on_expelled(from.box, expelled.map, now); },
            [](const control_frame::RanApart& /*stale*/) {}});
}

void Control::Plane::on_removed_box(BoxId box, ByteView packet, Instant now) {
    if (const Map& map = *agent_.newest(); map.has_parted_from(box)) {
        if (!expulsions_.is_due(box, now)) return;
        return errands_.raise_alert(fmt::format(
            "{} was named as gone, but has run since, in the cluster that this one was recovered from. What that "
            "cluster has acknowledged since is not in this one. Stop one of the two",
            map.boxes[box].name));
    }
    const auto on_ran_apart = [&](const control_frame::RanApart& apart) { expulsions_.on_ran_apart(box, apart.since); };
    wire::for_each_frame<control_frame::Any>(packet, wire::Overloaded{on_ran_apart, [](const auto& /*ignored*/) {}});
    if (expulsions_.is_due(box, now))
        links_.send(box, control_frame::Expelled{encode_map(map_for_removed_box(*agent_.newest()))});
}

// The agent refuses the map if this box's side has since founded a later etcd. The box stops serving all the same.
void Control::Plane::on_expelled(BoxId by, ByteView map, Instant now) {
    const MapPtr theirs = decode_map(map);
    if (!theirs || !is_kin(by, wire::Fixed64{theirs->origin})) return;
    if (agent_.newest()) expulsions_.on_map(*agent_.newest(), *theirs);
    agent_.on_map(map, now);
    if (const auto own = expulsions_.ran_apart().find(config_.self); own != expulsions_.ran_apart().end()) {
        links_.send(by, control_frame::RanApart{own->second});
    }
}

wire::Fixed64 Control::Plane::origin() const {
    return wire::Fixed64{agent_.newest() ? agent_.newest()->origin : 0};
}

bool Control::Plane::is_kin(BoxId sender, wire::Fixed64 its_origin) {
    const MapPtr& map = agent_.newest();
    if (!map) return true;
    const bool listed = sender < map->boxes.size();
    if (its_origin == wire::Fixed64{} || its_origin == origin()) {
        if (strangers_.erase(sender) > 0)
            listener_.shut_out(sender, listed && map->boxes[sender].state == BoxState::removed);
        return true;
    }
    if (!strangers_.insert(sender).second) return false;
    listener_.shut_out(sender, true);
    began_again_ = began_again_ || !listed;
    spdlog::error(
        "box number {} and this one hold different histories, because the founding boxes began again with empty disks. "
        "To go on with what the added boxes hold, stop the founding boxes, empty their disks and start them",
        sender);
    return false;
}

void Control::Plane::on_link_fault(Endpoint peer, net::LinkFault fault) {
    if (fault == net::LinkFault::broke || fault == net::LinkFault::refused)
        agent_.on_link_broke(peer.box, steady_now());
}

void Control::Plane::post(std::function<void()> work) {
    loop_.post([this, work = std::move(work)] {
        work();
        turn();
    });
}

// The links are read first, whatever woke the thread, so that silence is never judged with heartbeats lying unread.
void Control::Plane::turn() {
    if (!on_map_) return;
    links_.poll(*this);
    notice_newest_map();                // Gateways judge tokens by it, so before any box hears that this one has it.
    const WallTime wall = own_clock();  // First, so that a stall in between makes the clock late and not early.
    const Instant now = steady_now();
    take_lane_reports(now);
    notice_modules(now);
    if (now >= usage_due_) {
        usage_due_ = now + std::chrono::seconds(1);
        agent_.on_usage(errands_.usage());
    }
    depart(now);
    const Instant due = std::min(agent_.tick(now, wall), store_.tick(now));
    clock_offset_ = agent_.clock_offset() - agent_.clock_stepped();
    clock_stepped_ = agent_.clock_stepped();
    const bool may_serve = agent_.may_serve(now) && !began_again_ && !expulsions_.is_expelled();
    if (may_serve) clock_steps_.note(agent_.clock_offset(), now);  // Before that, it may be this box's clock alone.
    in_touch_until_ = may_serve ? agent_.current_until() : Instant();
    has_served_ = has_served_ || may_serve;
    notice_unheard(now);
    desk_.tick(now);
    links_.flush();
    hand_over_map();
    errands_.report_progress(adopted_version_, store_.seats().live_member(), agent_.coordinator(), surroundings(now));
    if (due >= timer_due_) return;
    timer_due_ = due;
    run_after(timer_, due - now, [this] {
        timer_due_ = Instant::max();
        turn();
    });
}

void Control::Plane::take_lane_reports(Instant now) {
    const std::lock_guard lock(reports_mutex_);
    for (LaneId lane = 0; lane < config_.lanes; ++lane) {
        if (auto report = std::exchange(reports_[lane], std::nullopt))
            agent_.on_lane_report(lane, std::move(*report), now);
    }
}

void Control::Plane::notice_newest_map() {
    const MapPtr& map = agent_.newest();
    if (map == noticed_) return;
    require_protocol(*map);
    // The first map may be this box's own, from before an upgrade that it missed.
    if (!noticed_ || noticed_->protocol != map->protocol) require_agreement(config_, *map);
    if (noticed_) expulsions_.on_map(*noticed_, *map);
    for (const BoxId box : box_ids(map->boxes.size())) {
        if (!noticed_ || box >= noticed_->boxes.size()) listener_.set_address(box, etcd::address_of(map->boxes[box]));
    }
    shut_out_removed_boxes(listener_, map);
    map_time_ = {};
    for (const Box& box : map->boxes) map_time_ = std::max(map_time_, box.since);
    noticed_ = map;
    errands_.on_newest_map(map, now());
    const std::lock_guard lock(last_known_mutex_);
    last_known_map_ = map;
}

void Control::Plane::notice_modules(Instant now) {
    if (!noticed_ || noticed_ == has_modules_for_) return;
    const bool has_enough = modules_.has_enough_for(noticed_->modules);
    agent_.on_modules(has_enough, now);
    if (has_enough) has_modules_for_ = noticed_;
}

MapPtr Control::Plane::last_known_map() const {
    const std::lock_guard lock(last_known_mutex_);
    return last_known_map_;
}

// A box that has only just started cannot tell who went missing, since it was missing itself.
void Control::Plane::notice_unheard(Instant now) {
    if (!has_served_ || in_touch() || agent_.in_touch(now)) return;
    const std::vector<Box>& boxes = agent_.newest()->boxes;
    std::vector<std::string> unheard;
    for (const BoxId box : box_ids(boxes.size())) {
        if (boxes[box].counts() && box != config_.self && !agent_.hears_of(box, now))
            unheard.push_back(boxes[box].name);
    }
    errands_.report_unheard(std::move(unheard));
}

void Control::Plane::hand_over_map() {
    if (!awaiting_modules_ || !modules_.has_enough_for(awaiting_modules_->modules)) return;
    adopted_version_ = awaiting_modules_->version;
    on_map_(std::exchange(awaiting_modules_, nullptr));
}

void Control::Plane::depart(Instant now) {
    if (on_drained_.empty()) return;
    store_.seats().on_departure();
    const etcd::Seats& seats = store_.seats();
    const Departure::Next next =
        departure_.next({.map = agent_.newest(),
                         .incarnation = incarnation_,
                         .map_can_change = agent_.in_touch(now) && seats.has_quorum(now),
                         .can_pass_seat_on = seats.can_pass_seat_on(),
                         .is_needed_beside_silent_seats = seats.is_needed_beside_silent_seats()},
                        now);
    if (next == Departure::Next::ask_for_drain) {
        const auto on_answer = [this](const ChangeResult& result) {
            if (result.kind != ChangeResult::Kind::made) departure_.on_drain_refused();
        };
        desk_.submit(change::DrainBox{config_.boxes[config_.self].name}, on_answer, now);
    } else if (next == Departure::Next::leave) {
        if (const auto copies = departure_.copies_left())
            spdlog::warn("stopping before the drain has ended, with copies of {} shards still here", *copies);
        for (const auto& done : std::exchange(on_drained_, {})) done();
    }
}

void Control::Plane::note_shards_time(WallTime time) {
    post([this, time] { shards_time_ = std::max(shards_time_, time); });
}

Surroundings Control::Plane::surroundings(Instant moment) {
    const WallTime latest = std::max(shards_time_, map_time_);
    return {.clock_error = own_clock() - now(),
            .cluster_clock_behind = std::max(latest - now(), Duration()),
            .cluster_clock_step = clock_steps_.recent(),
            .log_lines_dropped = os::log_lines_dropped(),
            .seat_trouble = store_.trouble(moment)};
}

ClusterView Control::Plane::view() {
    const Instant moment = steady_now();
    // It may hear of most boxes through others, but it cannot ask them, and would take their shards for stopped.
    const MapPtr& map = agent_.newest();
    const bool is_out_for_its_links = map && config_.self < map->boxes.size() &&
                                      map->boxes[config_.self].state == BoxState::down &&
                                      map->boxes[config_.self].fault == BoxFault::unreachable;
    ClusterView view{.self = config_.self,
                     .keys = hash_of_keys(config_.keys),
                     .trust = trust_,
                     .now = now(),
                     .map = agent_.newest() ? agent_.newest() : first_map_,
                     .founded = agent_.newest() != nullptr,
                     .has_run_before = store_.seats().has_run_before(moment),
                     .mark = found_mark_,
                     .in_touch = agent_.in_touch(moment) && !began_again_ && !is_out_for_its_links &&
                                 !(map && map->has_removed(config_.self)),
                     .coordinator = agent_.coordinator(),
                     .roster = store_.seats().roster(),
                     .quorum = store_.seats().has_quorum(moment),
                     .ran_apart = expulsions_.ran_apart(),
                     .site_etcd_is_away = store_.seats().site_etcd_is_away(moment)};
    for (const BoxId box : box_ids(view.map->boxes.size())) view.heard.push_back(agent_.hears_of(box, moment));
    view.exposures = exposure_alerts(*view.map, config_);
    return view;
}

}  // namespace tandem
