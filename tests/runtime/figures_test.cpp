// What operators are told of the memory and processor time that processes take.
#include "runtime/execute/cpu_samples.hpp"
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class ProcessFigures : public Story {
protected:
    ProcessSummary first_by(ProcessOrder order) {
        return std::get<answer::Processes>(rig.ask(0, request::List{.order = order, .limit = 1})).processes.at(0);
    }
};

TEST_F(ProcessFigures, AStateThatOneEventMadeLargeIsListedFirstAndAtItsSize) {
    rig.run(a, {{grow, 1000}});
    for (int count = 0; count < 2; ++count) rig.run(beside_a, {{add, 1}});
    rig.run(beside_a, {{grow, 8'000'000}});
    rig.run(a, {{add, 1}});
    const ProcessSummary largest = first_by(ProcessOrder::most_memory);
    EXPECT_EQ(largest.name, beside_a);
    EXPECT_EQ(largest.memory_bytes / 1000, 8000);
}

TEST_F(ProcessFigures, AStateTooLargeForAListingsBudgetIsStillWeighedAgain) {
    for (int count = 0; count < 4; ++count) rig.run(a, {{add, 1}});
    rig.run(a, {{grow, 17'000'000}});
    ASSERT_EQ(first_by(ProcessOrder::most_memory).memory_bytes / 1'000'000, 17);
    rig.run(a, {{grow, 18'000'000}});
    EXPECT_GE(first_by(ProcessOrder::most_memory).memory_bytes / 1'000'000, 18);
}

TEST_F(ProcessFigures, AListingInAnotherOrderShowsTheSizeToo) {
    for (int count = 0; count < 2; ++count) rig.run(a, {{add, 1}});
    rig.run(a, {{grow, 8'000'000}});
    EXPECT_EQ(first_by(ProcessOrder::name).memory_bytes / 1000, 8000);
    for (const int megabytes : {9, 17, 18}) {
        rig.run(a, {{grow, megabytes * 1'000'000}});
        EXPECT_GE(first_by(ProcessOrder::name).memory_bytes / 1'000'000, megabytes);
    }
}

TEST_F(ProcessFigures, AQuickHandlerThatIsSampledByChanceDoesNotSeemBusy) {
    const Instant now(1h);
    CpuSamples samples;
    const auto share_after = [&](std::string_view process, int count, Duration rest_of_step) {
        for (int taken = 0; taken < count; ++taken) {
            samples.add(process, now);
            samples.end_step(rest_of_step);
        }
        EXPECT_EQ(samples.shares(now).of(process), samples.share_of(process, now));
        return samples.share_of(process, now);
    };
    EXPECT_EQ(share_after("w/lucky", 2, 5us), 0ms);
    EXPECT_EQ(share_after("w/slow", 1, 3ms), 2ms);
    EXPECT_EQ(share_after("w/chatty", 50, 5us), 100ms);
}

TEST_F(ProcessFigures, ANameThatHasEmittedAndEndedCostsTwelveBytesWhichAreReported) {
    struct Kept {
        std::uint64_t saved = 0;
        std::uint64_t reported = 0;
    };
    const auto kept_after_lives = [&](int first, int count, std::int64_t records) {
        for (int key = first; key < first + count; ++key) {
            rig.run(b, {{send, 0, "w/x" + std::to_string(key)}, {emit, records}, {exit}});
            rig.pass(10ms);  // Or the sender would be pressed.
        }
        rig.serve(10min);
        Kept kept;
        for (ShardId shard = 0; shard < shard_count; ++shard) kept.reported += rig.shards[shard].ended_names_bytes;
        kept.saved = rig.snapshot_of(0, true).size() - rig.shards[0].ended_names_bytes;
        return kept;
    };
    const Kept after_few = kept_after_lives(0, 20, 1);
    const Kept after_many = kept_after_lives(20, 400, 1);
    EXPECT_EQ(after_many.reported, 12 * 420);
    EXPECT_LT(after_many.saved, after_few.saved + 100) << "more is kept than is reported";
    EXPECT_EQ(kept_after_lives(0, 420, 1).reported, 12 * 420) << "a name is counted once";
    EXPECT_EQ(kept_after_lives(420, 100, 0).reported, 12 * 420) << "one that never emitted leaves nothing";
}

}  // namespace
}  // namespace tandem::rig
