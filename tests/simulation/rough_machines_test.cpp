// Links with a cost for each packet, boxes that are short of cores, and boxes that stand still.
#include "simulation/story.hpp"
#include "tools/sim/roughness.hpp"

namespace tandem::sim {
namespace {

Options one_shard_on_three() {
    Options options = with_spares(0, with_boxes(3));
    options.shards = 1;
    return options;
}

// Until so many inputs of 10 kB, which are sent at once at the primary's box, are all answered.
Duration time_inputs(Story& story, int count) {
    Client& client = story.client_at(story.member(0));
    Start start{.ballast = std::string(10'000, ' ')};
    const Instant began = story.cluster.world().now();
    for (int input = 0; input < count; ++input) {
        for (char& letter : start.ballast) letter = static_cast<char>(story.cluster.world().random().below(128));
        client.send("cell/timed", encode_message(start));
    }
    EXPECT_TRUE(story.cluster.run_until([&] { return client.unanswered() == 0; }));
    return story.cluster.world().now() - began;
}

TEST(RoughMachines, PayForEachPacketOnTheWayToACommitAndBack) {
    Options options = one_shard_on_three();
    options.sync_delay = 100us;
    options.packet_cost = 4ms;
    Story story(options);
    EXPECT_GE(time_inputs(story, 1), 2 * options.packet_cost);
}

TEST(RoughMachines, RunTheirNodesNoFasterThanTheCoresThatAreLeft) {
    Options options = one_shard_on_three();
    options.node_costs = {.cores = 1, .per_kilobyte = 200us};
    for (const int stolen_percent : {0, 50}) {
        Story story(options);
        for (BoxId box = 0; box < options.boxes; ++box) story.cluster.machine(box).stolen_percent = stolen_percent;
        const Duration work = 200 * options.node_costs.per_kilobyte * 100 / (100 - stolen_percent);
        const Duration took = time_inputs(story, 20);
        EXPECT_GE(took, work);
        EXPECT_LT(took, 2 * work);
    }
}

TEST(RoughMachines, ShareABoxsCoresAmongItsNodes) {
    Machine machine;
    const NodeCosts costs{.cores = 2};
    EXPECT_EQ(machine.finish_work(Instant{}, 10ms, costs), Instant(10ms)) << "a node has one thread";
    EXPECT_EQ(machine.finish_work(Instant{}, 10ms, costs), Instant(10ms));
    EXPECT_EQ(machine.finish_work(Instant{}, 10ms, costs), Instant(15ms));
}

TEST(RoughMachines, KeepEveryAnswerRightThroughTheLossOfASite) {
    Options options = with_spares(2, with_boxes(9));
    options.zones = 3;
    options.zone_distances = {2500us, 2500us, 2500us};
    options.link_bytes_per_second = 5'000'000;
    options.packet_cost = 50us;
    options.node_costs = {.cores = 1, .per_kilobyte = 2ms, .per_snapshot_piece = 20ms};
    Story story(options, busy);
    for (BoxId box = 0; box < options.boxes; ++box) story.cluster.network().share_uplink(box);
    story.promise_no_pause();
    roughen(story.cluster, {.stall_gap = 2s, .short_boxes = 2, .spell = 2s}, 8s);
    story.workload.start();

    std::set<BoxId> stalled;
    std::set<BoxId> short_of_cores;
    for (int look = 0; look < 200; ++look) {
        story.cluster.run_for(25ms);
        for (BoxId box = 0; box < options.boxes; ++box) {
            if (story.cluster.host(box)->frozen()) stalled.insert(box);
            if (story.cluster.machine(box).stolen_percent != 0) short_of_cores.insert(box);
        }
    }
    EXPECT_EQ(stalled.size(), options.boxes);
    EXPECT_GE(short_of_cores.size(), 2);
    for (const BoxId box : {0, 3, 6}) story.cluster.power_off(box);
    story.cluster.run_for(3s);
    story.finish();
}

}  // namespace
}  // namespace tandem::sim
