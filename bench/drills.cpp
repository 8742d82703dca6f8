#include "bench/drills.hpp"

#include <boost/json.hpp>
#include <sstream>
#include <thread>

#include "bench/figure_format.hpp"
#include "bench/stage.hpp"
#include "bench/wrong_answer.hpp"
#include "examples/grid/layout.hpp"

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
}

}  // namespace

Drill Drills::run(std::uint32_t turn) {
    Drill drill{turn < options_.broadcasts ? Drill::Kind::broadcast : Drill::Kind::scan, steady_now()};
    drill.kind == Drill::Kind::broadcast ? broadcast() : void(scan("total"));
    drill.ended = steady_now();
    return drill;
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
}

}  // namespace tandem::bench
