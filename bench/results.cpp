#include "bench/results.hpp"

#include <fmt/format.h>
#include <fmt/os.h>

#include <boost/json.hpp>
#include <cmath>

namespace tandem::bench {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

// An input that was due just before a fault can be caught by it too.
constexpr Duration reach_back = 500ms;
constexpr double bytes_per_mib = 1 << 20;

json::value milliseconds(std::optional<Duration> time) {
    return time ? json::value(rounded(in_milliseconds(*time))) : json::value();
}

json::value quantile(const Histogram& histogram, double fraction) {
    return histogram.count() == 0 ? json::value() : milliseconds(histogram.quantile(fraction));
}

bool explains(const Episode& episode, const Failover& failover) {
    return std::ranges::find(episode.boxes, failover.box) != episode.boxes.end() && failover.seen >= episode.began &&
           failover.seen <= episode.ended;
}

// On a cluster that is not the benchmark's own, the first boxes to fall are taken to be the announced fault. When it
// struck is unknown, so its repair counts from the failover.
std::vector<Episode> episodes_of(const Options& options, const Results& results) {
    if (options.cluster.empty() || options.fault == Fault::none) return results.episodes;
    const std::size_t expected = options.fault == Fault::kill_two ? 2 : options.kills;
    std::vector<Episode> episodes;
    for (const Failover& failover : results.failovers) {
        if (episodes.size() < expected) episodes.push_back({{failover.box}, "outside", failover.seen, failover.seen});
    }
    return episodes;
}

struct Aftermath {
    std::optional<Duration> detection;
    std::optional<Duration> repair;
    Histogram bystanders;
};

Aftermath aftermath_of(const Episode& episode, const Results& results) {
    Aftermath aftermath;
    for (const Failover& failover : results.failovers) {
        if (!explains(episode, failover)) continue;
        aftermath.detection = aftermath.detection.value_or(failover.seen - episode.began);
        if (failover.repaired) aftermath.repair = *failover.repaired - episode.began;
    }
    const Instant repaired = aftermath.repair ? episode.began + *aftermath.repair : episode.ended;
    aftermath.bystanders = results.measured.timeline.between(episode.began, repaired).bystanders;
    return aftermath;
}

void add_faults(const Options& options, const Results& results, json::object& figures) {
    const Timeline& timeline = results.measured.timeline;
    const std::vector<Episode> episodes = episodes_of(options, results);
    json::array faults;
    std::optional<Duration> longest_repair;
    Histogram bystanders;
    for (std::size_t place = 0; place < episodes.size(); ++place) {
        const Episode& episode = episodes[place];
        const Instant next = place + 1 < episodes.size() ? episodes[place + 1].began - reach_back : results.to;
        const Slot during = timeline.between(episode.began - reach_back, episode.rejoin_began.value_or(next));
        const Aftermath aftermath = aftermath_of(episode, results);
        longest_repair = std::max(longest_repair, aftermath.repair);
        bystanders.merge(aftermath.bystanders);
        faults.push_back(
            json::object{{"boxes", json::value_from(episode.boxes)},
                         {"role", episode.role},
                         {"at_s", rounded(in_seconds(episode.began - results.from))},
                         {"longest_wait_ms", quantile(during.waits, 1)},
                         {"failover_ms", milliseconds(aftermath.detection)},
                         {"repair_ms", milliseconds(aftermath.repair)},
                         {"longest_ack_ms", milliseconds(during.longest_acknowledgement)},
                         {"bystander_p99_ms", quantile(aftermath.bystanders, 0.99)},
                         {"rejoin_longest_wait_ms",
                          quantile(timeline.between(episode.rejoin_began.value_or(next), next).waits, 1)}});
    }
    const Slot steady = timeline.between(results.from, episodes.empty() ? results.to : episodes[0].began - reach_back);
    figures["p50_ms"] = quantile(steady.waits, 0.5);
    figures["p99_ms"] = quantile(steady.waits, 0.99);
    figures["repair_ms"] = milliseconds(longest_repair.value_or(Duration{}));
    figures["bystander_p99_ms"] = quantile(bystanders, 0.99);
    figures["needless_failovers"] = std::ranges::count_if(results.failovers, [&](const Failover& failover) {
        return std::ranges::none_of(episodes, [&](const Episode& episode) { return explains(episode, failover); });
    });
    figures["faults"] = std::move(faults);
}

void add_usage(const Options& options, const Results& results, double messages_per_second, json::object& figures) {
    const Processors cores = cores_between(results.usage.front(), results.usage.back());
    figures["generator_cores"] = rounded(cores.generator);
    figures["machine_cores"] = rounded(cores.machine);
    figures["cores"] = nullptr;
    if (!options.cluster.empty()) return;
    figures["cores"] = rounded(cores.cluster());
    figures["host_cores"] = rounded(cores.hosts);
    figures["node_cores"] = rounded(cores.nodes);
    figures["etcd_cores"] = rounded(cores.etcd);
    figures["messages_per_core_second"] = std::llround(messages_per_second / std::max(cores.cluster(), 0.01));
    const auto course = [&](std::uint64_t Usage::*bytes) {
        const auto mib = [&](const Usage& usage) {
            return std::llround(static_cast<double>(usage.*bytes) / bytes_per_mib);
        };
        return json::object{{"first", mib(results.usage.front())},
                            {"peak", mib(std::ranges::max(results.usage, {}, bytes))},
                            {"last", mib(results.usage.back())}};
    };
    figures["memory_mib"] = course(&Usage::memory_bytes);
    figures["memory_bytes_per_copy"] = results.usage.back().memory_bytes / (3 * std::uint64_t{options.processes});
    figures["disk_mib"] = course(&Usage::disk_bytes);
}

std::string show(const json::value& value) {
    if (value.is_null()) return "-";
    if (value.is_double()) return fmt::format("{}", value.get_double());
    if (value.is_string()) return std::string(value.get_string());
    std::vector<std::string> parts;
    if (const json::array* const items = value.if_array()) {
        for (const json::value& item : *items) parts.push_back(show(item));
    } else if (const json::object* const fields = value.if_object()) {
        for (const auto& field : *fields) parts.push_back(std::string(field.key()) + " " + show(field.value()));
    } else {
        return json::serialize(value);
    }
    return fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace

double rounded(double value) {
    return std::round(value * 100) / 100;
}

json::object figures_of(const Options& options, const Results& results) {
    // A backlog at the stop was offered but not carried, so the time that it takes beyond a normal wait counts too.
    constexpr Duration normal_wait = 250ms;
    const Duration overrun = std::max(results.measured.drained - results.to - normal_wait, Duration{});
    const Slot all = results.measured.timeline.between(results.from, results.to);
    const double rate = static_cast<double>(all.messages) / in_seconds(results.to - results.from + overrun);
    json::object figures{{"ok", true},
                         {"hardware", describe_hardware()},
                         {"load", name_of(options.load)},
                         {"fault", name_of(options.fault)},
                         {"seed", options.seed},
                         {"processes", options.processes},
                         {"consoles", options.load == Load::grid ? options.consoles : 0},
                         {"seconds", rounded(in_seconds(results.to - results.from))},
                         {"journals_trimmed", results.journals_trimmed},
                         {"inputs", all.inputs},
                         {"records", all.waits.count()},
                         {"messages_per_second", std::llround(rate)},
                         {"longest_wait_ms", quantile(all.waits, 1)},
                         {"longest_ack_ms", milliseconds(all.longest_acknowledgement)}};
    if (options.cluster.empty()) figures.insert({{"boxes", options.boxes}, {"nodes", options.nodes}});
    add_faults(options, results, figures);
    figures["client_moves"] = results.measured.client_moves;
    figures["console_moves"] = results.measured.console_moves;
    add_usage(options, results, rate, figures);
    return figures;
}

void print_figures(const json::object& figures) {
    constexpr const char* line = "{:<26}{}\n";
    for (const auto& figure : figures) {
        const std::string_view name = figure.key();
        if (!figure.value().is_array()) {
            fmt::print(line, name, show(figure.value()));
            continue;
        }
        for (const json::value& item : figure.value().get_array()) fmt::print(line, name, show(item));
    }
}

void write_timeline(const Results& results, const std::filesystem::path& file) {
    auto out = fmt::output_file(file.string());
    out.print(
        "seconds,inputs,records,p50_ms,p99_ms,longest_ms,bystander_p99_ms,longest_ack_ms,cores,memory_mib,"
        "disk_mib,event\n");
    auto usage = results.usage.begin() + 1;
    for (Instant from = results.from; from < results.to; from += Timeline::slot_length) {
        const Instant to = from + Timeline::slot_length;
        const auto is_now = [&](std::optional<Instant> moment) { return moment >= from && moment < to; };
        std::vector<std::string_view> events;
        for (const Episode& episode : results.episodes) {
            if (is_now(episode.began)) events.emplace_back("fault");
            if (is_now(episode.rejoin_began)) events.emplace_back("rejoin");
        }
        for (const Failover& failover : results.failovers) {
            if (is_now(failover.seen)) events.emplace_back("failover");
            if (is_now(failover.repaired)) events.emplace_back("repaired");
        }
        while (usage->at < to && usage + 1 != results.usage.end()) ++usage;
        const Slot slot = results.measured.timeline.between(from, to);
        out.print("{:.1f},{},{},{:.2f},{:.2f},{:.2f},{:.2f},{:.2f},{:.2f},{},{},{}\n", in_seconds(from - results.from),
                  slot.inputs, slot.waits.count(), in_milliseconds(slot.waits.quantile(0.5)),
                  in_milliseconds(slot.waits.quantile(0.99)), in_milliseconds(slot.waits.longest()),
                  in_milliseconds(slot.bystanders.quantile(0.99)), in_milliseconds(slot.longest_acknowledgement),
                  cores_between(*(usage - 1), *usage).cluster(), usage->memory_bytes >> 20U, usage->disk_bytes >> 20U,
                  fmt::join(events, " "));
    }
}

}  // namespace tandem::bench
