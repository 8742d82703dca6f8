#include "bench/options.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <random>

#include "base/hash.hpp"
#include "base/os/local_path.hpp"
#include "bench/national/messages.hpp"
#include "bench/popularity.hpp"
#include "bench/relay/messages.hpp"
#include "examples/grid/layout.hpp"
#include "tools/launch/installation.hpp"

namespace tandem::bench {
namespace {

using namespace std::chrono_literals;

const std::vector<std::string>& load_names() {
    static const std::vector<std::string> names{"grid", "relay",      "pairs",    "hot",     "fan-out",
                                                "idle", "interfaces", "consumer", "national"};
    return names;
}

const std::vector<std::string>& storm_names() {
    static const std::vector<std::string> names{"inputs", "timers", "broadcast"};
    return names;
}

const std::vector<std::string>& fault_names() {
    static const std::vector<std::string> names{"none",    "kill", "kill-two", "pause",    "rejoin", "cut",
                                                "one-way", "loss", "disk",     "blackout", "node",   "zone"};
    return names;
}

template <class Enum>
CLI::Option* add_choice(CLI::App& app, const char* flag, Enum& choice, const std::vector<std::string>& names,
                        const char* help) {
    const auto choose = [&](const std::string& name) {
        choice = static_cast<Enum>(std::ranges::find(names, name) - names.begin());
    };
    return app.add_option_function<std::string>(flag, choose, help)->check(CLI::IsMember(names));
}

CLI::Option* add_time(CLI::App& app, const char* flag, Duration& time, Duration unit, const char* help) {
    const auto set = [&time, unit](double count) { time = std::chrono::duration_cast<Duration>(count * unit); };
    return app.add_option_function<double>(flag, set, help)
        ->check(CLI::Range(0.0, 1e6))
        ->default_str(fmt::format("{}", 1.0 * time / unit));
}

void add_cluster_flags(CLI::App& app, Options& options) {
    app.option_defaults()->group("Cluster");
    auto* const outside = app.add_option("--cluster", options.cluster,
                                         "Use the running cluster of this cluster.json; a fault then comes from you")
                              ->check(CLI::ExistingFile);
    for (auto* const flag : {
             app.add_option("--dir", options.dir, "Where to make the cluster's folder; its logs are then kept")
                 ->check(os::check_is_local_path),
             app.add_option("--program", options.program,
                            "Run the boxes with this `tandem`, such as an earlier release's")
                 ->check(CLI::ExistingFile),
             app.add_option("--boxes", options.boxes, "Boxes")->check(CLI::Range(3, 1000)),
             app.add_option("--nodes", options.nodes, "Nodes on each box")->check(CLI::Range(1, 1000)),
             app.add_option("--lanes", options.lanes, "Host threads on each box; 0 as in `tandem up`"),
             app.add_option("--shards", options.shards, "Shards; 0 as in `tandem up`"),
             app.add_option("--spares", options.spares, "Members of a shard beyond three")->check(CLI::Range(0, 3)),
             app.add_option("--memory", options.memory_bytes, "What each box may spend on processes, as in `tandem up`")
                 ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description("")),
             app.add_option("--journal-bytes", options.journal_bytes, "Trim a journal above this; 0 as in `tandem up`"),
             app.add_flag("--pin,!--no-pin", options.pin,
                          "Keep each box to its share of the cores, as `tandem up` does"),
             add_time(app, "--zone-round-trip-ms", options.zone_round_trip, 1ms,
                      "Delay the packets between zones by half of this each way; needs root"),
             app.add_option("--link-mb", options.link_mb, "What each box can send, in MB a second; needs root")
                 ->check(CLI::Range(0.1, 1e5)),
             add_time(app, "--packet-us", options.packet_cost, 1us, "Each packet also takes that link for so long")
                 ->needs("--link-mb"),
             app.add_option("--box-cores", options.box_cores, "Give each box so many cores, which no other uses")
                 ->check(CLI::Range(1, 1000)),
             app.add_option("--short-boxes", options.short_boxes,
                            "At any time so many boxes lose an eighth to a half of those cores; needs root")
                 ->needs("--box-cores"),
             add_time(app, "--stall-every", options.stall_gap, 1s,
                      "Each box stands still for 30 to 300 ms, once in so many seconds on average"),
         }) {
        flag->excludes(outside);
    }
    app.add_option("--zones", options.zones, "Deal the boxes out to so many zones. With --cluster, it must have them")
        ->check(CLI::Range(0, 100));
}

void add_load_flags(CLI::App& app, Options& options) {
    app.option_defaults()->group("Load");
    app.add_flag("--full")->description(
        "Default to 25 boxes of 40 nodes, 300,000 processes and 2,000,000 messages a second; "
        "or to 41 million processes for the national load");
    add_choice(app, "--load", options.load, load_names(), "The grid by default");
    app.add_option("--processes", options.processes, "Processes")->check(CLI::Range(1, 100'000'000));
    app.add_option("--rate", options.rate,
                   "Messages a second. 0, the relay's default, is a closed loop. The national load's follows its size")
        ->check(CLI::Range(0.0, 1e9));
    app.add_option("--window", options.window, "Inputs in flight in a closed loop")->check(CLI::PositiveNumber);
    app.add_option("--skew", options.skew, "Zipf exponent of the choice of meter")->check(CLI::Range(0.0, 4.0));
    const auto state_size = CLI::Range(0, 64 << 20);
    app.add_option("--state-bytes", options.state_bytes,
                   "State of each process; by default 130 for a national meter, and otherwise 0 outside the grid")
        ->check(state_size);
    app.add_option("--large", options.large, "Processes with large state: one in 10,000")->default_str("");
    app.add_option("--large-bytes", options.large_bytes, "Their state: 256 times the others', at most 4 MiB")
        ->check(state_size)
        ->default_str("");
    app.add_option("--consoles", options.consoles, "Event streams: four to a substation, at most 12,000")
        ->default_str("");
    app.add_flag("--near-consoles,!--no-near-consoles", options.near_consoles,
                 "Each console reads from its substation's primary box; otherwise from any");
    app.add_option("--commands", options.commands, "Commands a second: one for 200 messages, at most 1,000")
        ->check(CLI::Range(0.0, 1e6))
        ->default_str("");
    app.add_flag("--operator", options.has_operator,
                 "Time an operator's questions, which have a connection of their own");
    app.add_option("--devices", options.devices, "Meters whose output a device reads");
    app.add_flag("--grouped", options.grouped, "Keep each substation's tree in one shard");
    auto* const seed = app.add_option("--seed", options.seed, "New in each run by default")->default_str("");
    auto* const parts =
        app.add_option("--parts", options.parts, "Runs that share one population; sizes and rates are of the whole")
            ->check(CLI::Range(1, 100'000))
            ->needs(seed, "--cluster");
    parts->needs(app.add_option("--part", options.part, "Which of them this is, from 0")->needs(parts));
    app.add_option("--threads", options.threads, "Generator threads; 0 chooses by the load")
        ->check(CLI::Range(0U, most_threads));
    app.add_option("--clients", options.clients, "Connections for inputs; 0 is one for each box");
    add_time(app, "--tick-ms", options.tick, 1ms, "How often a busy generator sends and reads");
}

void add_run_flags(CLI::App& app, Options& options) {
    app.option_defaults()->group("Run");
    add_time(app, "--seconds", options.length, 1s, "How long to measure; longer if the faults need it")
        ->check(CLI::PositiveNumber);
    app.add_option("--start-at", options.start_at, "Start the load at this Unix time, so that parts run together");
    add_time(app, "--warm-up", options.warm_up, 1s, "Seconds of load before measuring");
    add_choice(app, "--fault", options.fault, fault_names(), "cut, one-way, loss and disk need root");
    app.add_option("--kills", options.kills, "So many kills, each with a rejoin, spread over --seconds")
        ->check(CLI::Range(1, 1000));
    add_time(app, "--fault-seconds", options.fault_length, 1s,
             "How long a pause, cut, loss or stuck disk lasts; 1 by default for a blackout");
    app.add_option("--broadcasts", options.broadcasts,
                   "Time so many broadcasts to the whole grid, spread over --seconds")
        ->check(CLI::Range(0, 1000));
    app.add_option("--scans", options.scans, "The same for scans of one field of every process")
        ->check(CLI::Range(0, 1000));
    app.add_option("--queries", options.queries, "The same for queries of every meter, whose answers are checked")
        ->check(CLI::Range(0, 1000));
    app.add_option("--queries-at-once", options.queries_at_once, "How many are asked together each time")
        ->check(CLI::Range(1, 100));
    app.add_option("--backups", options.backups, "The same for whole backups")->check(CLI::Range(0, 1000));
    app.add_option("--deploys", options.deploys, "The same for deploys")->check(CLI::Range(0, 1000));
    app.add_option("--splits", options.splits, "The same for splits of one shard")->check(CLI::Range(0, 1000));
    auto* const storms = app.add_option("--storms", options.storms,
                                        "The same for storms, in which a tenth of the national load's meters wake")
                             ->check(CLI::Range(0, 1000));
    const auto choose_kind = [&options](const std::string& name) {
        options.storm_kind = static_cast<StormKind>(std::ranges::find(storm_names(), name) - storm_names().begin());
    };
    app.add_option_function<std::string>("--storms-by", choose_kind, "What wakes them; by default each in turn")
        ->check(CLI::IsMember(storm_names()))
        ->needs(storms);
    app.add_option("--storm-priority", options.storm_priority, "Send their inputs under a token of this priority")
        ->check(CLI::IsMember({"low", "normal", "high"}))
        ->needs(storms);
    app.add_flag("--after-trim,!--no-after-trim", options.after_trim,
                 "Warm up until every journal has been trimmed; the default with several kills");
    add_time(app, "--patience", options.patience, 1s, "Give up after so many seconds without progress");
    add_time(app, "--max-wait", options.max_wait, 1s, "Exit with 1 if a client waits longer than so many seconds");
    app.add_flag("--json", options.json, "Print the figures as one JSON object");
    app.add_option("--timeline", options.timeline, "Write the waits of each 100 ms to this CSV file")
        ->check(os::check_is_local_path);
    app.add_flag("--where", options.where, "Also print a table of where the time went; needs python3")
        ->excludes("--cluster");
    app.add_option("--where-files", options.where_files, "Keep the files behind that table in this new folder")
        ->check(os::check_is_local_path);
    app.add_flag("--quiet", options.quiet, "Print no progress");
    app.add_flag("--demo", options.demo, "A short run with a kill, told in plain words");
}

void choose_size(const CLI::App& app, Options& options) {
    const auto by_default = [&](const char* flag, auto& value, auto chosen) {
        if (app.count(flag) == 0) value = static_cast<std::remove_reference_t<decltype(value)>>(chosen);
    };
    if (app.count("--full") != 0) {
        by_default("--boxes", options.boxes, 25);
        by_default("--nodes", options.nodes, 40);
        by_default("--processes", options.processes, 300'000);
        by_default("--rate", options.rate, 2e6);
    }
    if (options.load != Load::grid) by_default("--state-bytes", options.state_bytes, 0);
    if (options.load == Load::relay) {
        by_default("--processes", options.processes, 300'000);
        by_default("--rate", options.rate, 0);
    }
    if (options.load == Load::fan_out) {
        by_default("--processes", options.processes, 20'000);
        by_default("--rate", options.rate, 400'000);
    }
    if (options.load == Load::consumer) {
        by_default("--processes", options.processes, 300'000);
        by_default("--rate", options.rate, 1e6);
    }
    if (options.load == Load::national) {
        constexpr double readings_per_meter = 0.08 + 1.0 / national::seconds_between_readings;
        const std::uint32_t feeders = app.count("--full") != 0 ? 40'000 : 100;
        by_default("--processes", options.processes, feeders * national::processes_per_feeder);
        options.processes = substations_of(options) * national::processes_per_feeder;
        by_default("--state-bytes", options.state_bytes, 130);
        by_default(
            "--rate", options.rate,
            readings_per_meter * messages_per_input(options) * substations_of(options) * national::meters_per_feeder);
    }
    if (options.load == Load::idle) options.rate = 0;
    by_default("--large", options.large, options.processes / 10'000);
    by_default("--large-bytes", options.large_bytes, 256 * std::min(options.state_bytes, 16U << 10U));
    by_default("--consoles", options.consoles, std::min(4 * substations_of(options), 12'000U));
    by_default("--commands", options.commands, std::clamp(options.rate / 200, 1.0, 1000.0));
    if (options.demo || options.kills > 1) by_default("--fault", options.fault, Fault::kill);
    if (options.fault == Fault::zone) by_default("--zones", options.zones, 3);
    if (options.kills > 1) by_default("--after-trim", options.after_trim, true);
    if (options.fault == Fault::blackout) {
        by_default("--fault-seconds", options.fault_length, 1s);
        by_default("--patience", options.patience, 300s);
    }
    if (options.demo) by_default("--seconds", options.length, 12s);
    options.program = options.program.empty() ? main_program() : std::filesystem::absolute(options.program);
    std::random_device entropy;
    by_default("--seed", options.seed, entropy());
    // Parts find each other by their seed.
    const std::uint64_t district = app.count("--parts") != 0 ? hash64(std::to_string(options.seed)) : entropy();
    if (!options.cluster.empty()) options.district = fmt::format("{:05x}-", district % 0x100000);
}

void choose_threads(Options& options) {
    // In the other loads, the thread that has the busiest meter gets twice its share.
    const double inputs_for_one_thread = options.load == Load::national ? 250'000 : 100'000;
    constexpr std::uint32_t tls_consoles_for_one_thread = 1000;  // A dead box's all shake hands at once.
    constexpr std::uint32_t threads_for_closed_loop = 6;
    const double for_inputs =
        std::ceil(options.rate / options.parts / messages_per_input(options) / inputs_for_one_thread);
    const std::uint32_t for_processes = std::min(1 + options.processes / options.parts / 100'000, 4U);
    if (options.threads == 0 && is_closed_loop(options)) options.threads = threads_for_closed_loop;
    const std::uint32_t for_consoles =
        has_private_network(options) ? options.consoles / tls_consoles_for_one_thread : 0;
    if (options.threads == 0)
        options.threads = std::max({static_cast<std::uint32_t>(for_inputs), for_processes, for_consoles});
    const Range substations = share_of(substations_of(options), options.part, options.parts);
    options.threads = options.load == Load::fan_out ? 1 : std::min(options.threads, substations.count);
}

void check(const Options& options) {
    const auto require = [](bool holds, const char* flag, const char* rule) {
        if (!holds) throw CLI::ValidationError(flag, rule);
    };
    const bool is_national = options.load == Load::national;
    const bool is_tree = options.load == Load::grid || options.load == Load::relay;
    require(options.rate > 0 || options.load != Load::grid, "--rate", "the grid is an open loop and needs a rate");
    require(!options.grouped || is_tree || is_national, "--grouped",
            "only the grid, the relay and the national load are trees");
    require(options.kills == 1 || options.fault == Fault::kill || options.fault == Fault::zone, "--kills",
            "goes with --fault kill or zone");
    require(options.fault != Fault::zone || options.zones >= 3, "--zones", "it takes three zones to outlive one");
    require(options.zone_round_trip == Duration{} || options.zones >= 2, "--zone-round-trip-ms",
            "needs --zones 2 or more");
    require(!options.has_operator || options.load == Load::grid, "--operator", "is for the grid");
    require(!options.demo || options.load == Load::grid, "--demo", "shows the grid");
    const bool is_trial = options.load == Load::interfaces || options.load == Load::consumer;
    require(options.fault == Fault::none || !is_trial, "--fault", "interfaces and consumers are timed without");
    require(options.rate > 0 || options.load != Load::consumer, "--rate", "records are emitted at a given rate");
    require(
        options.broadcasts + options.scans + options.queries + options.backups + options.deploys + options.splits ==
                0 ||
            ((options.load == Load::grid || is_national) && options.fault == Fault::none && options.cluster.empty()),
        "--broadcasts, --scans, --queries, --backups, --deploys and --splits",
        "are for the grid or the national load, on the benchmark's own cluster and without a fault");
    require(options.broadcasts + options.scans == 0 || !is_national, "--broadcasts and --scans", "are for the grid");
    require(options.storms == 0 || (is_national && substations_of(options) >= national::regions), "--storms",
            "are for --load national, with at least 10,260 processes");
    require(options.storms * 2s <= options.length, "--storms", "each needs two of the run's --seconds");
    require(options.storms == 0 || options.parts == 1 || options.start_at, "--storms",
            "parts need --start-at to meet them together");
    require(!is_national || (lively_share(options) >= 0 && lively_share(options) <= 0.5), "--rate",
            "the national load takes from 0.004 to 0.6 messages a second for each meter");
    require(options.part < options.parts, "--part", "counts from 0, and must be below --parts");
    require(options.parts <= substations_of(options), "--parts", "each part needs a substation of its own");
    require(options.parts == 1 || (options.load != Load::fan_out && !is_trial), "--parts",
            "this load cannot be shared out");
    require(!options.tells_where() || !is_trial, "--where", "interfaces and consumers have no such table");
    if (!options.cluster.empty()) return;
    require(options.where_files.empty() || options.where, "--where-files", "goes with --where or --cluster");
    require(options.where_files.empty() || !std::filesystem::exists(options.where_files), "--where-files",
            "must not exist yet, or the table would mix two runs");
    require(options.short_boxes <= options.boxes, "--short-boxes", "is more than --boxes");
    require(packet_overhead(options) <= std::numeric_limits<std::uint16_t>::max(), "--packet-us",
            "a packet can cost at most the time of 65,535 bytes");
    require(options.stall_gap == Duration{} || options.fault != Fault::blackout, "--stall-every",
            "does not go with a blackout");
    const bool needs_spare = options.fault != Fault::none && options.fault != Fault::blackout;
    require(!needs_spare || options.boxes >= 4, "--boxes", "it takes four boxes to outlive one");
    require(options.fault != Fault::kill_two || options.boxes >= 5, "--boxes", "it takes five boxes to outlive two");
    require(options.zones <= options.boxes, "--zones", "each zone needs a box");
    require(options.fault != Fault::zone || options.boxes >= 5, "--boxes", "it takes five boxes to outlive a zone");
}

}  // namespace

std::string_view name_of(Load load) {
    return load_names()[static_cast<std::size_t>(load)];
}

std::string_view name_of(Fault fault) {
    return fault_names()[static_cast<std::size_t>(fault)];
}

bool has_private_network(const Options& options) {
    return is_in_network(options.fault) || options.zone_round_trip != Duration{} || options.link_mb != 0;
}

std::int64_t packet_overhead(const Options& options) {
    return std::llround(options.link_mb * static_cast<double>(options.packet_cost.count()));
}

std::string_view name_of(StormKind kind) {
    return storm_names()[static_cast<std::size_t>(kind)];
}

bool is_closed_loop(const Options& options) {
    return options.rate == 0 && options.load != Load::idle;
}

std::uint32_t substations_of(const Options& options) {
    constexpr std::uint32_t tree = grid::meters_per_substation + grid::feeders_per_substation + 1;
    if (options.load == Load::grid) return std::max(options.processes / tree, 1U);
    if (options.load == Load::national) return std::max(options.processes / national::processes_per_feeder, 1U);
    return options.load == Load::hot ? 1 : (options.processes - 1) / relay::meters_per_substation + 1;
}

// The relay counts its input as a message, because the systems that it is compared with do.
double messages_per_input(const Options& options) {
    if (options.load == Load::fan_out) return 2.0 * options.processes;
    if (options.load == Load::national) return 1 + 1.0 / national::reports_per_summary;
    return options.load == Load::relay ? 3 : 4;
}

double lively_share(const Options& options) {
    const double readings = options.rate / messages_per_input(options);
    return readings / substations_of(options) / national::meters_per_feeder - 1.0 / national::seconds_between_readings;
}

std::filesystem::path module_of(Load load) {
    if (load == Load::grid) return grid_module();
    return grid_module().replace_filename(load == Load::national ? "national.so" : "relay.so");
}

std::variant<Options, int> parse_options(int argc, char** argv) {
    Options options;
    CLI::App app("Drive a cluster with the grid, check every answer and print the figures.", "tandem bench");
    app.option_defaults()->always_capture_default();
    add_cluster_flags(app, options);
    add_load_flags(app, options);
    add_run_flags(app, options);
    try {
        app.parse(argc, argv);
        choose_size(app, options);
        choose_threads(options);
        check(options);
    } catch (const CLI::ParseError& error) {
        return app.exit(error);
    }
    return options;
}

}  // namespace tandem::bench
