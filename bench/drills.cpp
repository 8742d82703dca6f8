#include "bench/drills.hpp"

#include <boost/json.hpp>
#include <sstream>
#include <thread>

#include "base/os/file.hpp"
#include "bench/figure_format.hpp"
#include "bench/stage.hpp"
#include "bench/tools.hpp"
#include "bench/wrong_answer.hpp"
#include "examples/grid/layout.hpp"
#include "io/config/founding.hpp"

namespace tandem::bench {
namespace {

using namespace std::chrono_literals;

// A substation beside those that the load drives. It has no history, so its state is quick to read.
constexpr std::string_view announcer = "substation/announcer";

void add_kind(std::string_view name, Drill::Kind kind, const std::vector<Drill>& drills, const Timeline& timeline,
              boost::json::object& figures) {
    Histogram lengths;
    Slot during;
    for (const Drill& drill : drills) {
        if (drill.kind != kind) continue;
        lengths.add(drill.ended - drill.began);
        during.merge(timeline.between(drill.felt_from(), drill.ended));
    }
    if (lengths.count() == 0) return;
    figures[fmt::format("{}_ms", name)] = quantile(lengths, 0.5);
    figures[fmt::format("longest_{}_ms", name)] = milliseconds(lengths.longest());
    figures[fmt::format("{}_p99_ms", name)] = quantile(during.waits, 0.99);
    figures[fmt::format("{}_longest_wait_ms", name)] = milliseconds(during.longest_wait().value_or(Duration{}));
}

}  // namespace

Drills::Drills(const Options& options, const ClusterFile& cluster, std::filesystem::path folder)
    : options_(options), folder_(std::move(folder)), http_(cluster, options.patience), queries_(options, cluster) {
    plan_.insert(plan_.end(), options.broadcasts, Drill::Kind::broadcast);
    plan_.insert(plan_.end(), options.scans, Drill::Kind::scan);
    plan_.insert(plan_.end(), options.queries, Drill::Kind::query);
    plan_.insert(plan_.end(), options.backups, Drill::Kind::backup);
    plan_.insert(plan_.end(), options.deploys, Drill::Kind::deploy);
    plan_.insert(plan_.end(), options.splits, Drill::Kind::split);
}

Drill Drills::run(std::uint32_t turn) {
    Drill drill{plan_.at(turn), steady_now()};
    switch (drill.kind) {
        case Drill::Kind::broadcast:
            broadcast();
            break;
        case Drill::Kind::scan:
            scan("total");
            break;
        case Drill::Kind::query:
            queries_.run(turn);
            break;
        case Drill::Kind::backup:
            back_up(turn);
            break;
        case Drill::Kind::deploy:
            deploy(turn);
            break;
        case Drill::Kind::split:
            split();
            break;
    }
    drill.ended = steady_now();
    return drill;
}

void Drills::run_tandem(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), {options_.program, "--cluster", ClusterFolder(folder_).cluster_file()});
    run_tool(arguments);
}

// Into an empty folder, so that each writes the whole state. Deleting it during the run would stall the journals.
void Drills::back_up(std::uint32_t turn) const {
    run_tandem({"backup", "--to", folder_ / fmt::format("backup-{}", turn)});
}

// A module is known by its file's hash, so a line at the end of the file makes the same code a new one.
void Drills::deploy(std::uint32_t turn) const {
    const std::filesystem::path module = folder_ / "next.so";
    os::replace_file(module, fmt::format("{}\nversion {}\n", os::read_file(module_of(options_.load)), turn));
    run_tandem({"deploy", module});
}

// The cluster halves its widest shard.
void Drills::split() {
    const auto shards = http_.get("/v1/status").at("shards").at("total").to_number<std::uint32_t>();
    run_tandem({"split", "--to", std::to_string(shards + 1)});
}

void Drills::broadcast() {
    const std::string path = rest::process_path(announcer);
    const Instant limit = steady_now() + options_.patience;
    http_.ask({"POST", path + "/inputs/Announce", "{}", {{"Idempotency-Key", std::to_string(++broadcasts_)}}});
    const std::uint32_t all = broadcasts_ * (substations_of(options_) + 1);
    while (http_.get(path).at("state").at("books").at("notices_confirmed").to_number<std::uint32_t>() < all) {
        if (steady_now() > limit || is_interrupted()) throw WrongAnswer("a broadcast has not reached every substation");
        std::this_thread::sleep_for(2ms);
    }
}

std::string Drills::scan(std::string_view fields) {
    constexpr std::uint32_t tree = grid::meters_per_substation + grid::feeders_per_substation + 1;
    const std::uint32_t processes = substations_of(options_) * tree + (broadcasts_ == 0 ? 0 : 1);
    rest::Response response = http_.call({.target = fmt::format("/v1/states?fields={}", fields)}, options_.patience);
    const std::string end = fmt::format("{{\"end\":true,\"count\":{}}}\n", processes);
    if (!response.body.ends_with(end)) {
        const std::size_t shown = std::min<std::size_t>(response.body.size(), 200);
        throw WrongAnswer("a scan of {} processes ended with: {}", processes,
                          response.body.substr(response.body.size() - shown));
    }
    response.body.resize(response.body.size() - end.size());
    return std::move(response.body);
}

void Drills::audit() {
    queries_.audit();
    if (broadcasts_ == 0) return;
    std::istringstream lines(scan("books"));
    for (std::string line; std::getline(lines, line);) {
        if (rest::parse_json(line).at("state").at("books").at("notices").to_number<std::uint32_t>() != broadcasts_)
            throw WrongAnswer("a process has not had each of {} broadcasts once: {}", broadcasts_, line);
    }
}

void add_drills(const std::vector<Drill>& drills, const Timeline& timeline, boost::json::object& figures) {
    add_kind("broadcast", Drill::Kind::broadcast, drills, timeline, figures);
    add_kind("scan", Drill::Kind::scan, drills, timeline, figures);
    add_kind("query", Drill::Kind::query, drills, timeline, figures);
    add_kind("backup", Drill::Kind::backup, drills, timeline, figures);
    add_kind("deploy", Drill::Kind::deploy, drills, timeline, figures);
    add_kind("split", Drill::Kind::split, drills, timeline, figures);
}

}  // namespace tandem::bench
