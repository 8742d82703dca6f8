#include <gtest/gtest.h>

#include "protocol/compact/lz4.hpp"
#include "replication/stepped_shard.hpp"

namespace tandem::stepped {
namespace {

// Box 2 has missed many short entries, and the packet that brings them is held back.
struct MissedEntries : testing::Test {
    void SetUp() override {
        shard.speak(since::packed_frames);
        shard.cuts = {{0, late}};
        shard.boxes[late].lane_is_busy = true;
        for (int count = 0; count < 40; ++count) answers_to(shard, "a", 15);
        shard.cuts = {};
        for (int turn = 0; turn < 200 && block.empty(); ++turn) {
            shard.boxes[late].lane_is_busy = true;
            shard.run(5);
            std::erase_if(shard.boxes[late].inbox, [&](const auto& packet) { return finds_in(packet.second); });
            shard.boxes[late].lane_is_busy = false;
            shard.step(late);
        }
        ASSERT_FALSE(block.empty());
        on_disk = shard.boxes[late].disk.entries;
    }
    bool finds_in(ByteView packet) {
        const auto keep = [&](const peer::PackedAppend& found) {
            frame = found;
            block = found.append.entries;
        };
        wire::for_each_frame<peer::Any>(packet, wire::Overloaded{keep, [](const auto& /*other*/) {}});
        return !block.empty();
    }
    // Returns how many frames the box dropped.
    std::uint64_t deliver(ByteView entries, std::uint64_t plain_bytes) {
        peer::PackedAppend changed{frame.append, plain_bytes};
        changed.append.entries = entries;
        Buffer packet;
        wire::put_frame<peer::Any>(packet, changed);
        Lane& lane = *shard.boxes[late].lane;
        const std::uint64_t before = lane.take_figures().frames_dropped;
        lane.on_packet({0, 0}, packet.view(), Traffic::log);
        return lane.take_figures().frames_dropped - before;
    }
    const std::string& synced() {
        shard.step(late);
        return shard.boxes[late].disk.entries;
    }

    static constexpr BoxId late = 2;
    Shard shard;
    peer::PackedAppend frame;
    std::string block;
    std::string on_disk;
};

TEST_F(MissedEntries, AreTakenFromOneBlock) {
    EXPECT_LT(block.size(), frame.plain_bytes);
    EXPECT_EQ(deliver(block, frame.plain_bytes), 0);
    EXPECT_EQ(synced().size(), on_disk.size() + frame.plain_bytes);
}

TEST_F(MissedEntries, AreDroppedIfTheirBlockOrItsLengthIsWrong) {
    for (std::size_t length = 0; length < block.size(); ++length)
        EXPECT_EQ(deliver(ByteView(block).substr(0, length), frame.plain_bytes), 1) << length;
    EXPECT_EQ(deliver(block + '\0', frame.plain_bytes), 1);
    for (const std::uint64_t length : {std::uint64_t{0}, frame.plain_bytes - 1, frame.plain_bytes + 1,
                                       peer::PackedAppend::most_plain_bytes + 1, ~std::uint64_t{0}})
        EXPECT_EQ(deliver(block, length), 1) << length;
    EXPECT_EQ(synced(), on_disk);

    shard.run();
    EXPECT_EQ(shard.boxes[late].state, std::string(40, 'a'));
}

TEST_F(MissedEntries, AreDroppedIfTheyAreLongerThanAnyThatIsSent) {
    const std::string zeros(peer::PackedAppend::most_plain_bytes, '\0');
    Buffer packed;
    ASSERT_TRUE(compact::put_lz4(zeros, packed));
    EXPECT_EQ(deliver(packed.view(), zeros.size() + 1), 1);
    EXPECT_EQ(synced(), on_disk);
}

}  // namespace
}  // namespace tandem::stepped
