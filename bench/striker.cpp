#include "bench/striker.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "bench/promotion_probe.hpp"
#include "cluster/tuning.hpp"

namespace tandem::bench {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

constexpr Duration time_to_settle = 2s;

Footprint footprint_of(const std::vector<BoxId>& victims, std::size_t boxes, const Placement& placement) {
    Footprint footprint{.boxes = std::vector<bool>(boxes)};
    for (const BoxId box : victims) footprint.boxes[box] = true;
    footprint.layout = placement.layout;
    for (const Placement::Holders& holders : placement.shards) {
        const auto first = std::ranges::find_first_of(holders, victims);
        footprint.shards.push_back(first == holders.end()     ? Role::none
                                   : first == holders.begin() ? Role::more
                                                              : Role::backup);
    }
    return footprint;
}

}  // namespace

void Striker::strike(std::uint32_t turn, Episode& episode) {
    options_.fault == Fault::blackout ? black_out(episode) : harm_some(turn, episode);
}

void Striker::await(std::string_view what, Duration interval, const std::function<bool()>& is_done) {
    if (stage_.pass_until(is_done, interval, 2 * options_.patience)) return;
    throw std::runtime_error(fmt::format("waited {} s for {}. The cluster says: {}", in_seconds(2 * options_.patience),
                                         what, json::serialize(fetch_status(http_).at("advice"))));
}

Episode Striker::choose_victims(std::uint32_t turn, const Placement& placement) {
    const auto name = [&](std::size_t box) { return cluster_.name(static_cast<BoxId>(box)); };
    if (const auto box = testbed_.prepared_victim()) return {{name(*box)}, "a box"};
    const json::value now = fetch_status(http_);
    const std::lock_guard lock(stage_.signals().mutex);
    const Placement::Holders& busiest = placement.holders_of(stage_.signals().busiest_process);
    if (options_.fault == Fault::kill_two)
        return {{name(busiest.at(0)), name(busiest.at(1))}, "two of the busiest process's boxes"};
    const json::string* const coordinator = now.at("coordinator").if_string();
    const json::string* const leader = now.at("etcd").at("leader").if_string();
    constexpr std::uint32_t roles = 4;
    if (turn % roles == 0) return {{name(busiest.at(0))}, "the busiest process's box"};
    if (turn % roles == 1 && coordinator != nullptr) return {{coordinator->c_str()}, "the coordinator's box"};
    if (turn % roles == 2 && leader != nullptr) return {{leader->c_str()}, "etcd's leader"};
    const std::vector<std::size_t>& in_use = stage_.signals().client_boxes;
    const std::size_t most_used =
        std::ranges::max(in_use, {}, [&](auto box) { return std::ranges::count(in_use, box); });
    return {{name(most_used)}, "the box with the most clients"};
}

Episode Striker::zone_of(const Episode& of_one_box) const {
    Episode episode{.role = "the zone of " + of_one_box.role};
    const BoxId chosen = cluster_.box_named(of_one_box.boxes.front());
    for (const BoxId box : cluster_.boxes()) {
        if (box % options_.zones == chosen % options_.zones) episode.boxes.push_back(cluster_.name(box));
    }
    return episode;
}

void Striker::harm_some(std::uint32_t turn, Episode& episode) {
    const Placement placement = fetch_placement(http_);
    episode = choose_victims(turn, placement);
    if (options_.fault == Fault::zone) episode = zone_of(episode);
    std::vector<BoxId> victims;
    victims.reserve(episode.boxes.size());
    for (const std::string& name : episode.boxes) victims.push_back(cluster_.box_named(name));
    Footprint footprint = footprint_of(victims, cluster_.size(), placement);
    PromotionProbe probe(stage_.access(), placement, footprint.boxes);
    watch_.avoid(victims);
    stage_.pass(50ms);

    stage_.say(fmt::format(">>> {} {}, {}", ends_in_kill(options_.fault) ? "Silently killing" : "Harming",
                           fmt::join(episode.boxes, " and "), episode.role));
    footprint.at = episode.began = steady_now();
    stage_.announce(std::move(footprint));
    for (const BoxId box : victims) testbed_.harm(box);
    probe.start();
    outlast(episode);
    note_moves(episode);
    for (const BoxId box : victims) testbed_.release(box);
    episode.promoted = probe.finish();
    recover(episode, victims);
}

void Striker::black_out(Episode& episode) {
    episode = {{"all"}, "a blackout"};
    PromotionProbe probe(stage_.access(), fetch_placement(http_), std::vector(cluster_.size(), true));
    stage_.say(">>> Killing every box");
    episode.began = episode.ended = steady_now();
    // All are frozen first, so that none sees another die.
    for (const BoxId box : cluster_.boxes()) cluster_.freeze(box);
    for (const BoxId box : cluster_.boxes()) cluster_.kill(box);
    probe.start();
    stage_.pass(options_.fault_length);
    stage_.say(">>> Starting every box");
    cluster_.start_all();
    // The map from before the blackout says that all is whole, so only a new commit shows that a shard is back.
    await("every shard to answer", 20ms, [&] { return probe.is_done(); });
    episode.promoted = probe.finish();
    await("three complete copies of every shard", 100ms, [&] { return is_healthy(true); });
    episode.whole = steady_now();
    stage_.say(">>> Every shard has three complete copies again");
    note_moves(episode);
    await_quiet_map();
    settle(episode);
}

void Striker::outlast(const Episode& episode) {
    if (!ends_in_kill(options_.fault)) {
        stage_.pass(options_.fault_length);
        return stage_.say(">>> The fault ends");
    }
    await("three complete copies of every shard", 20ms, [&] { return is_repaired(episode); });
    stage_.say(">>> Every shard has three complete copies again");
    stage_.pass_until(episode.began + time_to_settle);  // A reset would help clients that have not yet moved.
}

void Striker::note_moves(Episode& episode) {
    Signals& signals = stage_.signals();
    const std::lock_guard lock(signals.mutex);
    if (signals.last_client_move > episode.began) episode.clients_moved = signals.last_client_move;
    if (signals.last_console_move > episode.began) episode.consoles_moved = signals.last_console_move;
}

bool Striker::is_repaired(const Episode& episode) const {
    const std::vector<Failover> failovers = watch_.failovers();
    return std::ranges::all_of(episode.boxes, [&](const std::string& box) {
        return std::ranges::any_of(failovers, [&](const Failover& failover) {
            return failover.box == box && failover.seen >= episode.began && failover.repaired;
        });
    });
}

void Striker::recover(Episode& episode, const std::vector<BoxId>& victims) {
    const bool restart = options_.fault == Fault::rejoin || options_.kills > 1;
    const bool comes_back = restart || !ends_in_kill(options_.fault);
    stage_.pass(time_to_settle);
    stage_.withdraw_footprint();
    if (restart) {
        stage_.say(fmt::format(">>> Restarting {}", fmt::join(episode.boxes, " and ")));
        episode.rejoin_began = steady_now();
        for (const BoxId box : victims) cluster_.start(box);
    }
    await("a healthy cluster", 500ms, [&] { return is_healthy(comes_back); });
    episode.ended = episode.rejoin_began.value_or(steady_now());
    watch_.avoid({});
    // Killing a box that holds next to nothing, or whose partners hold little, would be too easy.
    const auto have_shares = [&] { return std::ranges::all_of(victims, [&](BoxId box) { return has_share(box); }); };
    if (restart) await("the box's share of the shards", 500ms, have_shares);
    if (options_.fault == Fault::zone) await_spares(episode);
    if (comes_back) await_quiet_map();
    settle(episode);
}

// The copies that replace a zone's spares begin only once the cluster has waited for its return.
void Striker::await_spares(const Episode& episode) {
    if (!episode.rejoin_began) stage_.pass_until(episode.began + ClusterTuning().grace + time_to_settle);
    const auto is_done = [&] {
        return steady_now() - watch_.last_change() >= time_to_settle &&
               fetch_status(http_).at("shards").at("moving") == 0;
    };
    if (!stage_.pass_until(is_done, 500ms, 10 * options_.patience)) stage_.say(">>> Spares are still being copied");
}

void Striker::settle(Episode& episode) {
    stage_.publish(fetch_placement(http_));
    episode.settled = steady_now();
    episode.usage = stage_.latest_usage();
}

// Moves that go on for longer than the benchmark's patience are counted as part of the steady state.
void Striker::await_quiet_map() {
    const Instant began = steady_now();
    stage_.pass_until([&] { return steady_now() - std::max(began, watch_.last_change()) >= time_to_settle; }, 100ms,
                      options_.patience);
}

bool Striker::is_healthy(bool with_all_boxes) {
    const json::value now = fetch_status(http_);
    const auto is_up = [](const json::value& box) { return box.at("state") == "up"; };
    return now.at("healthy").as_bool() && (!with_all_boxes || std::ranges::all_of(now.at("boxes").as_array(), is_up));
}

bool Striker::has_share(BoxId box) {
    const json::value now = fetch_status(http_);
    const double fair = 3 * now.at("shards").at("total").to_number<double>() / options_.boxes;
    return static_cast<double>(copies_on(now.at("boxes").at(box))) >= 0.75 * fair && now.at("healthy").as_bool();
}

}  // namespace tandem::bench
