#include "bench/where_watch.hpp"

#include <fmt/os.h>
#include <unistd.h>

#include <boost/json.hpp>
#include <csignal>

#include "bench/figure_format.hpp"

namespace tandem::bench {
namespace {

namespace json = boost::json;

os::Command where_command(std::vector<std::string> words) {
    // With -B, Python writes nothing into the installation.
    words.insert(words.begin(), {"-B", installation_prefix() / "lib/tandem/where/where.py"});
    // In a group of its own, Ctrl-C leaves it to sample until the benchmark has given up.
    return {.program = "python3", .arguments = std::move(words), .own_process_group = true};
}

std::string describe_boxes(Testbed& testbed) {
    const LocalCluster& cluster = testbed.cluster();
    json::array boxes;
    for (const BoxId box : cluster.boxes()) {
        boxes.push_back({{"name", cluster.name(box)},
                         {"pid", cluster.pid(box)},
                         {"endpoint", cluster.cluster_file().endpoints.at(box)},
                         {"log", cluster.log(box).string()},
                         {"cpus", json::value_from(cluster.config(box).cpus)},
                         {"thieves", json::value_from(testbed.thieves_of(box))}});
    }
    return json::serialize(boxes);
}

json::object slowest_json(const Slowest& slowest, const Layout& layout, const std::vector<std::string>& boxes) {
    json::array shards;
    for (const Point point : slowest.way) shards.push_back(layout.shard_at(point));
    return {{"ms", std::llround(in_milliseconds(slowest.wait))},
            {"box", boxes.at(slowest.endpoint)},
            {"shards", std::move(shards)}};
}

}  // namespace

void write_waits(const Results& results, const Layout& layout, const std::vector<std::string>& boxes,
                 std::optional<Instant> given_up_at, const std::filesystem::path& folder) {
    const auto offset = std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch()) -
                        steady_now().time_since_epoch();
    const auto unix_time = [&](Instant moment) { return in_seconds(moment.time_since_epoch() + offset); };
    json::array slots;
    for (Instant from = results.from; from < results.to; from += Timeline::slot_length) {
        const Slot slot = results.timeline.between(from, from + Timeline::slot_length);
        json::array waits;
        for (const auto& [top, count] : slot.waits.bins()) waits.push_back({rounded(in_milliseconds(top)), count});
        slots.push_back({{"at", unix_time(from)},
                         {"inputs", slot.inputs},
                         {"acknowledged", slot.acknowledged},
                         {"sent_late_ms", std::llround(in_milliseconds(slot.latest_send))},
                         {"waits", std::move(waits)},
                         {"acknowledgement", slowest_json(slot.slowest_acknowledgement, layout, boxes)},
                         {"record", slowest_json(slot.slowest_record, layout, boxes)}});
    }
    json::array storms;
    for (const Storm& storm : results.storms) storms.push_back(unix_time(storm.began));
    json::array faults;
    for (const Episode& episode : results.episodes) {
        if (episode.began == Instant{}) continue;  // The run was given up before it.
        faults.push_back({{"at", unix_time(episode.began)}, {"boxes", json::value_from(episode.boxes)}});
    }
    json::array failovers;
    for (const Failover& failover : results.failovers)
        failovers.push_back({{"at", unix_time(failover.seen)}, {"box", failover.box}});
    const json::object all{{"from", unix_time(results.from)},
                           {"to", unix_time(results.to)},
                           {"given_up_at", given_up_at ? json::value(unix_time(*given_up_at)) : json::value()},
                           {"storms", std::move(storms)},
                           {"faults", std::move(faults)},
                           {"failovers", std::move(failovers)},
                           {"slots", std::move(slots)}};
    std::filesystem::create_directories(folder);
    fmt::output_file((folder / "waits.json").string()).print("{}", json::serialize(all));
}

WhereWatch::WhereWatch(const Options& options, Testbed& testbed)
    : options_(options),
      folder_(options.where_files.empty() ? testbed.cluster().folder().path() / "where" : options.where_files),
      sampler_(where_command({"watch", testbed.cluster().folder().cluster_file(), describe_boxes(testbed),
                              std::to_string(in_seconds(options.zone_round_trip)), folder_})) {}

void WhereWatch::print_table() {
    sampler_.signal(SIGTERM);
    int status = sampler_.wait();
    os::Command table = where_command({"table", folder_});
    if (options_.json) table.descriptors = {{.in_parent = STDERR_FILENO, .in_child = STDOUT_FILENO}};
    if (status == 0) status = os::Child(table).wait();
    if (status != 0) fmt::print(stderr, "tandem bench: --where failed with {}\n", os::describe_exit(status));
}

}  // namespace tandem::bench
