#include "bench/conductor.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "bench/figure_format.hpp"
#include "bench/promotion_probe.hpp"
#include "bench/stage.hpp"
#include "rest/client.hpp"

namespace tandem::bench {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

constexpr Duration time_to_settle = 2s;

std::uint64_t copies_on(const json::value& box) {
    return box.at("primaries").to_number<std::uint64_t>() + box.at("backups").to_number<std::uint64_t>();
}

// Zero for a box that did not answer.
std::uint64_t snapshots_on(const json::value& box) {
    const json::value* const figures = box.as_object().if_contains("figures");
    return figures == nullptr ? 0 : figures->at("snapshots_saved").to_number<std::uint64_t>();
}

Footprint footprint_of(const std::vector<BoxId>& victims, std::size_t boxes, const Placement& placement) {
    Footprint footprint{.boxes = std::vector<bool>(boxes)};
    for (const BoxId box : victims) footprint.boxes[box] = true;
    for (const Placement::Holders& holders : placement.shards) {
        footprint.shards.push_back(std::ranges::find_first_of(holders, victims) != holders.end());
    }
    return footprint;
}

class Conductor {
public:
    Conductor(const Options& options, const ClusterFile& cluster, Testbed* testbed)
        : options_(options),
          testbed_(testbed),
          http_(cluster, options.patience),
          first_status_(status()),
          watch_(cluster),
          stage_(options, cluster, testbed == nullptr ? nullptr : &testbed->cluster(), fetch_placement(http_)) {}

    Results run() {
        stage_.say(fmt::format("Filling the state of {} processes", options_.processes));
        stage_.start_load();
        stage_.pass(options_.warm_up);
        if (options_.after_trim) await_trim();
        results_.journals_trimmed = are_journals_trimmed();
        results_.from = stage_.start_measuring();
        results_.to = Timeline(results_.from).align(results_.from + options_.length);
        if (testbed_ != nullptr && options_.fault != Fault::none) {
            for (std::uint32_t turn = 0; turn < options_.kills; ++turn) {
                stage_.pass_until(time_of_fault(turn));
                LocalCluster& cluster = testbed_->cluster();
                results_.episodes.push_back(options_.fault == Fault::blackout ? black_out(cluster)
                                                                              : strike(turn, cluster));
                tell_of(results_.episodes.back());
            }
        }
        stage_.finish(results_);
        results_.failovers = watch_.failovers();
        return std::move(results_);
    }

private:
    json::value status() { return http_.ask({.target = "/v1/status"}, 500ms); }

    // A journal is trimmed by saving a snapshot of each shard that has entries in its oldest part.
    bool are_journals_trimmed() {
        const json::value latest = status();
        return std::ranges::equal(first_status_.at("boxes").as_array(), latest.at("boxes").as_array(),
                                  [](const json::value& first, const json::value& box) {
                                      return snapshots_on(box) >= snapshots_on(first) + copies_on(box);
                                  });
    }

    void await_trim() {
        stage_.say("Warming up until every journal has been trimmed");
        if (stage_.pass_until([this] { return are_journals_trimmed(); }, 2s, 10min)) return;
        throw std::runtime_error("no trim in ten minutes: raise --rate, lower --journal-bytes or give --no-after-trim");
    }

    void await(std::string_view what, Duration interval, const std::function<bool()>& is_done) {
        if (stage_.pass_until(is_done, interval, 2 * options_.patience)) return;
        throw std::runtime_error(fmt::format("waited {} s for {}. The cluster says: {}",
                                             in_seconds(2 * options_.patience), what,
                                             json::serialize(status().at("advice"))));
    }

    // Each fault has an equal part of the run, and comes a third of the way into it.
    [[nodiscard]] Instant time_of_fault(std::uint32_t turn) const {
        const Instant steady_since = turn == 0 ? results_.from : results_.episodes.back().settled;
        return std::max(results_.from + options_.length * (3 * turn + 1) / (3 * options_.kills), steady_since + 1s);
    }

    Episode choose_victims(std::uint32_t turn, const Placement& placement) {
        LocalCluster& cluster = testbed_->cluster();
        const auto name = [&](std::size_t box) { return cluster.name(static_cast<BoxId>(box)); };
        if (const auto box = testbed_->prepared_victim()) return {{name(*box)}, "a box"};
        const json::value now = status();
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

    Episode strike(std::uint32_t turn, LocalCluster& cluster) {
        const Placement placement = fetch_placement(http_);
        Episode episode = choose_victims(turn, placement);
        std::vector<BoxId> victims;
        victims.reserve(episode.boxes.size());
        for (const std::string& name : episode.boxes) victims.push_back(cluster.box_named(name));
        Footprint footprint = footprint_of(victims, cluster.size(), placement);
        PromotionProbe probe(stage_.access(), placement, footprint.boxes);
        watch_.avoid(victims);
        stage_.pass(50ms);

        stage_.say(fmt::format(">>> {} {}, {}", ends_in_kill(options_.fault) ? "Silently killing" : "Harming",
                               fmt::join(episode.boxes, " and "), episode.role));
        footprint.at = episode.began = steady_now();
        stage_.announce(std::move(footprint));
        for (const BoxId box : victims) testbed_->harm(box);
        probe.start();
        outlast(episode);
        note_moves(episode);
        for (const BoxId box : victims) testbed_->release(box);
        episode.promoted = probe.finish();
        recover(episode, victims.front());
        return episode;
    }

    Episode black_out(LocalCluster& cluster) {
        Episode episode{{"all"}, "a blackout"};
        PromotionProbe probe(stage_.access(), fetch_placement(http_), std::vector(cluster.size(), true));
        stage_.say(">>> Killing every box");
        episode.began = episode.ended = steady_now();
        // All are frozen first, so that none sees another die.
        for (const BoxId box : cluster.boxes()) cluster.freeze(box);
        for (const BoxId box : cluster.boxes()) cluster.kill(box);
        probe.start();
        stage_.pass(options_.fault_length);
        stage_.say(">>> Starting every box");
        cluster.start_all();
        // The map from before the blackout says that all is whole, so only a new commit shows that a shard is back.
        await("every shard to answer", 20ms, [&] { return probe.is_done(); });
        episode.promoted = probe.finish();
        await("three complete copies of every shard", 100ms, [&] { return is_healthy(true); });
        episode.whole = steady_now();
        stage_.say(">>> Every shard has three complete copies again");
        note_moves(episode);
        await_quiet_map();
        settle(episode);
        return episode;
    }

    void outlast(const Episode& episode) {
        if (!ends_in_kill(options_.fault)) {
            stage_.pass(options_.fault_length);
            return stage_.say(">>> The fault ends");
        }
        await("three complete copies of every shard", 20ms, [&] { return is_repaired(episode); });
        stage_.say(">>> Every shard has three complete copies again");
        stage_.pass_until(episode.began + time_to_settle);  // A reset would help clients that have not yet moved.
    }

    void note_moves(Episode& episode) {
        Signals& signals = stage_.signals();
        const std::lock_guard lock(signals.mutex);
        if (signals.last_client_move > episode.began) episode.clients_moved = signals.last_client_move;
        if (signals.last_console_move > episode.began) episode.consoles_moved = signals.last_console_move;
    }

    // At once, because a long run that fails later has no figures.
    void tell_of(const Episode& episode) {
        if (options_.demo) return;
        const std::vector<Failover> failovers = watch_.failovers();
        std::unique_lock lock(stage_.signals().mutex);
        const Aftermath aftermath = aftermath_of(episode, failovers, stage_.signals().timeline);
        lock.unlock();
        stage_.say(">>> Not yet audited: " + show(figures_of(episode, aftermath, results_.from)));
    }

    bool is_repaired(const Episode& episode) const {
        const std::vector<Failover> failovers = watch_.failovers();
        return std::ranges::all_of(episode.boxes, [&](const std::string& box) {
            return std::ranges::any_of(failovers, [&](const Failover& failover) {
                return failover.box == box && failover.seen >= episode.began && failover.repaired;
            });
        });
    }

    void recover(Episode& episode, BoxId victim) {
        LocalCluster& cluster = testbed_->cluster();
        const bool restart = options_.fault == Fault::rejoin || options_.kills > 1;
        const bool comes_back = restart || !ends_in_kill(options_.fault);
        stage_.pass(time_to_settle);
        stage_.withdraw_footprint();
        if (restart) {
            stage_.say(fmt::format(">>> Restarting {}", cluster.name(victim)));
            episode.rejoin_began = steady_now();
            cluster.start(victim);
        }
        await("a healthy cluster", 500ms, [&] { return is_healthy(comes_back); });
        episode.ended = episode.rejoin_began.value_or(steady_now());
        watch_.avoid({});
        // Killing a box that holds next to nothing, or whose partners hold little, would be too easy.
        if (restart) await("the box's share of the shards", 500ms, [&] { return has_share(victim); });
        if (comes_back) await_quiet_map();
        settle(episode);
    }

    void settle(Episode& episode) {
        stage_.publish(fetch_placement(http_));
        episode.settled = steady_now();
        episode.usage = stage_.latest_usage();
    }

    // Moves that go on for longer than the benchmark's patience are counted as part of the steady state.
    void await_quiet_map() {
        const Instant began = steady_now();
        stage_.pass_until([&] { return steady_now() - std::max(began, watch_.last_change()) >= time_to_settle; }, 100ms,
                          options_.patience);
    }

    bool is_healthy(bool with_all_boxes) {
        const json::value now = status();
        const auto is_up = [](const json::value& box) { return box.at("state") == "up"; };
        return now.at("healthy").as_bool() &&
               (!with_all_boxes || std::ranges::all_of(now.at("boxes").as_array(), is_up));
    }

    bool has_share(BoxId box) {
        const json::value now = status();
        const double fair = 3 * now.at("shards").at("total").to_number<double>() / options_.boxes;
        return static_cast<double>(copies_on(now.at("boxes").at(box))) >= 0.75 * fair && now.at("healthy").as_bool();
    }

    const Options& options_;
    Testbed* testbed_;
    rest::Client http_;
    json::value first_status_;
    MapWatch watch_;
    Stage stage_;
    Results results_;
};

}  // namespace

Results conduct(const Options& options, const ClusterFile& cluster, Testbed* testbed) {
    return Conductor(options, cluster, testbed).run();
}

}  // namespace tandem::bench
