// What one run of the benchmark does.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <variant>

#include "base/ids.hpp"

namespace tandem::bench {

enum class Load : std::uint8_t { grid, relay, pairs, hot, fan_out, idle, interfaces, consumer, national };
enum class StormKind : std::uint8_t { inputs, timers, broadcast };
enum class Fault : std::uint8_t { none, kill, kill_two, pause, rejoin, cut, one_way, loss, disk, blackout, node, zone };

inline bool is_in_network(Fault fault) {
    return fault == Fault::cut || fault == Fault::one_way || fault == Fault::loss;
}

constexpr std::uint32_t most_threads = 256;

struct Options {
    // The cluster.
    std::filesystem::path cluster;  // Of one that is already running. Otherwise the benchmark starts its own.
    std::filesystem::path dir;
    std::filesystem::path program;  // The `tandem` that runs the boxes.
    std::uint16_t boxes = 5;
    std::uint16_t nodes = 2;
    LaneId lanes = 0;
    std::uint32_t shards = 0;
    std::uint16_t spares = 2;
    std::uint64_t journal_bytes = 0;
    std::uint64_t memory_bytes = 0;
    bool pin = true;
    std::uint16_t zones = 0;  // The boxes are dealt out to them in turn.
    Duration zone_round_trip{};
    double link_mb = 0;  // What each box can send in a second. Zero is no limit.
    Duration packet_cost{};
    std::uint16_t box_cores = 0;  // Zero if they share the machine's.
    std::uint16_t short_boxes = 0;
    Duration stall_gap{};  // On average, for each box. Zero is no stalls.

    // The load.
    Load load = Load::grid;
    std::uint32_t processes = 3000;
    double rate = 20'000;  // Messages a second. Zero means a closed loop, or none at all when idle.
    std::uint32_t window = 131'072;
    double skew = 0.99;
    std::uint32_t state_bytes = 16U << 10U;
    std::uint32_t large = 0;
    std::uint32_t large_bytes = 0;
    std::uint32_t consoles = 0;
    bool near_consoles = true;
    double commands = 0;
    bool has_operator = false;
    std::uint32_t devices = 1000;
    bool grouped = false;
    std::uint64_t seed = 0;
    std::string district;  // Keeps this run's processes apart from others in the same cluster.

    // The generator.
    std::uint32_t part = 0;  // Of so many runs, which share out the substations of one population.
    std::uint32_t parts = 1;
    std::uint32_t threads = 0;
    std::uint32_t clients = 0;  // Connections that carry inputs; zero is one for each box.
    Duration tick{2000};

    // The schedule.
    std::optional<std::int64_t> start_at;  // In seconds since 1970.
    Duration warm_up{2'000'000};
    Duration length{10'000'000};
    Fault fault = Fault::none;
    std::uint32_t kills = 1;
    Duration fault_length{15'000'000};
    std::uint32_t broadcasts = 0;
    std::uint32_t scans = 0;
    std::uint32_t queries = 0;
    std::uint32_t queries_at_once = 1;
    std::uint32_t backups = 0;
    std::uint32_t deploys = 0;
    std::uint32_t splits = 0;
    std::uint32_t storms = 0;
    std::optional<StormKind> storm_kind;  // Otherwise each kind in turn.
    std::string storm_priority;  // Unless it is empty, the storms' inputs have a token and clients of their own.
    bool after_trim = false;
    Duration patience{30'000'000};
    Duration max_wait{5'000'000};

    // The report.
    bool json = false;
    bool quiet = false;
    bool demo = false;
    std::filesystem::path timeline;
    bool where = false;
    std::filesystem::path where_files;

    [[nodiscard]] bool tells_where() const { return where || !where_files.empty(); }
};

// The options, with every default worked out, or the exit status once help or an error has been printed.
std::variant<Options, int> parse_options(int argc, char** argv);

std::string_view name_of(Load load);
std::string_view name_of(Fault fault);
// Whether each box runs in a network namespace of its own.
bool has_private_network(const Options& options);
std::string_view name_of(StormKind kind);
// What a packet costs its link, in bytes.
std::int64_t packet_overhead(const Options& options);
bool is_closed_loop(const Options& options);
// The roots of the load's trees, which the generators share out. In the national load they are feeders.
std::uint32_t substations_of(const Options& options);
double messages_per_input(const Options& options);
// The part of the national load's meters that must report every second to make up the rate.
double lively_share(const Options& options);
std::filesystem::path module_of(Load load);

}  // namespace tandem::bench
