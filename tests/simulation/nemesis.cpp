#include "simulation/nemesis.hpp"

#include "base/rare.hpp"

namespace tandem::sim {

using namespace std::chrono_literals;

// A box that failed just now may be taken down only after it has returned.
constexpr Duration late_verdict = 300ms;

std::uint64_t Nemesis::unreproduced_faults() {
    return rare_paths_taken()["fault not reproduced"];
}

void Nemesis::play_round() {
    if (cluster_.map().boxes.size() < cluster_.box_count()) return world_.fail("a confirmed box is not in the map");
    favourite_ = cluster_.shard_of(cell_name(0));
    if (affected_.empty() && !beyond_promise_since_ && random_.chance(0.15)) change_boxes();
    if (cluster_.map().protocol < newest_protocol && for_upgrades_.chance(0.5)) upgrade();
    if (for_spares_.chance(0.15)) change_spares();
    if (for_splits_.chance(0.3)) split_shards();
    if (const BoxId box = pick_victim(); random_.chance(0.7)) old_disks_[box] = cluster_.machine(box).disk;
    if (random_.chance(0.2)) workload_.poison();
    if (random_.chance(0.1)) workload_.deploy();
    if (random_.chance(0.2)) workload_.client(random_.below(8)).reconnect(pick_victim());
    if (random_.chance(0.06)) stop_map_store();
    if (random_.chance(0.06)) split();
    if (cluster_.options().zones > 0 && random_.chance(0.15)) lose_zone();
    if (cluster_.options().zones > 2 && for_zones_.chance(0.2)) cut_two_zones_apart();
    if (random_.chance(0.1)) undo_after(random_.between(0ms, 600ms), [this] { black_out(); });
    Duration delay{};
    for (int strikes = random_.one_of({1, 1, 1, 2, 2, 2, 2, 3, 4}); strikes > 0; --strikes) {
        strike(pick_victim(), delay);
        // At once, during the failover, or during the repair.
        delay += random_.between({}, random_.one_of<Duration>({0ms, 50ms, 300ms, 600ms}));
    }
    cluster_.run_until([&] { return pending_ == 0; });
    if (random_.chance(0.7)) await_repair();
}

void Nemesis::play_contest() {
    favourite_ = cluster_.shard_of(cell_name(0));
    go_beyond_promise();
    // Then nothing but the members' own rules stands between a bad claim and the lead.
    if (random_.chance(0.3)) stop_map_store();
    random_.chance(0.5) ? corner_laggard() : harry_members();
    cluster_.run_until([&] { return pending_ == 0; });
    await_repair();
}

// A parent's last messages wait behind a cut link while its child could send, and one box hears of the split late.
void Nemesis::split_behind_a_cut() {
    go_beyond_promise();
    constexpr Duration length = 700ms;
    const Load& load = workload_.load();
    const auto primary_of = [&](std::size_t cell) { return cluster_.primary_of(cell_name(cell)).value_or(0); };
    const auto will_move = [&](std::size_t cell) {
        const Range range = cluster_.map().layout().range_of(cluster_.shard_of(cell_name(cell)));
        return point_of(cell_name(cell)) >= range.from + range.width() / 2;
    };
    std::size_t sender = 0;
    while (sender + 1 < load.cells && !will_move(sender)) ++sender;
    std::size_t other = 0;
    while (other + 1 < load.cells && primary_of(other) == primary_of(sender)) ++other;
    cut_between(primary_of(sender), primary_of(other), length, false);
    if (Host* const host = cluster_.host(pick_victim())) {
        host->slow_maps_down(random_.between({}, 400ms));
        undo_after(length, [host] { host->slow_maps_down({}); });
    }
    for (Duration delay{}; delay < length; delay += 15ms)
        undo_after(delay, [=, this] { workload_.send(workload_.client(0), cell_name(sender), 2); });
    cluster_.change(change::SplitShards{2 * cluster_.map().shard_count()});
    cluster_.run_until([&] { return pending_ == 0; });
    await_repair();
}

void Nemesis::strike_at_birth() {
    go_beyond_promise();
    cluster_.run_for(random_.between(0ms, 200ms));
}

void Nemesis::await_repair() {
    cluster_.run_for(late_verdict);
    if (!cluster_.run_until([&] { return cluster_.healthy(); }, 30s))
        world_.fail("the cluster never became healthy again");
    if (beyond_promise_since_) excuse_outage(*beyond_promise_since_, world_.now());
    world_.trace("healthy");
    beyond_promise_since_.reset();
    affected_.clear();
}

void Nemesis::await_rest() {
    if (!cluster_.run_until([&] { return cluster_.at_rest(); }))
        world_.fail("some shard never got its spare back, or its home box as primary");
}

void Nemesis::check_bystanders() {
    for (const BoxId box : cluster_.map_store().replaced()) {
        if (!went_beyond_promise_ && !ever_affected_.contains(box)) world_.fail("b{} was replaced though sound", box);
    }
    const std::vector<std::string> alerts = cluster_.alerts();
    if (spoilt_.empty() && !alerts.empty()) world_.fail("with every disk sound, {}", alerts.front());
    if (unreproduced_faults() > unreproduced_before_) world_.fail("a copy was given up over a fault that all share");
}

BoxId Nemesis::pick_victim() {
    const auto& members = cluster_.map().shards[favourite_].members();
    const auto coordinator = std::ranges::find_if(cluster_.map().boxes, &Box::serves) - cluster_.map().boxes.begin();
    auto box = static_cast<BoxId>(random_.below(cluster_.box_count()));
    if (random_.chance(0.5) && !members.empty()) box = random_.among(members).box;
    if (random_.chance(0.15)) box = cluster_.map_store().leader().value_or(box);
    if (random_.chance(0.15)) box = static_cast<BoxId>(coordinator % cluster_.box_count());
    return cluster_.map().boxes[box].state == BoxState::removed ? pick_victim() : box;
}

BoxId Nemesis::pick_member() {
    const Members& members = cluster_.map().shards[favourite_].members();
    return members.empty() ? pick_victim() : random_.among(members).box;
}

Duration Nemesis::pick_length() {
    // Only a fault that outlasts the promised pause shows that the cluster, and not its end, brought relief.
    if (random_.chance(0.12)) return random_.chance(0.1) ? 15s : 6s;
    return random_.between(10ms, random_.one_of<Duration>({250ms, 500ms, 1200ms}));
}

void Nemesis::strike(BoxId victim, Duration delay) {
    const Fault fault = random_.one_of<Fault>(
        {&Nemesis::kill, &Nemesis::kill, &Nemesis::kill, &Nemesis::spoil_disk, &Nemesis::spoil_disk, &Nemesis::pause,
         &Nemesis::pause, &Nemesis::isolate, &Nemesis::cut_one_way, &Nemesis::cut_pair, &Nemesis::flap,
         &Nemesis::bad_weather, &Nemesis::stick_disk, &Nemesis::slow_disk, &Nemesis::trouble_lane,
         &Nemesis::trouble_lane, &Nemesis::step_clock});
    undo_after(delay, [=, this] {
        affect(victim);
        (this->*fault)(victim, pick_length());
    });
}

std::size_t Nemesis::tolerance() const {
    const auto& boxes = cluster_.map().boxes;
    const auto listed =
        boxes.size() - static_cast<std::size_t>(std::ranges::count(boxes, BoxState::removed, &Box::state));
    return std::min<std::size_t>(2, listed - copies_per_shard);
}

void Nemesis::affect(BoxId box) {
    affected_.insert(box);
    ever_affected_.insert(box);
    // A slow disk's last sync can outlast its round, and the cluster's looking healthy.
    for (const BoxId earlier : ever_affected_) {
        const Host* host = cluster_.host(earlier);
        if (host != nullptr && host->disk_slow_until() > std::max(Instant{}, world_.now() - late_verdict))
            affected_.insert(earlier);
    }
    if (affected_.size() > tolerance()) go_beyond_promise();
}

void Nemesis::go_beyond_promise() {
    if (beyond_promise_since_) return;
    world_.trace("from here on, no pause is promised");
    beyond_promise_since_ = world_.now();
    went_beyond_promise_ = true;
}

void Nemesis::excuse_outage(Instant start, Instant end) {
    workload_.history().excuse(start, workload_.load().is_heavy ? end + (end - start) : end);
}

void Nemesis::undo_after(Duration length, Job undo) {
    ++pending_;
    world_.after(length, [this, undo = std::move(undo)] {
        undo();
        --pending_;
    });
}

void Nemesis::kill(BoxId victim, Duration length) {
    // A disk that is full or failing stops its host, which is a crash as well.
    random_.chance(0.4) ? cluster_.crash(victim) : cluster_.power_off(victim);
    undo_after(length, [=, this] { cluster_.start(victim); });
}

// Damage can lie unnoticed on a complete copy for long, so a run has two bad disks at most.
bool Nemesis::may_spoil(BoxId victim) {
    if (spoilt_.size() < 2) spoilt_.insert(victim);
    return spoilt_.contains(victim);
}

void Nemesis::spoil_disk(BoxId victim, Duration length) {
    if (!may_spoil(victim)) return kill(victim, length);
    Disk& disk = cluster_.machine(victim).disk;
    if (random_.chance(0.25)) {
        world_.trace("bits flip on b{}'s disk", victim);
        disk.damage(random_);
        if (Host* host = cluster_.host(victim)) host->lane(0).kill_node(0);
        return;
    }
    kill(victim, length);
    const std::string_view harm = random_.one_of({"empty", "old", "old", "damaged"});
    world_.trace("b{}'s disk is {}", victim, harm);
    if (harm == "damaged") return disk.damage(random_);
    disk = harm == "old" ? old_disks_[victim] : Disk{};
}

void Nemesis::pause(BoxId victim, Duration length) {
    cluster_.pause(victim, length);
    undo_after(length, [] {});
}

void Nemesis::isolate(BoxId victim, Duration length) {
    cluster_.partition({victim});
    undo_after(length, [=, this] { cluster_.reconnect(victim); });
}

void Nemesis::cut_one_way(BoxId victim, Duration length) {
    const bool deaf = random_.chance(0.5);
    world_.trace("b{} cannot {}", victim, deaf ? "receive" : "send");
    for (BoxId other = 0; other < cluster_.box_count(); ++other) {
        if (other != victim) cluster_.network().cut(deaf ? other : victim, deaf ? victim : other);
    }
    undo_after(length, [=, this] { cluster_.reconnect(victim); });
}

void Nemesis::cut_pair(BoxId victim, Duration length) {
    cut_between(victim, pick_victim(), length, random_.chance(0.5));
}

void Nemesis::cut_from_member(BoxId victim, Duration length) {
    cut_between(victim, pick_member(), length, random_.chance(0.5));
}

void Nemesis::cut_between(BoxId victim, BoxId other, Duration length, bool both_ways) {
    if (other == victim) return;
    affect(other);
    world_.trace("b{} cannot reach b{}{}", victim, other, both_ways ? ", nor be reached" : "");
    cluster_.network().cut(victim, other);
    if (both_ways) cluster_.network().cut(other, victim);
    undo_after(length, [=, this] {
        world_.trace("b{} and b{} are linked again", victim, other);
        cluster_.network().heal(victim, other);
        cluster_.network().heal(other, victim);
    });
}

void Nemesis::flap(BoxId victim, Duration length) {
    const Duration outage = random_.between(100ms, 300ms);
    isolate(victim, outage);
    const Duration period = outage + random_.between(20ms, 400ms);
    if (length > period) undo_after(period, [=, this] { flap(victim, length - period); });
}

void Nemesis::bad_weather(BoxId victim, Duration length) {
    const auto weather = random_.one_of<Weather>({{.loss = random_.one_of({0.05, 0.15})},
                                                  {.delay = random_.between(5ms, 100ms)},
                                                  {.scramble = 0.1},
                                                  {.garble = 0.3},
                                                  {.per_kilobyte = 5ms}});
    world_.trace("b{}'s links: loss {}, delay {:.3f} s, scramble {}, garble {}, {:.3f} s a kB", victim, weather.loss,
                 seconds(weather.delay), weather.scramble, weather.garble, seconds(weather.per_kilobyte));
    // No real link scrambles, and any number of retries in a row may be lost, so no bound can hold while that lasts.
    // A window of a few messages for each slow round trip is less than a heavy load offers.
    const bool overloads = workload_.load().is_heavy && weather.garble == 0;
    if (weather.scramble > 0 || overloads) excuse_outage(world_.now(), world_.now() + 2 * length);
    cluster_.network().set_weather(victim, weather);
    undo_after(2 * length, [=, this] { cluster_.network().set_weather(victim, {}); });
}

void Nemesis::stick_disk(BoxId victim, Duration length) {
    cluster_.set_disk_stuck(victim, true);
    undo_after(length, [=, this] { cluster_.set_disk_stuck(victim, false); });
}

void Nemesis::slow_disk(BoxId victim, Duration length) {
    Host* host = cluster_.host(victim);
    if (host == nullptr) return;
    const Duration per_sync = random_.between(50ms, 1500ms);
    world_.trace("b{}'s disk takes {:.3f} s more for each sync", victim, seconds(per_sync));
    // A disk this quick may stay in, and a tight window for each of its syncs carries less than even a light load
    // offers.
    if (per_sync < 350ms && cluster_.options().lane_tuning.window_bytes < Tuning{}.window_bytes)
        excuse_outage(world_.now(), world_.now() + 2 * length);
    host->slow_disk_down(per_sync);
    undo_after(2 * length, [host] { host->slow_disk_down({}); });
}

void Nemesis::trouble_lane(BoxId victim, Duration length) {
    Host* host = cluster_.host(victim);
    if (host == nullptr || host->frozen()) return;
    LaneThread& lane = host->lane(static_cast<LaneId>(random_.below(cluster_.options().lanes)));
    const auto id = static_cast<NodeId>(random_.below(cluster_.options().nodes_per_lane));
    NodeThread& node = lane.node(id);
    const std::string_view trouble =
        random_.one_of({"dead node", "dead node", "paused node", "slow node", "paused lane"});
    world_.trace("b{} has a {} for {:.3f} s", victim, trouble, seconds(length));
    if (trouble == "dead node") return lane.kill_node(id);
    if (trouble == "paused node") node.pause_until(world_.now() + length);
    if (trouble == "slow node") node.slow_down(random_.between(10ms, 200ms));
    if (trouble == "paused lane") lane.pause_until(world_.now() + length);
    undo_after(length, [&node] { node.slow_down({}); });
}

void Nemesis::step_clock(BoxId victim, Duration /*length*/) {
    if (!wrong_clock_) wrong_clock_ = victim;
    const Duration step = random_.between(-1h, 1h);
    world_.trace("b{}'s clock steps by {:.0f} s", *wrong_clock_, seconds(step));
    cluster_.machine(*wrong_clock_).clock_error += step;
}

void Nemesis::black_out() {
    go_beyond_promise();
    const auto spread = random_.one_of<Duration>({0ms, 20ms, 400ms});
    for (BoxId box = 0; box < cluster_.box_count(); ++box) {
        if (cluster_.map().boxes[box].state == BoxState::removed) continue;
        undo_after(random_.between({}, spread), [=, this] {
            cluster_.power_off(box);
            undo_after(spread + random_.between(10ms, 500ms), [=, this] { cluster_.start(box); });
        });
    }
}

void Nemesis::split() {
    std::vector<BoxId> side;
    for (BoxId box = 0; box < cluster_.box_count(); ++box) {
        if (random_.chance(0.5)) side.push_back(box);
    }
    for (const BoxId box : side) affect(box);
    cluster_.partition(side);
    undo_after(pick_length(), [=, this] {
        for (const BoxId box : side) cluster_.reconnect(box);
    });
}

void Nemesis::lose_zone() {
    const std::string zone = cluster_.map().boxes[pick_victim()].zone;
    const Duration length = pick_length();
    for (BoxId box = 0; box < cluster_.box_count(); ++box) {
        const Box& listed = cluster_.map().boxes[box];
        if (listed.zone != zone || listed.state == BoxState::removed) continue;
        affect(box);
        kill(box, length);
    }
}

void Nemesis::cut_two_zones_apart() {
    const Options& options = cluster_.options();
    const std::uint64_t one = for_zones_.below(options.zones);
    const Duration length = for_zones_.one_of<Duration>({250ms, 400ms, 1200ms, 6s});
    const bool both_ways = for_zones_.chance(0.7);
    for (BoxId from = 0; from < options.boxes; ++from) {
        if (options.zone_of(from) != one) continue;
        affect(from);
        for (BoxId to = 0; to < options.boxes; ++to) {
            if (options.zone_of(to) == (one + 1) % options.zones) cut_between(from, to, length, both_ways);
        }
    }
}

// Faults too short for the map to act on, one on the heels of another, so that claims, commits and restarts overlap.
void Nemesis::harry_members() {
    if (const BoxId box = pick_member(); random_.chance(0.4)) {
        world_.trace("b{}'s frames are lost, or repeated long after", box);
        cluster_.network().set_weather(box, {.scramble = 0.2});
        undo_after(1500ms, [=, this] { cluster_.network().set_weather(box, {}); });
    }
    Duration delay{};
    for (int strikes = 0; strikes < 30; ++strikes) {
        delay += random_.between({}, 120ms);
        const Fault fault = random_.one_of<Fault>(
            {&Nemesis::cut_from_member, &Nemesis::cut_from_member, &Nemesis::cut_from_member, &Nemesis::cut_from_member,
             &Nemesis::pause, &Nemesis::stick_disk, &Nemesis::isolate, &Nemesis::bad_weather});
        undo_after(delay, [=, this] {
            const BoxId victim = random_.chance(0.4) ? cluster_.primary_of(cell_name(0)).value_or(0) : pick_member();
            (this->*(random_.chance(0.03) ? &Nemesis::kill : fault))(victim, random_.between(30ms, 300ms));
            press_favourite();
        });
    }
    if (random_.chance(0.3)) undo_after(delay + random_.between({}, 20ms), [this] { black_out(); });
}

// One member misses some commits, and is then left alone with another that has them, or had until it restarted.
void Nemesis::corner_laggard() {
    const BoxId primary = cluster_.primary_of(cell_name(0)).value_or(0);
    const BoxId laggard = pick_member();
    const BoxId partner = pick_member();
    if (laggard == primary || partner == primary || partner == laggard) return harry_members();
    const auto cut_from_the_rest = [=, this](BoxId box) {
        for (const Member& member : cluster_.map().shards[favourite_].members()) {
            if (member.box != laggard && member.box != partner) cut_between(box, member.box, 1500ms, true);
        }
    };
    const Disk old_disk = cluster_.machine(partner).disk;
    cut_from_the_rest(laggard);
    if (random_.chance(0.4)) return let_partner_answer_late(primary, laggard, partner);
    press_favourite();
    undo_after(random_.between(20ms, 200ms), [=, this] {
        cut_from_the_rest(partner);
        if (random_.chance(0.3) || !may_spoil(partner)) return;
        kill(partner, 10ms);
        cluster_.machine(partner).disk = old_disk;
    });
}

// The partner stops hearing the primary, which still hears it, and has entries unsynced while the laggard claims.
void Nemesis::let_partner_answer_late(BoxId primary, BoxId laggard, BoxId partner) {
    cluster_.network().set_weather(laggard, {.delay = random_.between(20ms, 80ms)});
    undo_after(1500ms, [=, this] { cluster_.network().set_weather(laggard, {}); });
    stick_disk(partner, random_.between(100ms, 350ms));
    press_favourite();
    undo_after(30ms, [=, this] { cut_between(primary, partner, 1500ms, false); });
}

void Nemesis::press_favourite() {
    for (std::size_t client = 0; client < workload_.load().clients; ++client)
        workload_.send(workload_.client(client), cell_name(0));
}

void Nemesis::stop_map_store() {
    const Duration length = pick_length();
    // No failover can be made meanwhile. The pause is owed again from the moment that the store is back.
    excuse_outage(world_.now(), world_.now() + length);
    world_.trace("the map store is down");
    cluster_.map_store().set_down(true);
    undo_after(length, [this] { cluster_.map_store().set_down(false); });
}

// Nobody waits for the answer, so the new protocol reaches the map and the logs among the round's faults and splits.
void Nemesis::upgrade() {
    undo_after(for_upgrades_.between({}, for_upgrades_.one_of<Duration>({1ms, 50ms, 600ms})), [this] {
        Host* const host = cluster_.host(static_cast<BoxId>(for_upgrades_.below(cluster_.box_count())));
        if (host == nullptr || host->frozen()) return;
        world_.trace("an operator asks for an upgrade");
        host->request(change::Upgrade{}, [](const std::optional<std::string>& /*refusal*/) {});
    });
}

// Nobody waits for this answer either. It is refused before the upgrade.
void Nemesis::change_spares() {
    const change::SetSpares set{for_spares_.one_of<std::uint8_t>({0, 1, 2, 2, 3}), for_spares_.chance(0.3)};
    Host* const host = cluster_.host(static_cast<BoxId>(for_spares_.below(cluster_.box_count())));
    if (host == nullptr || host->frozen()) return;
    world_.trace("an operator asks for {} spares{}", set.spares, set.has_one_backup ? " and one backup" : "");
    host->request(set, [](const std::optional<std::string>& /*refusal*/) {});
}

// A round of splits takes about as long as the faults that follow are spread.
void Nemesis::split_shards() {
    const auto to = static_cast<std::uint32_t>(cluster_.map().shards.size() + 1 + for_splits_.below(4));
    world_.trace("an operator asks for {} shards", to);
    cluster_.change(change::SplitShards{to});
    if (for_splits_.chance(0.5)) return;
    cluster_.run_until([&, before = cluster_.map().splits.size()] { return cluster_.map().splits.size() > before; },
                       1s);
    cluster_.run_for(for_splits_.between({}, for_splits_.one_of<Duration>({2ms, 10ms, 50ms})));
}

// The moves that these begin are still under way when the round's faults strike.
void Nemesis::change_boxes() {
    if (random_.chance(0.4)) {
        // Until it holds a seat of the map store, it adds nothing to what the cluster can bear.
        affect(cluster_.add_box());
        return;
    }
    const BoxId box = pick_victim();
    world_.trace("b{} is to drain", box);
    if (cluster_.change(change::DrainBox{cluster_.map().boxes[box].name})) return;
    affect(box);
    undo_after(random_.between(50ms, 1s), [=, this] { kill(box, 50ms); });
}

}  // namespace tandem::sim
