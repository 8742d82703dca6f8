// Full disks hold inputs back, but only where a shard cannot do without them.
#include "simulation/cell.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

class FullDisks : public testing::Test {
protected:
    void set_full(BoxId box, bool is_full) {
        cluster.machine(box).disk.is_full = is_full;
        cluster.run_for(1s);
    }
    bool takes_an_input() {
        client.send(story.cell, encode_message(Start{"operator", ++inputs, {}, ""}));
        return cluster.run_until([&] { return client.unanswered() == 0; }, 3s);
    }

    Story story{with_spares(2, with_boxes(5))};
    Cluster& cluster = story.cluster;
    Client& client = cluster.add_client("operator");
    std::uint32_t inputs = 0;
};

TEST_F(FullDisks, TwoOfFiveDelayNobodyAndAThirdHoldsInputsBackUntilThereIsRoom) {
    story.expect_loss();  // It has no workload to finish.
    const BoxId first = story.member(4);
    set_full(first, true);
    set_full(story.member(0), true);
    EXPECT_TRUE(takes_an_input());
    EXPECT_THAT(cluster.alerts(), testing::Contains(testing::HasSubstr("the disk is nearly full")));

    set_full(story.member(3), true);
    EXPECT_FALSE(takes_an_input());
    bool is_read = false;
    client.call(cluster.shard_of(story.cell), request::Read{story.cell},
                [&](const answer::Any& answer) { is_read = std::holds_alternative<answer::State>(answer); });
    EXPECT_TRUE(cluster.run_until([&] { return is_read; }, 1s));

    set_full(first, false);
    EXPECT_TRUE(takes_an_input());
    cluster.power_off(first);
    cluster.run_for(1s);
    EXPECT_FALSE(takes_an_input());
}

TEST(FullDisk, BesideTwoDeathsGetsItsShardAJoinerWithRoomAtOnce) {
    for (const std::size_t full_outsider : {0, 1}) {
        Story story(with_spares(2, with_boxes(7)));
        story.expect_loss();  // It has no workload to finish.
        Cluster& cluster = story.cluster;
        std::vector<BoxId> outsiders;
        for (BoxId box = 0; box < 7; ++box) {
            if (cluster.plan_of(story.cell).find(box) == nullptr) outsiders.push_back(box);
        }
        for (const BoxId box : {story.member(1), outsiders.at(full_outsider)})
            cluster.machine(box).disk.is_full = cluster.machine(box).lacks_room = true;
        cluster.run_for(2s);
        for (const BoxId box : {story.member(2), story.member(3)}) cluster.power_off(box);
        cluster.run_for(500ms);
        Client& client = cluster.add_client("operator", story.member(0));
        client.send(story.cell, encode_message(Start{"operator", 1, {}, ""}));
        EXPECT_TRUE(cluster.run_until([&] { return client.unanswered() == 0; }, 3s));
        EXPECT_EQ(cluster.plan_of(story.cell).find(outsiders.at(full_outsider)), nullptr);
    }
}

TEST(FullDisk, OfASpareGetsRoomFromKills) {
    Options options = with_spares(2, with_boxes(5));
    options.shards = 1;
    Story story(options, {.cells = 20, .ballast = 100'000});
    Cluster& cluster = story.cluster;
    story.expect_loss();  // The workload does not know of the kills.
    Client& client = cluster.add_client("operator");
    const auto largest_snapshot = [&] {
        std::size_t largest = 0;
        for (BoxId box = 0; box < 5; ++box) {
            if (const Blob& snapshot = cluster.machine(box).disk.shards[0].snapshot)
                largest = std::max(largest, snapshot->size());
        }
        return largest;
    };
    for (std::size_t cell = 0; cell < 20; ++cell) story.workload.send(story.workload.client(0), cell_name(cell));
    cluster.run_for(5s);
    for (int entry = 0; entry < 200; ++entry) {
        client.call(0, request::Read{story.cell, false}, [](const answer::Any& /*answer*/) {});
        cluster.run_for(50ms);
    }
    ASSERT_GT(largest_snapshot(), 2'000'000);
    for (BoxId box = 0; box < 5; ++box) cluster.machine(box).disk.is_full = true;
    for (std::size_t cell = 0; cell < 15; ++cell)
        client.call(0, request::Kill{cell_name(cell), ProducerId{cell + 1}}, [](const answer::Any& /*answer*/) {});
    EXPECT_TRUE(cluster.run_until([&] { return largest_snapshot() < 1'200'000; }, 10s)) << largest_snapshot();
}

TEST_F(FullDisks, ThatComeAndGoUnderLoadLoseAndRepeatNothing) {
    story.promise_no_pause();
    story.workload.start();
    Random& random = cluster.world().random();
    for (int round = 0; round < 25; ++round) {
        const auto box = static_cast<BoxId>(random.below(5));
        set_full(box, random.chance(0.6));
    }
    for (BoxId box = 0; box < 5; ++box) set_full(box, false);
    story.finish();
}

}  // namespace
}  // namespace tandem::sim
