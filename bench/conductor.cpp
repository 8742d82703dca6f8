#include "bench/conductor.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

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

class Conductor {
public:
    Conductor(const Options& options, const ClusterFile& cluster, Testbed* testbed)
        : options_(options),
          testbed_(testbed),
          http_(cluster, options.patience),
          first_status_(status()),
          watch_(cluster),
          stage_(options, cluster, testbed == nullptr ? nullptr : &testbed->cluster()) {}

    Results run() {
        stage_.say(fmt::format("Filling the state of {} processes", options_.processes));
        stage_.start_load();
        stage_.pass(options_.warm_up);
        if (options_.after_trim) await_trim();
        results_.journals_trimmed = are_journals_trimmed();
        results_.from = stage_.start_measuring();
        results_.to = Timeline(results_.from).align(results_.from + options_.length);
        if (testbed_ != nullptr && options_.fault != Fault::none) {
            stage_.pass(std::max<Duration>(options_.length / 3, 1s));
            for (std::uint32_t turn = 0; turn < options_.kills; ++turn) strike(turn, testbed_->cluster());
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

    // The holders of each shard, primary first.
    std::vector<std::vector<std::string>> placement() {
        return json::value_to<std::vector<std::vector<std::string>>>(http_.get("/v1/shards").at("shards"));
    }

    Episode choose_victims(std::uint32_t turn, const std::vector<std::vector<std::string>>& shards) {
        LocalCluster& cluster = testbed_->cluster();
        if (options_.fault == Fault::disk) return {{cluster.name(Testbed::box_with_loop_disk)}, "a box"};
        const json::value now = status();
        const std::lock_guard lock(stage_.signals().mutex);
        const auto& busiest =
            shards[shard_of(stage_.signals().busiest_process, static_cast<std::uint32_t>(shards.size()))];
        if (options_.fault == Fault::kill_two)
            return {{busiest.at(0), busiest.at(1)}, "two of the busiest process's boxes"};
        const json::string* const coordinator = now.at("coordinator").if_string();
        const json::string* const leader = now.at("etcd").at("leader").if_string();
        constexpr std::uint32_t roles = 4;
        if (turn % roles == 0) return {{busiest.at(0)}, "the busiest process's box"};
        if (turn % roles == 1 && coordinator != nullptr) return {{coordinator->c_str()}, "the coordinator's box"};
        if (turn % roles == 2 && leader != nullptr) return {{leader->c_str()}, "etcd's leader"};
        const std::vector<std::size_t>& in_use = stage_.signals().client_boxes;
        const std::size_t most_used =
            std::ranges::max(in_use, {}, [&](auto box) { return std::ranges::count(in_use, box); });
        return {{cluster.name(static_cast<BoxId>(most_used))}, "the box with the most clients"};
    }

    void strike(std::uint32_t turn, LocalCluster& cluster) {
        const auto shards = placement();
        Episode episode = choose_victims(turn, shards);
        std::vector<BoxId> victims;
        Footprint footprint{.boxes = std::vector<bool>(cluster.size())};
        for (const std::string& name : episode.boxes)
            footprint.boxes[victims.emplace_back(cluster.box_named(name))] = true;
        for (const auto& holders : shards) {
            footprint.shards.push_back(std::ranges::find_first_of(holders, episode.boxes) != holders.end());
        }
        watch_.avoid(victims);
        stage_.pass(50ms);

        stage_.say(fmt::format(">>> {} {}, {}", ends_in_kill(options_.fault) ? "Silently killing" : "Harming",
                               fmt::join(episode.boxes, " and "), episode.role));
        footprint.at = episode.began = steady_now();
        stage_.announce(std::move(footprint));
        for (const BoxId box : victims) testbed_->harm(box);
        if (ends_in_kill(options_.fault)) {
            await("three complete copies of every shard", 20ms, [&] { return is_repaired(episode); });
            stage_.say(">>> Every shard has three complete copies again");
            stage_.pass_until(episode.began + time_to_settle);  // A reset would help clients that have not yet moved.
        } else {
            stage_.pass(options_.fault_length);
            stage_.say(">>> The fault ends");
        }
        for (const BoxId box : victims) testbed_->release(box);
        recover(episode, victims, options_.fault == Fault::rejoin || turn + 1 < options_.kills);
        results_.episodes.push_back(std::move(episode));
    }

    bool is_repaired(const Episode& episode) const {
        const std::vector<Failover> failovers = watch_.failovers();
        return std::ranges::all_of(episode.boxes, [&](const std::string& box) {
            return std::ranges::any_of(failovers, [&](const Failover& failover) {
                return failover.box == box && failover.seen >= episode.began && failover.repaired;
            });
        });
    }

    void recover(Episode& episode, const std::vector<BoxId>& victims, bool restart) {
        LocalCluster& cluster = testbed_->cluster();
        stage_.pass(time_to_settle);
        if (restart) {
            stage_.say(fmt::format(">>> Restarting {}", cluster.name(victims.front())));
            episode.rejoin_began = steady_now();
            cluster.start(victims.front());
        }
        await("a healthy cluster", 500ms, [&] { return is_healthy(restart || !ends_in_kill(options_.fault)); });
        episode.ended = episode.rejoin_began.value_or(steady_now());
        watch_.avoid({});
        // Killing a box that holds next to nothing, or whose partners hold little, would be too easy.
        if (restart) await("the box's share of the shards", 500ms, [&] { return has_share(victims.front()); });
        if (restart || !ends_in_kill(options_.fault)) stage_.pass(time_to_settle);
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
