#include <gmock/gmock.h>

#include "rig.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

struct FeedsTest : testing::Test {
    // The id of the Subscribe that was just sent, which must ask for records after `after`.
    RequestId expect_subscribe(std::optional<RecordNumber> after) {
        const auto sent = rig.sent();
        EXPECT_EQ(sent.at(sent.size() - 1).as<request::Subscribe>().after, after);
        return sent.back().id;
    }
    RequestId start(Reader& who, RecordNumber position) {
        feeds.add(who, "meter/1", std::nullopt);
        const RequestId id = expect_subscribe(std::nullopt);
        rig.answer(id, answer::Subscribed{position});
        return id;
    }
    void emit(RequestId id, RecordNumber first, RecordNumber last) {
        rig.answer(id, answer::Records{first, records_between(first, last)});
    }

    Reader reader;
    Reader other;
    Rig rig;
    Feeds& feeds = rig.dispatcher.feeds();
};

TEST_F(FeedsTest, AReaderPastTheEndOfTheOutputIsReset) {
    feeds.add(reader, "meter/1", 100);
    const RequestId id = expect_subscribe(100);
    rig.answer(id, answer::Subscribed{10});
    emit(id, 11, 12);
    EXPECT_THAT(reader.seen, ElementsAre("after 100", "reset to 10", "11", "12"));
}

TEST_F(FeedsTest, AReaderGoesBackToTheForkWhenARecoveryGivesItsNumbersOutAgain) {
    feeds.add(reader, "meter/1", 4, 70);
    const RequestId id = expect_subscribe(4);
    rig.answer(id, answer::Subscribed{.after = 4, .eras = {{70, 1}}});
    rig.answer(id, answer::Records{3, records_between(3, 5), 80});
    rig.answer(expect_subscribe(4), answer::Subscribed{4, records_between(5, 5), false, {{70, 1}, {80, 3}}});
    rig.answer(expect_subscribe(2), answer::Subscribed{2, records_between(3, 5), false, {{70, 1}, {80, 3}}});
    EXPECT_THAT(reader.seen, ElementsAre("after 4", "reset to 2", "3", "4", "5"));
}

TEST_F(FeedsTest, AReaderThatCatchesUpIsToldEachRecordsOwnEra) {
    struct EraReader : Reader {
        void on_era(Era era) override { seen.push_back("era " + std::to_string(era)); }
    } behind;
    feeds.add(behind, "meter/1", 1);
    rig.answer(expect_subscribe(1), answer::Subscribed{1, records_between(2, 4), false, {{70, 1}, {80, 4}}});
    EXPECT_THAT(behind.seen, ElementsAre("after 1", "era 70", "2", "3", "era 80", "4"));
    feeds.remove(behind);
}

TEST(Eras, ShowWhereAReadersHistoryLeftTheOutputs) {
    const std::vector<EraStart> starts{{20, 5}, {40, 11}};
    EXPECT_EQ(find_fork(starts, 100, 10, 20), std::nullopt);
    EXPECT_EQ(find_fork(starts, 100, 3, 40), std::nullopt);
    EXPECT_EQ(find_fork(starts, 100, 99, 40), std::nullopt);
    EXPECT_EQ(find_fork(starts, 100, 4, 10), std::nullopt) << "an era that has been forgotten";
    EXPECT_EQ(find_fork(starts, 100, 99, 0), std::nullopt);
    EXPECT_EQ(find_fork(starts, 100, 11, 20), 10);
    EXPECT_EQ(find_fork(starts, 100, 5, 10), 0);
    EXPECT_EQ(find_fork(starts, 100, 99, 30), 0);
    EXPECT_EQ(find_fork(starts, 100, 99, 50), 0);
    EXPECT_EQ(find_fork(starts, 60, 99, 40), 60);

    const WallTime now(500'000h);
    const Era backed_up = era_after(0, now);
    EXPECT_GT(era_after(backed_up, now), backed_up);
    EXPECT_GT(era_after_restore(backed_up, now), era_after(backed_up, now + 10'000h));
}

TEST_F(FeedsTest, RepeatsAreDroppedAndAHoleIsFetched) {
    const RequestId id = start(reader, 4);
    emit(id, 5, 6);
    emit(id, 6, 7);
    emit(id, 9, 9);
    rig.answer(expect_subscribe(7), answer::Subscribed{7, records_between(8, 9)});
    EXPECT_THAT(reader.seen, ElementsAre("after 4", "5", "6", "7", "8", "9"));
}

TEST_F(FeedsTest, LevelReadersShareOneSubscription) {
    const RequestId id = start(reader, 4);
    start(other, 4);
    EXPECT_EQ(feeds.subscriptions(), 1);
    emit(id, 5, 5);
    EXPECT_THAT(other.seen, ElementsAre("after 4", "5"));
    feeds.remove(reader);
    feeds.remove(other);
    EXPECT_EQ(rig.sent().back().as<request::Unsubscribe>().subscription, id);
}

TEST_F(FeedsTest, AReaderThatStartsNowGetsNothingOlder) {
    const RequestId id = start(reader, 4);
    start(other, 5);
    emit(id, 5, 5);
    EXPECT_THAT(other.seen, ElementsAre("after 5"));
    EXPECT_EQ(feeds.subscriptions(), 1);
}

TEST_F(FeedsTest, ASlowReaderHoldsUpNobodyAndIsToldWhatItMissed) {
    const RequestId id = start(reader, 0);
    start(other, 0);
    other.full = true;
    emit(id, 1, 1);
    emit(id, 2, 4);
    other.full = false;
    feeds.resume(other);
    rig.answer(expect_subscribe(1), answer::Subscribed{3, records_between(4, 4)});
    EXPECT_THAT(reader.seen, ElementsAre("after 0", "1", "2", "3", "4"));
    EXPECT_THAT(other.seen, ElementsAre("after 0", "1", "missed 2-3", "4"));
}

TEST_F(FeedsTest, ASecondAnswerToStartingNowIsNotTakenForAGap) {
    const RequestId id = start(reader, 4);
    rig.answer(id, answer::Subscribed{6});
    expect_subscribe(4);
    EXPECT_THAT(reader.seen, ElementsAre("after 4"));
}

TEST_F(FeedsTest, ARenewalFindsLostRecordsAndEndsStraySubscriptions) {
    const RequestId id = start(reader, 4);
    rig.pass(Feeds::renewal_interval / 2 + 300ms);
    rig.answer(rig.sent().at(0).id, answer::Renewed{{{77, 0}, {id, 5}}});
    const auto sent = rig.sent();
    EXPECT_EQ(sent.at(1).as<request::Subscribe>().after, 4);
    EXPECT_EQ(sent.at(2).as<request::Unsubscribe>().subscription, 77);
}

TEST_F(FeedsTest, APrimaryThatFallsSilentIsSoonOutOfTouch) {
    const RequestId id = start(reader, 4);
    for (int step = 0; step < 100; ++step) {
        rig.pass(100ms);
        for (const SentRequest& probe : rig.sent()) rig.answer(probe.id, answer::Renewed{{{id, 4}}});
        ASSERT_TRUE(feeds.in_touch(reader));
    }
    rig.pass(Feeds::longest_quiet);
    EXPECT_FALSE(feeds.in_touch(reader));
    rig.answer(rig.sent().at(0).id, answer::Renewed{{{id, 4}}});
    EXPECT_TRUE(feeds.in_touch(reader));
}

}  // namespace
}  // namespace tandem
