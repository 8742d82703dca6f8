#include "host/lane_thread.hpp"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/os/cpu_clock.hpp"
#include "base/os/profile.hpp"
#include "base/os/spill_file.hpp"
#include "base/os/thread_times.hpp"
#include "control/work_book.hpp"
#include "host/memory_budget.hpp"
#include "io/pipe/shelf_memory.hpp"
#include "protocol/gateway_frames.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

bool await_readable(int descriptor, Instant deadline) {
    pollfd wanted{descriptor, POLLIN, 0};
    const timespec limit{0, std::chrono::nanoseconds(std::max(deadline - steady_now(), Duration{})).count()};
    return ::ppoll(&wanted, 1, &limit, nullptr) > 0;
}

NodeId nodes_of_lane(const BoxConfig& config, LaneId lane) {
    return static_cast<NodeId>((config.nodes + config.lanes - 1 - lane) / config.lanes);
}

Tuning tuning_for(const BoxConfig& config) {
    const std::size_t cores_of_box = config.cpus.empty() ? std::thread::hardware_concurrency() : config.cpus.size();
    const std::size_t cores = std::max<std::size_t>(1, cores_of_box / config.lanes);
    // A quarter of them replay, so that the rest are free for the nodes that have caught up, and for its neighbours.
    return {.cores = cores,
            .replays_at_once = std::max<std::size_t>(1, cores / 4),
            .batches_every_spare_off_the_beat = false};
}

}  // namespace

LaneThread::LaneThread(const BoxConfig& config, LaneId id, const std::filesystem::path& data, net::Listener& listener,
                       Control& control, CoreWatch& core_watch)
    : id_(id),
      box_name_(config.boxes[config.self].name),
      control_(control),
      core_watch_(core_watch),
      memory_budget_(memory_budget_of(config) / config.lanes),
      folder_(storage::lane_folder(data, id)),
      spill_({.file = os::spill_file_in(folder_)}),
      store_({folder_,
              config.cluster_id,
              config.journal_bytes,
              {},
              {std::chrono::hours(config.replay_hours), config.replay_bytes}},
             shelf_),
      log_links_(listener, net::Service::log, id),
      bulk_links_(listener, net::Service::bulk, id),
      cores_(config.cpus, id),
      nodes_(nodes_of_lane(config, id), memory_budget_),
      lane_({config.self, id}, nodes_of_lane(config, id), *this, store_, tuning_for(config)),
      gateway_(config, id, control, [this] { doorbell_.ring(); }) {
    const auto pack = [this](Endpoint to, ByteView outbox) { return lane_.pack(to, outbox); };
    const auto offer_if_packed = [this](const std::shared_ptr<SideJob>& job) {
        if (lane_.packs_frames()) offer(job);
    };
    log_links_.pack_with(pack, offer_if_packed);
    bulk_links_.pack_with(pack);
    poller_.watch(log_links_.fd(), from_log_links);
    poller_.watch(bulk_links_.fd(), from_bulk_links);
    poller_.watch(store_.fd(), from_store);
    poller_.watch(nodes_.fd(), node_exits);
    poller_.watch(doorbell_.fd(), from_doorbell);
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
            const Instant began = steady_now();
            const std::uint64_t wakeups_before = wakeups();
            const std::uint64_t letters_before = lane_.letters_taken();
            cores_.keep_to_own(pace_.is_busy());
            if (!pace_.keeps_the_beat() || lane_.is_in_a_hurry()) {
                cycle_freely();
            } else if (lane_.long_beat().length(now_) != Duration{}) {
                cycle_on_the_long_beat();
            } else {
                cycle_on_the_beat();
            }
            const auto cpu_time = os::cpu_time();
            pace_.note({.length = steady_now() - began,
                        .cpu_time = std::chrono::floor<Duration>(cpu_time - std::exchange(cpu_time_, cpu_time)),
                        .wakeups = wakeups() - wakeups_before,
                        .letters = lane_.letters_taken() - letters_before});
            look_for_starvation();
            lane_.keep_beat(beat());
            report();
            tend_memory();
            os::save_profile_now_and_then();
            if (nodes_.launching()) nodes_.launch_next();
        }
    } catch (const std::exception& error) {
        // After a failed write nothing that this box says can be trusted, so it says nothing more.
        spdlog::critical("the host of box {} stops: {}", box_name_, error.what());
        std::_Exit(EXIT_FAILURE);
    }
}

Duration LaneThread::beat() {
    if (!pace_.keeps_the_beat()) return {};
    const Duration long_beat = lane_.long_beat().length(now_);
    return long_beat != Duration{} ? long_beat : pace_.beat();
}

void LaneThread::look_for_starvation() {
    if (!pace_.may_stretch() || now_ < looked_at_ + Pace::look_interval) return;
    const auto waited = os::times_of_thread(::gettid()).value_or(os::ThreadTimes{}).waited_for_a_core;
    const std::chrono::duration<double> lately = waited - std::exchange(waited_for_a_core_, waited);
    pace_.note_starvation(lately / (now_ - std::exchange(looked_at_, now_)));
}

void LaneThread::cycle_freely() {
    gateway_.leave_beat();
    turn(await_input(), Lane::Entries::close);
    store_.flush();
    flush_links();
    flush_nodes();
    std::this_thread::sleep_until(now_ + pace_.rest());
}

// All busy lanes of the cluster take these steps together, so that a commit needs one cycle, and each node, journal
// and link is touched once in it, and a link to a partner in replication three times. Lateness costs only a cycle.
void LaneThread::cycle_on_the_beat() {
    pace_.set_agreed_beat(lane_.agreed_beat(pace_.shortest_affordable_beat()));
    Pace::Beat beat = pace_.next_beat(steady_now(), control_.now());
    close_entries(beat);
    for (write_entries(beat, true); !beat.ends_cycle && !lane_.is_in_a_hurry(); write_entries(beat, false))
        beat = pace_.next_beat(steady_now(), control_.now());
    if (lane_.is_copying()) copy_state_until(beat.answer_step);
    answer_own_clients(beat);
    copy_state_until(beat.release_step - 1ms);
    release_outputs(beat);
    if (!beat.relay_step) return;

    std::this_thread::sleep_until(*beat.relay_step);
    turn(1U << from_log_links, Lane::Entries::leave_open);
    flush_links();
}

// The messages and requests that have come become entries, which the nodes run and the partners are then sent.
void LaneThread::close_entries(const Pace::Beat& beat) {
    std::this_thread::sleep_until(beat.start);
    turn(ready_sources(Duration{}) & ~gateway_source & ~bulk_source, Lane::Entries::close);
    lane_.begin_beat();
    flush_nodes();
    write_what_is_awaited();  // It has missed the last beat.
    while (lane_.has_drafts() && steady_now() < beat.journal_step) await_entries(beat.journal_step);
    log_links_.flush(lane_.partners());
    flush_gateway();
}

// For the node while it has drafts, and then for the partners.
void LaneThread::await_entries(Instant deadline) {
    if (!lane_.has_drafts()) {
        if (await_readable(log_links_.fd(), deadline)) turn(1U << from_log_links, Lane::Entries::leave_open);
        return;
    }
    doorbell_.silence();  // The gateway may have rung it too, but its requests are taken at the release.
    if (nodes_.set_host_asleep(true)) await_readable(doorbell_.fd(), deadline);
    nodes_.set_host_asleep(false);
    turn(0, Lane::Entries::leave_open);
}

void LaneThread::write_entries(const Pace::Beat& beat, bool has_closed) {
    while (has_closed && lane_.expects_entries() && steady_now() < beat.journal_step) await_entries(beat.journal_step);
    if (!has_closed || lane_.expects_entries()) {
        std::this_thread::sleep_until(beat.journal_step);
        take_entries();
    } else if (store_.is_writing()) {
        turn(1U << from_store, Lane::Entries::leave_open);
    }
    write_what_is_awaited();
    lane_.ship_batches();
    log_links_.flush(lane_.partners());
    flush_nodes();  // The backups replay while the disk writes.
    if (lane_.is_copying()) copy_a_piece();
    acknowledge_writes_until(beat.release_step);
}

void LaneThread::write_what_is_awaited() {
    if (!store_.is_writing() && lane_.take_need_to_write()) store_.flush();
}

void LaneThread::acknowledge_writes_until(Instant deadline) {
    while (store_.is_writing() && steady_now() < deadline && await_readable(store_.fd(), deadline)) {
        turn(1U << from_store, Lane::Entries::leave_open);
        log_links_.flush(lane_.partners());
        take_entries();  // A partner that was late still makes this beat.
    }
}

// Most entries are committed by now. What goes to other boxes waits, so that each gets one packet, with the requests.
void LaneThread::answer_own_clients(const Pace::Beat& beat) {
    constexpr Duration worth_a_wakeup = 1ms;
    if (beat.release_step - std::max(beat.answer_step, steady_now()) < worth_a_wakeup) return;
    std::this_thread::sleep_until(beat.answer_step);
    turn(1U << from_log_links, Lane::Entries::leave_open);
    flush_gateway();
}

// Each other lane is sent one packet, with the messages and answers that are committed and the gateway's requests.
void LaneThread::release_outputs(const Pace::Beat& beat) {
    std::this_thread::sleep_until(beat.release_step);
    const bool was_writing = store_.is_writing();
    turn((ready_sources(Duration{}) | gateway_source) & ~bulk_source, Lane::Entries::leave_open);
    if (lane_.awaits_commits() && now_ < beat.last_call) {
        if (was_writing && !store_.is_writing()) log_links_.flush(lane_.partners());  // They wait for this lane too.
        acknowledge_writes_until(beat.last_call);
        std::this_thread::sleep_until(beat.last_call);
        turn((ready_sources(Duration{}) | gateway_source) & ~bulk_source, Lane::Entries::leave_open);
    }
    lane_.end_beat();
    // In a stretched beat, the answers to pings would be too late.
    gateway_.keep_beat(beat.relay_step ? Instant{} : beat.answer_step + pace_.beat());
    flush_links();
    store_.flush();  // The spares' batches go to the disk now, while no commit needs it.
}

void LaneThread::take_entries() {
    turn(ready_sources(Duration{}) & ~gateway_source & ~bulk_source, Lane::Entries::leave_open);
    write_what_is_awaited();
}

// Copying fills what is left of the beat, so it neither delays a commit nor counts as work that should slow the pace.
void LaneThread::copy_state_until(Instant deadline) {
    bulk_links_.flush();
    if (!lane_.is_copying() && await_readable(bulk_links_.fd(), Instant{})) copy_a_piece();
    while (lane_.is_copying() && steady_now() < deadline && await_readable(bulk_links_.fd(), deadline)) copy_a_piece();
}

void LaneThread::copy_a_piece() {
    const auto cpu_before = os::cpu_time();
    turn(bulk_source, Lane::Entries::leave_open);
    bulk_links_.flush();
    cpu_time_ += os::cpu_time() - cpu_before;
}

void LaneThread::flush_links() {
    log_links_.flush();
    flush_gateway();
    bulk_links_.flush();
}

void LaneThread::flush_gateway() {
    if (!to_gateway_.empty()) gateway_.deliver(to_gateway_.view());
    to_gateway_.clear_after_burst();
}

void LaneThread::flush_nodes() {
    const Nodes::Flushed flushed = nodes_.flush();
    node_wakeups_ += flushed.nodes;
    orders_wait_ = !flushed.all;
}

unsigned LaneThread::ready_sources(Duration longest_wait) {
    unsigned ready = 0;
    poller_.poll(longest_wait, [&](std::uint32_t source) { ready |= 1U << source; });
    return ready;
}

unsigned LaneThread::await_input() {
    unsigned ready = ready_sources(Duration{});
    if (ready != 0 || nodes_.launching()) return ready;
    flush_nodes();  // The last beat may have left some orders or entries behind.
    store_.flush();
    if (nodes_.set_host_asleep(true)) ready = ready_sources(orders_wait_ ? 1ms : lane_.next_turn() - steady_now());
    nodes_.set_host_asleep(false);
    return ready;
}

void LaneThread::turn(unsigned ready, Lane::Entries entries) {
    now_ = steady_now();
    lane_.begin_turn(now_, control_.read_clock());
    for (const Source source : {from_control, from_store, from_log_links, from_bulk_links, node_exits, from_doorbell}) {
        if ((ready & (1U << source)) != 0) take_input(source);
    }
    nodes_.receive(lane_);
    log_links_.flush(lane_.take_handed_to());
    lane_.end_turn(entries);
    longest_turn_ = std::max(longest_turn_, steady_now() - now_);
}

void LaneThread::take_input(Source source) {
    switch (source) {
        case from_control:
            return adopt_maps();
        case from_store:
            return store_.poll(lane_);
        case from_log_links:
            polling_ = Traffic::log;
            return log_links_.poll(*this);
        case from_bulk_links:
            polling_ = Traffic::bulk;
            return bulk_links_.poll(*this);
        case node_exits:
            return nodes_.restart_ended(lane_);
        case from_doorbell:
            doorbell_.silence();
            gateway_.take_requests(from_gateway_);
            lane_.on_gateway_frames(from_gateway_.view());
            return from_gateway_.clear_after_burst();
    }
}

void LaneThread::adopt_maps() {
    std::vector<MapPtr> maps;
    maps_.take(maps);
    if (maps.empty()) return;
    const MapPtr& map = map_ = maps.back();
    if (!nodes_.started()) {
        nodes_.start(
            {"/proc/self/exe",
             {"node", "--shards", std::to_string(map->first_shard_count()), "--modules", control_.module_folder(),
              "--spill", folder_, "--first-module", map->modules.first.empty() ? "0" : map->modules.first},
             {{doorbell_.fd(), lane_doorbell_fd}, {shelf_.memory_fd(), shelf_memory_fd}}});
    }
    const auto boxes = std::ranges::count_if(map->boxes, [](const Box& box) { return box.state != BoxState::removed; });
    pace_.set_cluster_size(static_cast<std::size_t>(boxes) * map->lanes);
    lane_.on_map(map);
    gateway_.set_map(map);
}

void LaneThread::on_link_fault(Endpoint peer, net::LinkFault fault) {
    // Sending everything again at once would overflow the link again. Timeouts find what was dropped.
    if (fault == net::LinkFault::overflowed) return;
    wire::put_frame<to_gateway::Any>(to_gateway_, to_gateway::LinkBroke{peer.box});
    if (polling_ == Traffic::log && (fault == net::LinkFault::broke || fault == net::LinkFault::replaced))
        lane_.on_connection_lost(peer);
}

void LaneThread::tend_memory() {
    has_loaded_ |= lane_.is_loading();
    if (lane_.is_copying() || lane_.is_loading()) release_memory_at_ = now_ + 3s;
    if (now_ >= release_memory_at_) {
        release_memory_at_ = Instant::max();
        bulk_links_.shrink_buffers();
        if (std::exchange(has_loaded_, false)) heap_reserve_.release_all();
    }
    if (now_ < top_up_at_) return;
    top_up_at_ = now_ + 100ms;
    // To fill the whole reserve at this pace, in the storm that has drained it, would double the harm.
    HeapReserve::Sizes sizes{HeapReserve::step, std::min(HeapReserve::step, reserve_sizes_.gateway)};
    if (now_ >= fill_reserve_at_) {
        fill_reserve_at_ = now_ + 1s;
        const std::uint64_t sent = log_links_.counters().bytes_sent;
        sizes = reserve_sizes_ = HeapReserve::sizes_for(sent - std::exchange(sent_at_top_up_, sent), memory_budget_);
        heap_reserve_.set_size(sizes.lane + sizes.gateway);
    }
    if (!pace_.is_busy()) return;
    heap_reserve_.top_up(sizes.lane);
    if (sizes.gateway != 0) gateway_.post([this, sizes] { heap_reserve_.top_up(sizes.gateway); });
}

void LaneThread::report_work() {
    work::OfLane seen = lane_.look_at_work();
    seen.packets = log_links_.counters().packets_sent + bulk_links_.counters().packets_sent;
    seen.packet_bytes = log_links_.counters().bytes_sent + bulk_links_.counters().bytes_sent;
    seen.node_us = nodes_.read_task_us();
    seen.waits.note(work::Queue::disk, now_ - store_.unsynced_age(now_));
    // What waits for a box that is down holds nobody up.
    for (const auto& [peer, since] : log_links_.undelivered_since()) {
        if (map_ && peer.box < map_->boxes.size() && map_->boxes[peer.box].serves())
            seen.waits.note(work::Queue::link, since, std::nullopt, peer.box);
    }
    control_.work().report(id_, seen);
}

void LaneThread::measure_room() {
    static_assert(LoadMeter::interval == Cores::look_interval);
    const work::By<work::Task>& task_us = nodes_.read_task_us();
    const Duration upkeep(task_us[work::Task::loading] + task_us[work::Task::replaying] + task_us[work::Task::saving]);
    const os::ThreadTimes times = os::times_of_thread(::gettid()).value_or(measured_.times);
    const auto before = std::exchange(measured_, {now_, times, upkeep});
    const auto percent = [&](std::chrono::nanoseconds time) {
        return static_cast<std::uint32_t>(std::clamp<std::int64_t>(100 * time / (now_ - before.at), 0, 100));
    };
    core_watch_.add_upkeep(upkeep - before.upkeep);
    lane_.on_cores(core_watch_.latest(), {percent(times.ran - before.times.ran),
                                          percent(times.waited_for_a_core - before.times.waited_for_a_core)});
    gateway_.set_outlook(lane_.outlook());
    lane_.note_if_box_takes_clients(control_.in_touch());
    control_.work().report(id_, lane_.room(), lane_.moves());
}

void LaneThread::report() {
    if (auto report = lane_.take_report()) {
        report->disk_stall = store_.unsynced_age(now_);
        control_.report(id_, std::move(*report));
    }
    if (now_ >= check_nodes_at_) {
        check_nodes_at_ = now_ + LoadMeter::interval;
        nodes_.kill_stuck(lane_);
        nodes_.share_out_memory();
        load_meter_.look(lane_.look_at_led_shards(), store_.unsynced_age(now_), now_);
        report_work();
        measure_room();
    } else if (lane_.is_in_a_hurry()) {
        gateway_.set_outlook(lane_.outlook());
    }
    // `tandem erase` must not go by figures that call an erasure finished when it no longer is.
    if (now_ < figures_at_ && store_.purged() >= purged_in_figures_) return;
    purged_in_figures_ = store_.purged();
    figures_at_ = now_ + 1s;
    LaneFigures figures = lane_.take_figures();
    figures.replay_since = store_.counters().replay_since;
    figures.longest_turn = std::exchange(longest_turn_, {});
    control_.report(id_, std::move(figures));
    std::vector<pid_t> threads = nodes_.pids();
    threads.insert(threads.end(), {::gettid(), gateway_.thread_id()});
    LoadFigures load = load_meter_.take(now_);
    load.state = nodes_.state_figures();
    control_.report(id_, std::move(load), std::move(threads));
    control_.note_shards_time(lane_.latest_time());
}

}  // namespace tandem
