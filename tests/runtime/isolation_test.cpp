// A handler that is not deterministic does much in one run and little in the other. Its neighbours' events stay in
// their entries all the same, so their messages arrive exactly once and their states come out alike.
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

enum class Reached : std::uint8_t { at_first, on_replay };

class SharedBound : public Story, public testing::WithParamInterface<Reached> {
protected:
    SharedBound() { rig.drops_notes = true; }

    void reach_with(std::int64_t reaching) {
        reaching_ = reaching;
        whim() = GetParam() == Reached::at_first ? reaching : 0;
    }
    void replay() {
        whim() = reaching_ - whim();
        rig.restart(0);
        rig.stopped.clear();
    }
    void tick_and_send_another() {
        rig.jump(20ms);
        rig.tick(0);
        rig.run(a, {{send, 0, b}, {add, 1}});
    }

    void expect_exactly(std::int64_t sent) {
        rig.pass(100ms);
        rig.work_off();
        EXPECT_EQ(rig.state(b).total, sent);
        rig.run(a, {{send_each, 5, b}, {add, 100}});
        EXPECT_EQ(rig.state(b).total, sent + 500);
    }

    const std::string& fickle = beside_a;
    const std::string beside_b = name_on(1, 1);
    const std::string large = std::string(600'000, 'x');

private:
    std::int64_t reaching_ = 0;
};

TEST_P(SharedBound, TheBudgetForTimers) {
    reach_with(20'000);
    rig.run(fickle, {{after_whim, 10}});
    rig.run(a, {{after, 20}, {send, 0, b}, {add, 1}});
    tick_and_send_another();
    replay();
    expect_exactly(2);
}

TEST_P(SharedBound, TheBudgetForLettersWithinTheShard) {
    reach_with(2048);
    rig.run(fickle, {{after, 10}, {send_whim, 0, fickle}});
    rig.run(a, {{after, 20}, {send, 0, a}, {send, 0, b}, {add, 1}});
    tick_and_send_another();
    replay();
    expect_exactly(2);
}

TEST_P(SharedBound, TheSizeOfAParcel) {
    reach_with(20);
    rig.run(fickle, {{after, 10}, {send_whim, 0, beside_b}, {add, 0, large}});
    rig.run(a, {{after, 20}, {send_each, 2, b}, {add, 1, large}});
    rig.stopped = {1};
    rig.jump(20ms);
    rig.work_off();
    rig.leak_one_parcel();
    replay();
    expect_exactly(2);
}

TEST_P(SharedBound, TheNumbersOfAnEntry) {
    reach_with(60);
    rig.run(fickle, {{send_whim, 0, beside_b}, {add, 0, large}});
    if (GetParam() == Reached::at_first) replay();
    rig.run(a, {{send, 0, b}, {add, 1}});
    if (GetParam() == Reached::on_replay) replay();
    expect_exactly(1);
}

TEST_P(SharedBound, TheIdsOfTimers) {
    reach_with(3);
    rig.run(fickle, {{after_whim, 1000}});
    rig.run(a, {{after, 1000}});
    const TimerId before = rig.state(a).timer;
    replay();
    EXPECT_EQ(rig.state(a).timer.id, before.id);
}

TEST_P(SharedBound, TheStepThatAParkNames) {
    reach_with(5);
    rig.run(fickle, {{after_whim, 10}});
    rig.run(a, {{after, 20}, {fail}});
    const std::string sound = name_on(0, 2);
    for (int timer = 0; timer < 6; ++timer) rig.run(sound, {{after, 30}, {add, 1}});
    rig.pass(100ms);
    replay();
    EXPECT_NE(rig.summary(a).parked, std::nullopt);
    EXPECT_EQ(rig.summary(fickle).parked, std::nullopt);
    EXPECT_EQ(rig.state(sound).total, 6);
}

INSTANTIATE_TEST_SUITE_P(AtFirstOrOnReplay, SharedBound, testing::Values(Reached::at_first, Reached::on_replay));

using Isolation = Story;

TEST_F(Isolation, WhatANeighbourWasSentIsNotTakenBack) {
    rig.drops_notes = true;
    whim() = 3;
    rig.run(beside_a, {{send_whim, 0, a}, {add, 1}, {emit, 1}});
    whim() = 0;
    rig.restart(0);
    EXPECT_THAT(rig.records(a), ElementsAre(Report{1, ""}, Report{2, ""}, Report{3, ""}));
}

TEST_F(Isolation, ATickFiresTheTimersOfABoundedNumberOfProcesses) {
    constexpr int processes = 3000;
    const std::string counter = name_on(first_shard_of("{all}", shard_count) == 1 ? 2 : 1);
    for (int key = 0; key < processes; ++key) {
        rig.run("w/{all}" + std::to_string(key), {{after, 10}, {send, 0, counter}, {add, 1}});
    }
    rig.jump(10ms);
    rig.tick(first_shard_of("{all}", shard_count));
    EXPECT_THAT(rig.state(counter).total + rig.summary(counter).mail,
                testing::AllOf(testing::Ge(256), testing::Le(256 + 1024)));
    rig.work_off();
    EXPECT_EQ(rig.state(counter).total, processes);
}

TEST_F(Isolation, LettersThatWaitForRoomKeepTheirOrderThroughSnapshotsAndTheirAuthorsExit) {
    rig.run(a, {{send_each, 9, b}, {add, 1, std::string(900'000, 'x')}});
    rig.run(a, {{exit}, {send, 0, b}, {emit, 1}});
    EXPECT_THAT(rig.records(b), IsEmpty());
    restart_from_snapshots();
    rig.work_off();
    EXPECT_THAT(rig.records(b), ElementsAre(Report{9, ""}));
}

TEST_F(Isolation, ATimersIdCancelsNothingInAnotherProcessOrLife) {
    rig.run(a, {{after, 10}});
    const auto id = static_cast<std::int64_t>(rig.state(a).timer.id);
    rig.run(a, {{exit}});
    for (const std::string& other : {a, b}) {
        rig.run(other, {{after, 10}, {add, 1}});
        rig.run(other, {{cancel_id, id}});
    }
    rig.pass(100ms);
    EXPECT_EQ(rig.state(a).total, 1);
    EXPECT_EQ(rig.state(b).total, 1);
}

TEST_F(Isolation, AShardThatHasGoneBackInTimeLosesNoNewMessage) {
    const LogIndex earlier = rig.shards[0].position.index;
    for (int round = 0; round < 5; ++round) rig.run(a, {{send, 0, b}, {add, 1}});
    rig.go_back_to(0, earlier);
    rig.run(a, {{send, 0, b}, {add, 100}});
    EXPECT_EQ(rig.state(b).total, 105);
}

}  // namespace
}  // namespace tandem::rig
