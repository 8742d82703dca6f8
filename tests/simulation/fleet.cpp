#include "simulation/fleet.hpp"

#include <cmath>

#include "simulation/trial.hpp"
#include "simulation/workload.hpp"

namespace tandem::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration time_to_adapt = 2s;
constexpr Duration quiet_run = 6s;
constexpr Duration after_death = 1s;

// A few machines have most of the delays, and over half have none.
double delays_per_second(Random& random) {
    const std::size_t twentieth = random.below(20);
    if (twentieth == 0) return 3.3;
    if (twentieth == 1) return 1.3;
    return twentieth < 9 ? 0.19 : 0;
}

// Above 0, and at most 1.
double draw_share(Random& random) {
    return static_cast<double>((random.bits() >> 11U) + 1) * 0x1p-53;
}

// Pareto, from 50 ms.
Duration draw_length(Random& random) {
    return std::min<Duration>(1300ms, std::chrono::round<Duration>(50ms * std::pow(draw_share(random), -1 / 2.8)));
}

void delay_now_and_then(Cluster& cluster, BoxId box, double per_second) {
    World& world = cluster.world();
    const Duration length = draw_length(world.random());
    const std::size_t percentile = world.random().below(100);
    if (percentile < 2) {
        cluster.pause(box, length);
    } else if (percentile < 9) {
        cluster.set_disk_stuck(box, true);
        world.after(length, [&cluster, box] { cluster.set_disk_stuck(box, false); });
    } else {
        cluster.network().hold_until(box, world.now() + length);
    }
    const auto gap = std::chrono::round<Duration>(1s * -std::log(draw_share(world.random())) / per_second);
    world.after(std::max(gap, length), [=, &cluster] { delay_now_and_then(cluster, box, per_second); });
}

void begin_delays(Cluster& cluster) {
    World& world = cluster.world();
    for (BoxId box = 0; box < cluster.box_count(); ++box) {
        const double per_second = delays_per_second(world.random());
        if (per_second == 0) continue;
        const Duration first = world.random().between({}, std::chrono::round<Duration>(1s / per_second));
        world.after(first, [=, &cluster] { delay_now_and_then(cluster, box, per_second); });
    }
}

std::vector<std::uint64_t> packets_so_far(Cluster& cluster) {
    std::vector<std::uint64_t> packets;
    for (BoxId box = 0; box < cluster.box_count(); ++box) packets.push_back(cluster.network().packets(box));
    return packets;
}

void print_packets(Cluster& cluster, const std::vector<std::uint64_t>& before, Duration length) {
    std::vector<std::uint64_t> packets = packets_so_far(cluster);
    std::ranges::transform(packets, before, packets.begin(), std::minus{});
    const auto busiest = std::ranges::max_element(packets) - packets.begin();
    std::ranges::sort(packets);
    fmt::print("packets a second, in and out: {} on the median box, {} on the busiest, b{}\n",
               packets[packets.size() / 2] / (length / 1s), packets.back() / (length / 1s), busiest);
}

// One part of the run, and what the map counted in it.
struct Phase {
    const char* name = nullptr;
    Instant start;
    Instant end;
    std::uint32_t takeovers = 0;
    std::uint32_t failovers = 0;
};

Phase run_phase(Cluster& cluster, const char* name, Duration length) {
    const Map before = cluster.map();
    const Instant start = cluster.world().now();
    cluster.run_for(length);
    return {name, start, start + length, cluster.map().takeovers - before.takeovers,
            cluster.map().failovers - before.failovers};
}

}  // namespace

bool measure_under_fleet_delays(BoxId boxes, std::uint64_t seed) {
    Options options = options_for(Shape::four_hundred, seed);
    options.boxes = boxes;
    options.shards = 2 * boxes;
    Cluster cluster(options);
    Workload workload(cluster, {.cells = 2 * options.shards, .clients = 40, .gap = Duration(1s) / options.shards});
    cluster.run_until([&] { return cluster.at_rest(); });
    begin_delays(cluster);
    workload.start();
    cluster.run_for(time_to_adapt);

    const std::vector<std::uint64_t> packets_before = packets_so_far(cluster);
    const Phase quiet = run_phase(cluster, "no fault", quiet_run);
    print_packets(cluster, packets_before, quiet_run);
    cluster.run_for(300ms);  // Waits that began before the death are not to end after it.
    cluster.power_off(static_cast<BoxId>(cluster.world().random().below(boxes)));
    const Phase death = run_phase(cluster, "a death", after_death);
    workload.finish();
    for (const Phase& phase : {quiet, death}) {
        const std::vector<Duration> waits = workload.history().waits_begun(phase.start, phase.end);
        const auto at = [&](std::size_t thousandths) {
            return waits.at((waits.size() - 1) * thousandths / 1000) / 1ms;
        };
        fmt::print("{}, {} s: waits of {} ms at p99, {} at p99.9, {} at most; {} take-overs; {} boxes taken down\n",
                   phase.name, (phase.end - phase.start) / 1s, at(990), at(999), at(1000), phase.takeovers,
                   phase.failovers);
    }
    fmt::print("{} boxes replaced, {} bytes copied\n", cluster.map_store().replaced().size(), cluster.bytes_copied());
    for (const std::string& problem : cluster.problems()) fmt::print("seed {} failed: {}\n", seed, problem);
    return cluster.problems().empty();
}

}  // namespace tandem::sim
