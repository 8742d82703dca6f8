// Spares get their entries in batches, unless a commit needs one of them.
#include <gmock/gmock.h>

#include "replication/stepped_shard.hpp"

namespace tandem {
namespace {

struct Batches : testing::Test {
    void send(ByteView text) {
        wire::put_frame<from_gateway::Any>(shard.boxes[0].requests, from_gateway::Request{0, ++last_id, text});
    }
    [[nodiscard]] bool has_on_disk(BoxId box, ByteView text) const {
        return shard.boxes[box].disk.entries.find(text) != std::string::npos;
    }
    // In milliseconds, until a new input is acknowledged.
    int time_one(ByteView text) {
        shard.boxes[0].heard.clear();
        send(text);
        int waited = 0;
        for (; shard.boxes[0].heard.size() < 2 && waited < 1000; waited += 5) shard.run(5);
        return waited;
    }

    stepped::Shard shard{{0, 1, 2, 3, 4}};
    std::uint64_t last_id = 0;
};

TEST_F(Batches, OnTheBeatSparesAreSentOnlyWhatIsCommittedAndNeedNotWriteItAtOnce) {
    shard.boxes[0].lane->keep_beat(Duration{9000});
    for (stepped::Box& box : shard.boxes) box.lane->take_need_to_write();
    time_one("reading");
    shard.run(50);
    EXPECT_FALSE(has_on_disk(3, "reading") || has_on_disk(4, "reading"));
    EXPECT_TRUE(shard.boxes[1].lane->take_need_to_write());

    shard.boxes[0].lane->ship_batches();
    shard.run(15);
    EXPECT_TRUE(has_on_disk(3, "reading") && has_on_disk(4, "reading"));
    EXPECT_FALSE(shard.boxes[3].lane->take_need_to_write());
}

TEST_F(Batches, OffTheBeatTheyGoByThemselves) {
    time_one("reading");
    shard.run(90);
    EXPECT_TRUE(has_on_disk(3, "reading") && has_on_disk(4, "reading"));
}

TEST_F(Batches, ALateDiskDelaysOneCommitByTenMillisecondsAtMostAndTheNextNotAtAll) {
    for (const BoxId late : {0, 1, 2}) {
        const int usual = time_one("a");
        shard.boxes[late].disk_stuck = true;
        EXPECT_LE(time_one("b"), usual + 10);
        EXPECT_EQ(time_one("c"), usual);
        shard.boxes[late].disk_stuck = false;
        shard.run();
    }
}

TEST(Arrivals, AWriteWaitsOnlyForPartnersThatSendInEveryBeat) {
    Arrivals arrivals;
    arrivals.on_entries_from(1);
    arrivals.begin_beat();
    arrivals.on_entries_from(1);
    arrivals.on_entries_from(2);
    arrivals.begin_beat();
    EXPECT_FALSE(arrivals.are_complete());
    arrivals.on_entries_from(1);
    EXPECT_TRUE(arrivals.are_complete());
    arrivals.begin_beat();
    arrivals.begin_beat();
    EXPECT_TRUE(arrivals.are_complete()) << "a partner that has died is awaited once";
}

}  // namespace
}  // namespace tandem
