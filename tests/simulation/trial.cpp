#include "simulation/trial.hpp"

#include "simulation/dials.hpp"
#include "simulation/historian.hpp"
#include "simulation/nemesis.hpp"

namespace tandem::sim {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t tight_window = 750;

void vary_shape(Options& options, Random& random) {
    options.boxes = random.one_of<BoxId>({3, 4, 5, 5, 5, 5, 5, 5, 5, 6, 6, 7, 12});
    options.zones = random.one_of<BoxId>({0, 0, 0, 2, 3, 4});
    options.lanes = random.one_of<LaneId>({1, 1, 1, 2});
    options.nodes_per_lane = random.one_of<NodeId>({1, 2});
    options.shards = random.one_of({1, 2, 3, 4, 6, 10});
    options.wake_delay = random.one_of<Duration>({50us, 500us, 3ms});
    options.network_delay = random.one_of<Duration>({200us, 1ms, 8ms});
    options.sync_delay = random.one_of<Duration>({1ms, 8ms, 30ms});
    options.swap_delay = random.one_of<Duration>({4ms, 15ms, 50ms});
    options.entries_per_snapshot = random.one_of({3, 20, 200});
    if (random.chance(0.2)) options.congested_beyond = options.network_delay / 2;
    if (options.seed % 4 == 0) options.handler_clock = hasty_clock;
    if (options.seed % 16 == 9) options.handler_time = &fickle_handler_time();
}

// Small bounds bring the paths of a heavy load within reach of a light one.
void vary_tuning(Options& options, Random& random) {
    const auto sometimes = [&]<class T>(T& setting, std::type_identity_t<T> other) {
        if (random.chance(0.25)) setting = other;
    };
    Tuning& lane = options.lane_tuning;
    sometimes(lane.entry_bytes, 1);

    sometimes(lane.chunk_bytes, 2048);
    sometimes(lane.copies_at_once, 1);
    sometimes(lane.settle, 100ms);
    sometimes(lane.claim_stagger, 1ms);
    sometimes(lane.least_patience, 5ms);
    sometimes(lane.kept_bytes, random.one_of<std::size_t>({0, 2000}));

    if (lane.chunk_bytes == 2048) lane.load_bytes = 2048;
    if (lane.chunk_bytes == 2048) lane.unreplayed_bytes = 1;
    if (lane.chunk_bytes == 2048) lane.repair_bytes_per_ms = 400;
    if (lane.chunk_bytes == 2048) lane.snapshot_room = 16U << 10U;

    sometimes(lane.probe_after, 10ms);
    sometimes(lane.channel_probe_after, 20ms);
    sometimes(lane.confirmed_interval, 25ms);
    sometimes(options.snapshots.piece_bytes, 1024);
    if (random.chance(0.5)) options.snapshots.most_increments_percent = 1000;
    // Inputs must be slowed before messages are stopped, or they would crowd the messages out.
    if (random.chance(0.3)) {
        lane.window_bytes = tight_window;
        lane.tail_that_slows = 2 * tight_window;
        lane.tail_that_stops = 4 * tight_window;
        lane.window_letters = 8;
    }
    if (random.chance(0.3)) std::tie(lane.lag_that_slows, lane.lag_that_stops) = std::pair(50ms, 300ms);
    // By the seed itself, so that this draws no number from the other choices.
    if (options.seed % 4 == 0) std::tie(lane.first_inputs, lane.least_inputs) = std::pair(1U, 1U);
    if (options.seed % 3 == 0) options.cold_boxes = static_cast<std::uint8_t>(hash64({}, options.seed));
    ClusterTuning& cluster = options.cluster_tuning;
    sometimes(cluster.silence, 120ms);
    sometimes(cluster.stand_in, 10ms);
    sometimes(cluster.move_gap, 20ms);
    sometimes(cluster.moves_per_box, 1);
    sometimes(cluster.scatter_width, 6);
    sometimes(cluster.grace, 200ms);
    sometimes(cluster.slow_repair, 50ms);
    sometimes(options.spares, 0);
}

// Tight windows have no room for their load.
bool should_have_dials(const Options& options) {
    return options.seed >= first_seed_with_dials && options.seed % 17 >= 9 &&
           options.lane_tuning.window_bytes != tight_window;
}

// Box 0 then folds nothing, the odd boxes are short of memory, and the others fold all that they can.
void prepare_for_dials(Options& options) {
    options.module = module_with_dials();
    options.modules_to_deploy[Workload::next_module] = next_module_with_dials();
    options.cold_boxes = 1;
}

Load load_for(Shape shape, Random& random) {
    if (shape != Shape::small) return {.cells = 500, .clients = 20, .gap = 4ms};
    return {.cells = random.one_of<std::uint32_t>({2, 5, 8}),
            .gap = random.one_of<Duration>({30ms, 80ms, 150ms, 400ms}),
            .steps = random.one_of<std::uint32_t>({1, 2, 4}),
            .ballast = random.one_of<std::size_t>({0, 0, 1000})};
}

}  // namespace

Instant hasty_clock() {
    thread_local Instant time;
    return time += 1ms;
}

Options options_for(Shape shape, std::uint64_t seed) {
    Options options{
        .seed = seed, .module = cell_module(), .modules_to_deploy = {{Workload::next_module, next_cell_module()}}};
    if (shape == Shape::thousand_nodes)
        std::tie(options.boxes, options.nodes_per_lane, options.shards) = std::tuple(25, 40, 4000);
    if (shape == Shape::four_hundred)
        std::tie(options.boxes, options.nodes_per_lane, options.shards) = std::tuple(400, 1, 1600);
    return options;
}

Outcome run_trial(std::uint64_t seed, Shape shape, Trace trace, void (*adjust)(Options&)) {
    Random random(~seed);
    Options options = options_for(shape, seed);
    options.trace = trace;
    if (shape == Shape::small) {
        vary_shape(options, random);
        vary_tuning(options, random);
    }
    const bool is_contest = shape == Shape::small && seed % 3 == 0;
    if (is_contest) std::tie(options.boxes, options.shards) = std::pair(random.one_of<BoxId>({4, 5, 7}), 1);
    if (seed % 7 < 3) options.protocol = seed % 7 < 2 ? oldest_protocol : protocol_of_0_7;
    if (options.spares == 1 && options.protocol != oldest_protocol && seed % 8 >= 2) options.spares = 2;
    if (options.spares == 2 && options.boxes > five_members && seed % 13 < 7) options.spares = 3;
    Load load = load_for(shape, random);
    // A contest has one shard, and adds inputs of its own, which tight windows must still be able to carry.
    if (is_contest && options.lane_tuning.window_bytes == tight_window) load.gap = std::max<Duration>(load.gap, 150ms);
    load.is_heavy = options.lane_tuning.window_bytes == tight_window && (load.gap < 100ms || is_contest);
    // Relays lengthen each round trip, and tight windows would then carry less than a heavy load offers.
    if (shape == Shape::small && seed % 5 < 2 && !load.is_heavy) options.lane_tuning.most_direct_boxes = 0;
    // So do zones that lie apart.
    const bool one_zone_is_far = seed % 11 >= 3;
    if (seed % 11 < 6 && !load.is_heavy)
        options.zone_distances = {2500us, 2500us, one_zone_is_far ? 10ms : 2500us, 1ms};
    if (seed % 4 == 2) options.lane_tuning.wait_for_node = {};  // Slower nodes then miss their drafts.
    const bool has_dials = shape == Shape::small && should_have_dials(options);
    if (has_dials) prepare_for_dials(options);
    if (adjust != nullptr) adjust(options);
    Cluster cluster(options);
    World& world = cluster.world();
    world.trace("seed {}: {} boxes of {} lanes, {} shards", seed, options.boxes, options.lanes, options.shards);
    world.trace("up to {} s for a packet, {} s for a sync; windows of {} bytes; inputs slow at {} bytes",
                seconds(options.network_delay), seconds(options.sync_delay), options.lane_tuning.window_bytes,
                options.lane_tuning.tail_that_slows);
    Workload workload(cluster, load);
    Nemesis nemesis(cluster, workload);
    const bool strikes_at_birth = random.chance(0.1);
    // Its polls add to the load, which tight windows have no room for.
    std::optional<Historian> historian;
    if (shape == Shape::small && seed % 7 < 2 && !strikes_at_birth && options.lane_tuning.window_bytes != tight_window)
        historian.emplace(cluster, workload).start();
    std::optional<Dials> dials;
    if (has_dials) dials.emplace(cluster);
    workload.start();
    if (strikes_at_birth) {
        nemesis.strike_at_birth();
    } else {
        nemesis.await_repair();
    }
    for (int rounds = is_contest ? 4 : random.one_of({1, 2, 3}); rounds > 0 && world.problems().empty(); --rounds)
        is_contest ? nemesis.play_contest() : nemesis.play_round();
    nemesis.await_repair();
    if (shape == Shape::small && seed % 10 == 1 && !is_contest && options.lane_tuning.window_bytes != tight_window) {
        nemesis.check_bystanders();  // Now, since this round would excuse what came before.
        nemesis.split_behind_a_cut();
    }
    if (dials) dials->finish();
    const Duration longest_wait = workload.finish();
    if (historian) historian->finish();
    nemesis.await_rest();
    nemesis.check_bystanders();
    return {world.problems(), longest_wait, world.now().time_since_epoch(), world.fingerprint()};
}

}  // namespace tandem::sim
