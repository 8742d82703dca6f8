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
