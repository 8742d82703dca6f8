#include "bench/conductor.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "bench/figure_format.hpp"
#include "bench/operator_probe.hpp"
#include "bench/striker.hpp"
#include "bench/sync_probe.hpp"
#include "bench/where_watch.hpp"
#include "client/rest/client.hpp"

namespace tandem::bench {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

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
          first_status_(fetch_status(http_)),
          watch_(cluster),
          drills_(options, cluster, testbed == nullptr ? "" : testbed->cluster().folder().path()),
          stage_(options, cluster, testbed == nullptr ? nullptr : &testbed->cluster(), fetch_placement(http_)) {}

    // A run that is given up is the one whose table is most wanted.
    Results run() {
        try {
            drive();
        } catch (const std::exception&) {
            if (options_.tells_where() && results_.from != Instant{}) tell_where(keep_what_was_seen());
            throw;
        }
        if (options_.tells_where()) tell_where(std::nullopt);
        return std::move(results_);
    }

private:
    void drive() {
        note_zones();
        stage_.say(fmt::format("Filling the state of {} processes", options_.processes));
        results_.before_fill = stage_.latest_usage();
        stage_.start_load();
        results_.fill_time = steady_now() - results_.before_fill.at;
        if (options_.where) where_.emplace(options_, *testbed_);
        const Instant warm = steady_now() + options_.warm_up;
        if (options_.tells_where()) layout_ = fetch_placement(http_).layout;  // The fill may have split shards.
        stage_.pass_until(warm);
        if (options_.after_trim) await_trim();
        results_.journals_trimmed = are_journals_trimmed();
        results_.from = stage_.start_measuring();
        results_.to = Timeline(results_.from).align(results_.from + options_.length);
        std::optional<WorkWatch> work;
        if (reaches_every_box()) work.emplace(http_.cluster(), stage_.signals().stop);
        std::optional<OperatorProbe> probe;
        if (options_.has_operator) probe.emplace(options_, stage_.access());
        std::optional<SyncProbe> disk;
        if (testbed_ != nullptr) disk.emplace(testbed_->cluster().folder().path());
        if (testbed_ != nullptr && options_.fault != Fault::none) {
            Striker striker(options_, *testbed_, stage_, watch_, http_);
            for (std::uint32_t turn = 0; turn < options_.kills; ++turn) {
                stage_.pass_until(time_of_fault(turn));
                // It is filled in as it goes, so that a run which is given up still knows of it.
                striker.strike(turn, results_.episodes.emplace_back());
                tell_of(results_.episodes.back());
            }
        }
        for (std::uint32_t turn = 0; turn < drills_.count(); ++turn) run_drill(turn);
        stage_.finish(results_);
        if (work) results_.work = work->finish();
        if (probe) results_.operator_waits = probe->finish();
        if (disk) results_.slowest_sync = disk->slowest();
        drills_.audit();
        results_.failovers = watch_.failovers();
    }

    // Returns the time, which is when the run was given up.
    Instant keep_what_was_seen() {
        const Instant now = steady_now();
        results_.to = std::min(stage_.signals().stop.load(), now);
        results_.storms = stage_.storms();
        results_.failovers = watch_.failovers();
        const std::lock_guard lock(stage_.signals().mutex);
        if (results_.audit_time == Duration{}) results_.timeline = stage_.signals().timeline;
        return now;
    }

    void tell_where(std::optional<Instant> given_up_at) {
        write_waits(results_, layout_, names_of_endpoints(), given_up_at,
                    where_ ? where_->folder() : options_.where_files);
        if (where_) where_->print_table();
    }

    // An endpoint that the status does not know by that address stands for itself.
    [[nodiscard]] std::vector<std::string> names_of_endpoints() const {
        std::vector<std::string> names = http_.cluster().endpoints;
        for (const json::value& box : first_status_.at("boxes").as_array()) {
            const std::string place =
                fmt::format("//{}:{}", box.at("address").as_string().c_str(), box.at("port").to_number<int>());
            std::ranges::replace_if(
                names, [&](const std::string& name) { return name.ends_with(place); },
                box.at("name").as_string().c_str());
        }
        return names;
    }

    [[nodiscard]] bool reaches_every_box() const {
        const auto is_kept = [](const json::value& box) { return box.at("state") != "removed"; };
        return std::cmp_equal(std::ranges::count_if(first_status_.at("boxes").as_array(), is_kept),
                              http_.cluster().endpoints.size());
    }

    void note_zones() {
        std::set<std::string> zones;
        for (const json::value& box : first_status_.at("boxes").as_array()) {
            const json::string* const zone = box.at("zone").if_string();
            if (zone == nullptr) continue;
            results_.zones.emplace(box.at("name").as_string(), *zone);
            zones.emplace(*zone);
        }
        if (options_.zones == 0 || options_.zones == zones.size()) return;
        throw std::runtime_error(fmt::format("--zones is {}, but the cluster has {}", options_.zones, zones.size()));
    }

    // A journal is trimmed by saving a snapshot of each shard that has entries in its oldest part.
    bool are_journals_trimmed() {
        const json::value latest = fetch_status(http_);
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

    // Each fault has an equal part of the run, and comes a third of the way into it, or else in its first storm.
    [[nodiscard]] Instant time_of_fault(std::uint32_t turn) const {
        const Instant steady_since = turn == 0 ? results_.from : results_.episodes.back().settled;
        if (options_.storms >= options_.kills)
            return std::max(stage_.storms()[turn * options_.storms / options_.kills].began + 300ms,
                            steady_since + 500ms);
        return std::max(results_.from + options_.length * (3 * turn + 1) / (3 * options_.kills), steady_since + 1s);
    }

    // Each comes in the middle of its part of the run. It has a thread of its own, so that the stage goes on.
    void run_drill(std::uint32_t turn) {
        stage_.pass_until(results_.from + options_.length * (2 * turn + 1) / (2 * drills_.count()));
        std::future<Drill> drill = std::async(std::launch::async, [&] { return drills_.run(turn); });
        stage_.pass_until([&] { return drill.wait_for(0s) == std::future_status::ready; }, 20ms, Duration::max());
        results_.drills.push_back(drill.get());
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

    const Options& options_;
    Testbed* testbed_;
    rest::Client http_;
    json::value first_status_;
    MapWatch watch_;
    Drills drills_;
    Stage stage_;
    Results results_;
    Layout layout_;
    std::optional<WhereWatch> where_;
};

}  // namespace

Results conduct(const Options& options, const ClusterFile& cluster, Testbed* testbed) {
    return Conductor(options, cluster, testbed).run();
}

}  // namespace tandem::bench
