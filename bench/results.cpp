#include "bench/results.hpp"

#include <fmt/format.h>
#include <fmt/os.h>

#include <boost/json.hpp>
#include <cmath>

#include "bench/figure_format.hpp"
#include "bench/national/messages.hpp"

namespace tandem::bench {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

bool falls_with(const Episode& episode, const Failover& failover, Fault fault, const Results& results) {
    const auto zone_of = [&](const std::string& box) {
        return results.zones.contains(box) ? results.zones.at(box) : box;
    };
    if (std::ranges::count(episode.boxes, failover.box) != 0) return false;
    return fault == Fault::blackout ||
           (fault == Fault::zone && zone_of(failover.box) == zone_of(episode.boxes.front()));
}

// On a cluster that is not the benchmark's own, the first boxes to fall while it measures are taken to be the announced
// fault. When it struck is unknown, so its repair counts from the failover, and it lasts until the next. The loss of a
// zone takes in each box of that zone once, and a blackout every box.
std::vector<Episode> episodes_of(const Options& options, const Results& results) {
    if (options.cluster.empty() || options.fault == Fault::none) return results.episodes;
    const std::size_t expected = options.fault == Fault::kill_two ? 2 : options.kills;
    std::vector<Episode> episodes;
    for (const Failover& failover : results.failovers) {
        if (failover.seen < results.from) continue;
        if (!episodes.empty() && falls_with(episodes.back(), failover, options.fault, results)) {
            episodes.back().boxes.push_back(failover.box);
            episodes.back().ended = failover.seen;
            continue;
        }
        if (episodes.size() == expected) continue;
        const Episode next{{failover.box}, "outside", failover.seen, failover.seen, results.to};
        if (!episodes.empty()) episodes.back().settled = next.felt_from();
        episodes.push_back(next);
    }
    return episodes;
}

struct Stretch {
    Instant from;
    Instant to;
};

std::vector<Stretch> steady_stretches(const Results& results, const std::vector<Episode>& episodes) {
    std::vector<Stretch> upsets;
    upsets.reserve(episodes.size() + results.drills.size() + results.storms.size());
    for (const Episode& episode : episodes) upsets.push_back({episode.felt_from(), episode.settled});
    for (const Drill& drill : results.drills) upsets.push_back({drill.felt_from(), drill.ended});
    for (const Storm& storm : results.storms) upsets.push_back({storm.felt_from(), storm.felt_until(results.timeline)});
    std::ranges::sort(upsets, {}, &Stretch::from);
    std::vector<Stretch> stretches{{results.from, results.to}};
    for (const Stretch& upset : upsets) {
        stretches.back().to = upset.from;
        stretches.push_back({std::max(upset.to, stretches.back().from), results.to});
    }
    std::erase_if(stretches, [](const Stretch& stretch) { return stretch.to <= stretch.from; });
    return stretches;
}

void add_steady_waits(const Results& results, const std::vector<Stretch>& stretches, json::object& figures) {
    Slot steady;
    Duration length{};
    for (const Stretch& stretch : stretches) {
        steady.merge(results.timeline.between(stretch.from, stretch.to));
        length += stretch.to - stretch.from;
    }
    figures["steady_seconds"] = rounded(in_seconds(length));
    figures["p50_ms"] = quantile(steady.waits, 0.5);
    figures["p99_ms"] = quantile(steady.waits, 0.99);
    figures["steady_longest_wait_ms"] = milliseconds(steady.longest_wait());
}

void add_faults(const Results& results, const std::vector<Episode>& episodes, json::object& figures) {
    json::array faults;
    Duration longest_repair{};
    Histogram bystanders;
    for (const Episode& episode : episodes) {
        const Aftermath aftermath = aftermath_of(episode, results.failovers, results.timeline);
        longest_repair = std::max(longest_repair, aftermath.repair.value_or(Duration{}));
        bystanders.merge(aftermath.bystanders);
        faults.push_back(figures_of(episode, aftermath, results.from));
    }
    figures["repair_ms"] = milliseconds(longest_repair);
    figures["bystander_p99_ms"] = quantile(bystanders, 0.99);
    figures["needless_failovers"] = std::ranges::count_if(results.failovers, [&](const Failover& failover) {
        return std::ranges::none_of(episodes, [&](const Episode& episode) { return episode.explains(failover); });
    });
    figures["faults"] = std::move(faults);
}

// A sample belongs to the stretch that holds its middle.
json::value cores_during(const std::vector<Stretch>& stretches, const std::vector<Usage>& usage) {
    CoreCount count;
    for (std::size_t place = 1; place < usage.size(); ++place) {
        const Instant middle = usage[place].at - (usage[place].at - usage[place - 1].at) / 2;
        const auto holds_it = [&](const Stretch& stretch) { return stretch.from <= middle && middle < stretch.to; };
        if (std::ranges::any_of(stretches, holds_it)) count.add(usage[place - 1], usage[place]);
    }
    return count.empty() ? json::value() : json::value(rounded(count.cores().cluster()));
}

json::object course_of(std::uint64_t Usage::*bytes, const std::vector<Usage>& usage) {
    return {{"first", mebibytes(usage.front().*bytes)},
            {"peak", mebibytes(std::ranges::max(usage, {}, bytes).*bytes)},
            {"last", mebibytes(usage.back().*bytes)}};
}

void add_usage(const Options& options, const Results& results, double messages_per_second, json::object& figures) {
    const Processors cores = cores_between(results.usage.front(), results.usage.back());
    figures["generator_cores"] = rounded(cores.generator);
    figures["generator_mib"] = course_of(&Usage::generator_bytes, results.usage);
    figures["machine_cores"] = rounded(cores.machine);
    figures["stolen_cores"] = rounded(cores.stolen);
    figures["slowest_sync_ms"] = milliseconds(results.slowest_sync);
    figures["cores"] = nullptr;
    if (!options.cluster.empty()) return;
    figures["cores"] = rounded(cores.cluster());
    figures["steady_cores"] = cores_during(steady_stretches(results, results.episodes), results.usage);
    figures["host_cores"] = rounded(cores.hosts);
    figures["gateway_cores"] = rounded(cores.gateways);
    figures["node_cores"] = rounded(cores.nodes);
    figures["etcd_cores"] = rounded(cores.etcd);
    figures["messages_per_core_second"] = std::llround(messages_per_second / std::max(cores.cluster(), 0.01));
    figures["memory_mib"] = course_of(&Usage::memory_bytes, results.usage);
    figures["largest_host_mib"] = course_of(&Usage::largest_host_bytes, results.usage);
    constexpr std::uint64_t copies = 3;  // Spares hold no process in memory.
    figures["memory_bytes_per_copy"] = results.usage.back().memory_bytes / (copies * options.processes);
    figures["disk_mib"] = course_of(&Usage::disk_bytes, results.usage);
}

// Events are inputs and messages. The ordinary timers are left out, since only the audit counts those.
void add_national(const Options& options, const Results& results, double events_per_second, json::object& figures) {
    const std::uint32_t meters = substations_of(options) * national::meters_per_feeder;
    figures.insert({{"meters", meters},
                    {"state_bytes", options.state_bytes},
                    {"lively_percent", rounded(100 * lively_share(options))},
                    {"fill_seconds", rounded(in_seconds(results.fill_time))},
                    {"audit_seconds", rounded(in_seconds(results.audit_time))},
                    {"timers_fired", results.measured.timers_fired},
                    {"latest_timer_ms", milliseconds(results.measured.latest_timer)},
                    {"events_per_second", std::llround(events_per_second)}});
    if (!options.cluster.empty()) return;
    const Usage& last = results.usage.back();
    const double cores = cores_between(results.usage.front(), last).cluster();
    const std::uint64_t empty = std::min(results.before_fill.memory_bytes, last.memory_bytes);
    figures.insert({{"events_per_core_second", std::llround(events_per_second / std::max(cores, 0.01))},
                    {"memory_bytes_per_meter", last.memory_bytes / meters},
                    {"added_bytes_per_meter", (last.memory_bytes - empty) / meters}});
}

// A backlog at the stop was offered but not carried, so the time that it takes beyond a normal wait counts too. Some of
// that time goes to what the warm-up left behind, so its messages count as well.
double messages_per_second(const Results& results, const Slot& all) {
    const Duration overrun = std::max(results.measured.drained - results.to - Timeline::normal_wait, Duration{});
    const auto inherited = static_cast<double>(results.timeline.backlog_at(results.from));
    const double scale = 1 + inherited / static_cast<double>(std::max<std::uint64_t>(all.inputs, 1));
    return scale * static_cast<double>(all.messages) / in_seconds(results.to - results.from + overrun);
}

}  // namespace

json::object figures_of(const Options& options, const Results& results) {
    const Slot all = results.timeline.between(results.from, results.to);
    const double rate = messages_per_second(results, all);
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
                         {"whole_run_p99_ms", quantile(all.waits, 0.99)},
                         {"whole_run_p999_ms", quantile(all.waits, 0.999)},
                         {"longest_wait_ms", milliseconds(all.longest_wait())},
                         {"longest_record_ms", quantile(all.waits, 1)},
                         {"longest_ack_ms", milliseconds(all.longest_acknowledgement)}};
    if (options.cluster.empty()) figures.insert({{"boxes", options.boxes}, {"nodes", options.nodes}});
    if (options.zones != 0) figures["zones"] = options.zones;
    if (options.zones != 0 && options.cluster.empty())
        figures["zone_round_trip_ms"] = milliseconds(options.zone_round_trip);
    if (options.parts > 1) figures.insert({{"part", options.part}, {"parts", options.parts}});
    if (options.load == Load::grid) {
        figures.insert({{"near_consoles", options.near_consoles}, {"timers_fired", results.measured.timers_fired}});
    }
    if (const std::optional<Histogram>& waits = results.operator_waits) {
        figures.insert({{"operator_p99_ms", milliseconds(waits->quantile(0.99))},
                        {"operator_longest_ms", milliseconds(waits->longest())}});
    }
    const std::vector<Episode> episodes = episodes_of(options, results);
    add_steady_waits(results, steady_stretches(results, episodes), figures);
    add_drills(results.drills, results.timeline, figures);
    add_storms(results.storms, results.timeline, results.from, figures);
    add_faults(results, episodes, figures);
    figures["client_moves"] = results.measured.client_moves;
    figures["console_moves"] = results.measured.console_moves;
    add_work(results.work, options.parts > 1 ? std::nullopt : std::optional(all.inputs + all.messages), figures);
    add_usage(options, results, rate, figures);
    if (options.load == Load::national) {
        const double inputs_per_message =
            static_cast<double>(all.inputs) / std::max(static_cast<double>(all.messages), 1.0);
        add_national(options, results, rate * (1 + inputs_per_message), figures);
    }
    const Duration longest = std::max(all.longest_wait().value_or(Duration{}), all.longest_storm_wait());
    if (longest > options.max_wait) {
        figures["ok"] = false;
        figures["error"] = fmt::format("a client waited {:.2f} s, and the limit is {} s", in_seconds(longest),
                                       in_seconds(options.max_wait));
    }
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
        const Slot slot = results.timeline.between(from, to);
        out.print("{:.1f},{},{},{:.2f},{:.2f},{:.2f},{:.2f},{:.2f},{:.2f},{},{},{}\n", in_seconds(from - results.from),
                  slot.inputs, slot.waits.count(), in_milliseconds(slot.waits.quantile(0.5)),
                  in_milliseconds(slot.waits.quantile(0.99)), in_milliseconds(slot.longest_wait().value_or(Duration{})),
                  in_milliseconds(slot.bystanders.quantile(0.99)), in_milliseconds(slot.longest_acknowledgement),
                  cores_between(*(usage - 1), *usage).cluster(), usage->memory_bytes >> 20U, usage->disk_bytes >> 20U,
                  fmt::join(events, " "));
    }
}

}  // namespace tandem::bench
