#include <gmock/gmock.h>

#include <set>

#include "bench/lively_meters.hpp"
#include "bench/national_accounts.hpp"
#include "bench/wrong_answer.hpp"

namespace tandem::bench {
namespace {

// Feeders 12 and 13, of which the second is in the region of the only storm.
class NationalChecker : public testing::Test {
protected:
    national::Decision decide(const national::Cause& cause) {
        national::Decision decision{cause, 7};
        link = decision.link = decision.link_after(link);
        return decision;
    }

    NationalAccounts accounts{{12, 2}, "", {3}};
    national::Cause decisive = accounts.sent_reading(39, 7, Time(std::chrono::seconds(5)));
    std::uint64_t link = 0;
};

TEST_F(NationalChecker, NamesEachProcessByItsRegion) {
    EXPECT_EQ(accounts.name(1001), "meter/313001");
    EXPECT_EQ(accounts.name(2001), "transformer/2301");
    EXPECT_EQ(accounts.name(accounts.process_of_feeder(1)), "feeder/313");
    EXPECT_EQ(accounts.meters_in(3), 1000);
    EXPECT_EQ(accounts.meter_in(3, 5), 1005);
    EXPECT_EQ(accounts.meters_in(4), 0);
}

TEST(NationalGroups, HoldOneFeedersTreeEach) {
    const NationalAccounts accounts{{12, 2}, "", {}, /*grouped=*/true};
    EXPECT_EQ(accounts.name(1999), "meter/313999{13}");
    EXPECT_EQ(accounts.name(accounts.meters()), "transformer/2300{12}");
    EXPECT_EQ(accounts.name(accounts.process_of_feeder(1)), "feeder/313{13}");
}

TEST_F(NationalChecker, AwaitsEachDecisionOnce) {
    EXPECT_EQ(accounts.awaited(), 1 + 25);
    accounts.saw_decision(0, 1, decide(decisive));
    EXPECT_EQ(accounts.awaited(), 25);
    EXPECT_THROW(accounts.saw_decision(0, 2, decide(decisive)), WrongAnswer);
}

TEST_F(NationalChecker, AwaitsEachDecisionOfAStormOnce) {
    const national::Cause outage{.meter = 13'040, .number = 0, .is_storm = true};
    accounts.saw_decision(1, 1, decide(outage));
    EXPECT_EQ(accounts.awaited(), 25);
    EXPECT_THROW(accounts.saw_decision(1, 2, decide(outage)), WrongAnswer);
}

TEST_F(NationalChecker, FindsAMissingRecord) {
    EXPECT_THROW(accounts.saw_decision(0, 2, decide(decisive)), WrongAnswer);
}

TEST_F(NationalChecker, FindsARecordThatTheFeederDoesNotConfirm) {
    accounts.saw_decision(0, 1, decide(decisive));
    const std::uint32_t feeder = accounts.process_of_feeder(0);
    EXPECT_EQ(accounts.find_shortfall(feeder, {.books = {{1, 7}}, .link = link}), "");
    EXPECT_THROW(accounts.find_shortfall(feeder, {.books = {{1, 7}}, .link = link + 1}), WrongAnswer);
}

TEST_F(NationalChecker, FindsALostOrDoubledReadingAtEveryLevel) {
    for (const std::uint32_t process : {39U, accounts.meters(), accounts.process_of_feeder(0)}) {
        EXPECT_NE(accounts.find_shortfall(process, {}), "");
        EXPECT_THROW(accounts.find_shortfall(process, {.books = {{2, 14}}}), WrongAnswer);
        EXPECT_THROW(accounts.find_shortfall(process, {.books = {{1, 8}}}), WrongAnswer);
        EXPECT_EQ(accounts.find_shortfall(process, {.books = {{1, 7}}}), "");
    }
}

TEST_F(NationalChecker, FindsAMeterThatTheStormMissed) {
    EXPECT_NE(accounts.find_shortfall(1000, {}), "");
    EXPECT_EQ(accounts.find_shortfall(1000, {.books = {{1, national::Outage{}.amount()}}}), "");
}

TEST_F(NationalChecker, FindsATimerThatIsWrongOrMissing) {
    EXPECT_THROW(accounts.find_shortfall(0, {.books = {.wrong_timers = 1}}), WrongAnswer);
    EXPECT_THAT(accounts.find_shortfall(0, {.awaits_timer = true}), testing::HasSubstr("does not fire"));
}

TEST(LivelyMeters, AreUnevenAndChange) {
    const Popularity feeders(100, {0, 100}, 0.99, 1);
    std::mt19937_64 random(feeders.busiest());
    LivelyMeters lively(feeders, 100'000, 8000, random);
    const auto one_second = [&] {
        std::set<std::uint32_t> meters;
        for (std::size_t turn = 0; turn < lively.size(); ++turn) meters.insert(lively.next());
        return meters;
    };
    const std::set<std::uint32_t> first = one_second();
    EXPECT_EQ(first.size(), 8000);
    EXPECT_GT(std::ranges::count_if(first, [&](std::uint32_t meter) { return meter / 1000 == feeders.busiest(); }),
              500);
    for (int second = 0; second < 60; ++second) one_second();
    EXPECT_LT(std::ranges::count_if(one_second(), [&](std::uint32_t meter) { return first.contains(meter); }), 5000);
}

}  // namespace
}  // namespace tandem::bench
