// A large cluster relays its messages through a grid. These stories use a small grid: 25 boxes, in rows of five.
#include "base/box_ids.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

constexpr BoxId side = 5;

// With few shards, most boxes are nothing but relays.
Options in_a_grid(std::uint32_t shards, std::uint64_t seed = 1) {
    Options options = with_boxes(side * side, seed);
    options.shards = shards;
    options.lane_tuning.most_direct_boxes = 0;
    // Nothing that is lost may be made up for by a probe.
    options.lane_tuning.channel_probe_after = 1500ms;
    return options;
}

bool holds_a_shard(const Map& map, BoxId box) {
    return std::ranges::any_of(map.shards, [&](const ShardPlan& plan) { return plan.names(box); });
}

// A box that holds nothing, and through which a client's requests pass on their way to the cell's primary.
struct Relay {
    BoxId gateway = 0;
    BoxId box = 0;
    BoxId primary = 0;
};

Relay find_relay(Story& story) {
    const BoxId primary = story.member(0);
    for (const BoxId gateway : box_ids(side * side)) {
        const auto corner = static_cast<BoxId>(gateway / side * side + primary % side);
        const Map& map = story.cluster.map();
        if (corner != gateway && !holds_a_shard(map, corner) && !holds_a_shard(map, gateway))
            return {gateway, corner, primary};
    }
    throw std::logic_error("every relay holds a shard");
}

Duration longest_wait_when(const std::function<void(Cluster&, Relay)>& inflict) {
    Story story(in_a_grid(2), busy);
    const Relay relay = find_relay(story);
    for (std::size_t client = 0; client < 3; ++client) {
        story.workload.client(client).reconnect(relay.gateway);
        story.workload.client(client).stay();
    }
    story.cluster.run_for(500ms);
    story.workload.history().excuse({}, story.cluster.world().now());
    story.workload.start();
    story.cluster.run_for(400ms);
    inflict(story.cluster, relay);
    story.cluster.run_for(3s);
    return story.finish();
}

TEST(Relays, BoundHowManyBoxesSendToOne) {
    const auto most_senders = [](std::size_t most_direct_boxes) {
        Options options = with_boxes(64);
        options.lane_tuning.most_direct_boxes = most_direct_boxes;
        Story story(options, {.cells = 400, .clients = 20, .gap = 1ms});
        story.cluster.network().forget_senders();
        story.workload.start();
        story.cluster.run_for(1s);
        std::size_t most = 0;
        for (const BoxId box : box_ids(options.boxes)) most = std::max(most, story.cluster.network().senders_to(box));
        return most;
    };
    const std::size_t row_and_column = 14;
    const std::size_t bound = row_and_column + ClusterTuning{}.scatter_width;
    EXPECT_LE(most_senders(Tuning{}.most_direct_boxes), bound);
    EXPECT_GT(most_senders(64), bound);
}

TEST(Relays, CostNextToNothingWhileTheyCarryNothing) {
    const auto packets_in_a_quiet_second = [](std::size_t most_direct_boxes) {
        Options options = in_a_grid(2);
        options.lane_tuning.most_direct_boxes = most_direct_boxes;
        Story story(options, busy);
        const BoxId relay = find_relay(story).box;
        story.cluster.run_for(1s);
        const std::uint64_t before = story.cluster.network().packets(relay);
        story.cluster.run_for(4s);
        return (story.cluster.network().packets(relay) - before) / 4;
    };
    const std::uint64_t row_and_column = 2 * (side - 1);
    EXPECT_LE(packets_in_a_quiet_second(0), packets_in_a_quiet_second(side * side) + 2 * row_and_column);
}

TEST(Relays, OneThatIsDeadOrLateIsHidden) {
    constexpr Duration hidden = 250ms;
    const Duration undisturbed = longest_wait_when([](Cluster& /*cluster*/, Relay /*relay*/) {});
    const Duration after_a_death =
        longest_wait_when([](Cluster& cluster, Relay relay) { cluster.power_off(relay.box); });
    EXPECT_GT(after_a_death, undisturbed);
    EXPECT_LT(after_a_death, hidden);
    EXPECT_LT(longest_wait_when([](Cluster& cluster, Relay relay) { cluster.crash(relay.box); }), hidden);
    EXPECT_LT(longest_wait_when([](Cluster& cluster, Relay relay) { cluster.pause(relay.box, 1s); }), hidden);
}

TEST(Relays, ACutBeforeOrAfterOneIsHidden) {
    constexpr Duration hidden = 500ms;
    EXPECT_LT(longest_wait_when([](Cluster& cluster, Relay relay) { cluster.network().cut(relay.gateway, relay.box); }),
              hidden);
    EXPECT_LT(longest_wait_when([](Cluster& cluster, Relay relay) { cluster.network().cut(relay.box, relay.primary); }),
              hidden);
}

TEST(Relays, ASilentDeathCostsLittleMoreThanWithout) {
    for (std::uint64_t seed = 0; seed < 10; ++seed) {
        SCOPED_TRACE(seed);
        Story story(in_a_grid(100, seed), busy);
        story.workload.start();
        story.cluster.run_for(400ms);
        story.cluster.power_off(story.member(0));
        story.cluster.run_for(600ms);
        EXPECT_LT(story.finish(), 250ms);
        EXPECT_EQ(story.cluster.map().failovers, 1);
    }
}

}  // namespace
}  // namespace tandem::sim
