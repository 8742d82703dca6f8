// What a shard keeps for readers and writers of logs: producers' positions, and the acknowledgements of parts.
#include <gtest/gtest.h>

#include "runtime/consume/parts.hpp"
#include "runtime/fixture.hpp"
#include "runtime/outside/positions.hpp"

namespace tandem::runtime {
namespace {

// A cut takes each shard at another moment, so one can have a position that covers inputs which another lacks.
TEST(Positions, ARestoreKeepsTheLowestOfTheShardsThatItJoinsAndNoneIsLowest) {
    constexpr ProducerId everywhere{1};
    constexpr ProducerId only_first{2};
    constexpr ProducerId only_last{3};
    ShardState shard;
    shard.protocol = newest_protocol;
    restore_positions(shard, {{{everywhere, 0, 50}, {only_first, 0, 9}}});
    restore_positions(shard, {{{everywhere, 0, 40}}});
    restore_positions(shard, {{{everywhere, 0, 60}, {only_last, 0, 9}}});
    EXPECT_EQ(position_of(shard, everywhere, 0), 40U);
    EXPECT_EQ(position_of(shard, only_first, 0), 0U);
    EXPECT_EQ(position_of(shard, only_last, 0), 0U);
}

// Until a shard has logged a branch. branches_test.cpp has the rule from then on.
struct PositionsAfterALoss : rig::Story {
    std::uint64_t read() {
        return std::get<answer::ProducersPosition>(rig.ask(0, request::ReadPosition{producer})).through;
    }
    std::uint64_t raise(std::uint64_t from, std::uint64_t to) {
        return std::get<answer::ProducersPosition>(rig.ask(0, request::RaisePosition{{producer, 0, to}, from, "p"}))
            .through;
    }

    const ProducerId producer = producer_id("p");
};

TEST_F(PositionsAfterALoss, RiseOnlyOnceTheyHaveBeenReadAgain) {
    for (const std::uint64_t from : {0U, 10U}) {
        read();
        rig.log(0, event::Forked{});
        restart_from_snapshots();
        EXPECT_EQ(raise(from, from + 10), from);
        EXPECT_EQ(raise(from, from + 10), from) << "when the first refusal is lost";
        EXPECT_EQ(read(), from);
        EXPECT_EQ(raise(from, from + 10), from + 10);
    }
}

// Disks that come from images look like those of a blackout.
TEST_F(PositionsAfterALoss, AreDoubtedAfterAFoundingButNotAfterAFailover) {
    raise(0, 10);
    rig.fail_over();
    EXPECT_EQ(raise(10, 20), 20U);
    rig.shards[0].position.term = term_of(Epoch{100}, 0);
    rig.fail_over();
    EXPECT_EQ(raise(20, 30), 20U);
}

TEST(PartsOfConsumers, ANewDivisionStartsAtTheEarliestOfTheOldPartsThatItOverlaps) {
    const auto part = [](std::uint64_t place, std::uint64_t count) {
        return Range{all_points.to * place / count, all_points.to * (place + 1) / count};
    };
    AcknowledgedParts parts;
    acknowledge_part(parts, part(0, 2), {30});
    EXPECT_EQ(acknowledged_in(parts, all_points).stamp, 0U);
    acknowledge_part(parts, part(1, 2), {20});
    acknowledge_part(parts, part(0, 2), {10});  // A late copy.
    EXPECT_EQ(acknowledged_in(parts, part(0, 3)).stamp, 30U);
    EXPECT_EQ(acknowledged_in(parts, part(1, 3)).stamp, 20U);

    AcknowledgedParts restored;
    acknowledge_part(restored, part(1, 3), {25});
    acknowledge_parts(restored, parts);
    EXPECT_EQ(acknowledged_in(restored, part(0, 2)).stamp, 30U);
    EXPECT_EQ(acknowledged_in(restored, part(1, 3)).stamp, 25U);
    EXPECT_EQ(acknowledged_in(restored, all_points).stamp, 20U);
}

}  // namespace
}  // namespace tandem::runtime
