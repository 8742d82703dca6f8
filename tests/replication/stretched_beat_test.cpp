// What changes for a lane of a large cluster once a lack of cores has stretched its beat (host/pace.hpp).
#include <gmock/gmock.h>

#include "replication/stepped_shard.hpp"

namespace tandem {
namespace {

constexpr Duration unstretched_beat{9000};
constexpr Duration stretched_beat{72'000};

// In milliseconds, from when the primary falls silent. It keeps no beat, so it has promised a packet every 15 ms.
int time_until_taken_over(Duration beat_of_backups) {
    stepped::Shard shard;
    for (const BoxId box : {1, 2, 3}) shard.boxes[box].lane->keep_beat(beat_of_backups);
    shard.submit(0, "reading");
    shard.run(200);
    shard.cut_off = {0};
    int waited = 0;
    for (; !shard.leads(1) && !shard.leads(2) && !shard.leads(3) && waited < 1000; waited += 5) shard.run(5);
    return waited;
}

TEST(StretchedBeat, APrimaryMayBeTwoBeatsLate) {
    EXPECT_LT(time_until_taken_over(unstretched_beat), 100);
    EXPECT_THAT(time_until_taken_over(stretched_beat), testing::AllOf(testing::Gt(144), testing::Lt(250)));
}

TEST(StretchedBeat, SparesGetEachEntryWithTheOtherMembers) {
    stepped::Shard shard({0, 1, 2, 3, 4});
    shard.boxes[0].lane->keep_beat(stretched_beat);
    shard.run(50);
    shard.submit(0, "reading");
    shard.run(30);
    for (const stepped::Box& box : shard.boxes) EXPECT_THAT(box.disk.entries, testing::HasSubstr("reading"));
}

TEST(StretchedBeat, EachNeighbourIsSentAPacketInOneStepOnly) {
    stepped::Box box(0);
    Map map;
    map.boxes.assign(100, {.state = BoxState::up});
    open_epoch(map.shards.emplace_back(), {Member{0}, Member{5}, Member{55}}, {});
    box.map = std::make_shared<const Map>(map);
    box.turn(Instant{std::chrono::hours(1)});
    const auto steps_for = [&](BoxId to) {
        return std::pair(box.lane->sends_in(Hop::along_row, {to, 0}), box.lane->sends_in(Hop::along_column, {to, 0}));
    };
    EXPECT_EQ(steps_for(9), std::pair(true, false));
    EXPECT_EQ(steps_for(90), std::pair(false, true));
    EXPECT_EQ(steps_for(5), std::pair(true, false)) << "a partner that is also in the row";
    EXPECT_EQ(steps_for(55), std::pair(false, false)) << "any other partner";
    EXPECT_EQ(steps_for(77), std::pair(true, true)) << "no other step would ever send to a stranger";
}

}  // namespace
}  // namespace tandem
