#include "protocol/plain_ids.hpp"
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class Outputs : public Story {
protected:
    answer::Subscribed subscribe(std::optional<RecordNumber> after) {
        return std::get<answer::Subscribed>(rig.ask(request::Subscribe{a, after}));
    }
    std::size_t renew() { return std::get<answer::Renewed>(rig.ask(0, request::Renew{})).subscriptions.size(); }
};

TEST_F(Outputs, AReaderStartsNowOrWhereItAsks) {
    for (int record = 0; record < 200; ++record) rig.run(a, {{add, 1}, {emit, 1}});
    EXPECT_EQ(subscribe(std::nullopt).after, 200);
    EXPECT_EQ(subscribe(std::nullopt).records, "");
    for (const std::int64_t after : {0, 63, 64, 65, 199}) {
        const std::vector<Report> reports = reports_in(subscribe(after).records);
        EXPECT_EQ(reports.size(), 200 - after);
        EXPECT_EQ(reports.at(0).number, after + 1);
    }
}

TEST_F(Outputs, ABriefPageHasOnlyTheRecordsThatFit) {
    const auto brief_page = [&](RecordNumber after) {
        return std::get<answer::Subscribed>(rig.ask(request::SubscribeBriefly{a, after}));
    };
    rig.run(a, {{emit, 2}, {emit, 1, std::string(request::SubscribeBriefly::page_bytes, 'x')}, {emit, 1}});
    EXPECT_THAT(reports_in(brief_page(0).records), SizeIs(2));
    EXPECT_TRUE(brief_page(0).more);
    EXPECT_EQ(brief_page(2).records, "");
    EXPECT_TRUE(brief_page(2).more);
    EXPECT_EQ(renew(), 0);
    EXPECT_THAT(reports_in(brief_page(3).records), SizeIs(1));
    EXPECT_EQ(renew(), 1);
}

TEST_F(Outputs, ASubscriptionPrecedesItsProcessAndSurvivesAFailover) {
    subscribe(std::nullopt);
    const std::uint64_t id = rig.last_id();
    rig.run(a, {{emit, 1}});
    rig.reload_backup(0);
    rig.fail_over();
    rig.run(a, {{emit, 1}});
    rig.ask(0, request::Unsubscribe{id});
    rig.run(a, {{emit, 1}});

    const std::vector<answer::Any> answers = rig.answers_to(id);
    ASSERT_THAT(answers, SizeIs(4));
    EXPECT_EQ(std::get<answer::Records>(answers[1]).first, 1);
    EXPECT_EQ(std::get<answer::Reminder>(answers[2]).latest, 1);
    EXPECT_EQ(std::get<answer::Records>(answers[3]).first, 2);
}

TEST_F(Outputs, ALeaseLastsOnlyWhileItIsRenewed) {
    subscribe(std::nullopt);
    const auto stay_busy_for = [&](int seconds) {
        for (; seconds > 0; --seconds) {
            rig.jump(1s);
            rig.tick(0);
        }
    };
    for (int round = 0; round < 5; ++round) {
        stay_busy_for(20);
        EXPECT_EQ(renew(), 1);
    }
    stay_busy_for(61);
    EXPECT_EQ(renew(), 0);
}

TEST_F(Outputs, AStepOfTheClockEndsNoLease) {
    subscribe(std::nullopt);
    rig.jump(10min);
    EXPECT_EQ(renew(), 1);
}

TEST_F(Outputs, FiveMinutesAndAThousandRecordsAreKept) {
    rig.run(a, {{emit, 3000}});
    rig.jump(10min);  // A blackout, in which nobody could read.
    EXPECT_EQ(subscribe(0).after, 0);
    rig.serve(299s);
    EXPECT_EQ(subscribe(0).after, 0);
    rig.serve(1min);
    const answer::Subscribed late = subscribe(0);
    EXPECT_GT(late.after, 1900);
    EXPECT_LE(late.after, 2000);
    EXPECT_EQ(late.after + reports_in(late.records).size(), 3000);
}

TEST_F(Outputs, ANewLifeShowsTheNumberOfALastRecordThatHasExpired) {
    rig.run(a, {{emit, 3}, {exit}});
    rig.serve(7min);
    rig.run(a, {});
    EXPECT_EQ(rig.summary(a).records, 3);
}

TEST_F(Outputs, AForkIsFoundHoweverManyFailoversFollowIt) {
    for (int era = 0; era < 40; ++era) {
        rig.run(a, {{emit, 2}});
        rig.fail_over();
    }
    const std::vector<EraStart> eras = subscribe(0).eras;
    ASSERT_THAT(eras, SizeIs(40));
    EXPECT_EQ(find_fork(eras, 80, 3, eras[0].era), 2);

    rig.run(a, {{emit, 3000}});
    rig.serve(6min);
    rig.fail_over();
    rig.run(a, {{emit, 1}});
    EXPECT_THAT(subscribe(0).eras, SizeIs(32));
}

// Only this copy had record 2. The others gave its number to another in an era of their own, and then lost their disks.
struct RecoveredOutput : Outputs {
    RecoveredOutput() {
        for (int record = 0; record < 2; ++record) rig.run(a, {{emit, 1}});
        rig.pass(1s);
        era_of_others = era_after(0, rig.now);
        rig.pass(1s);
        rig.fail_over();
        rig.log(0, event::Forked{});
        rig.run(a, {{emit, 1}});
    }

    Era era_of_others = 0;
};

TEST_F(RecoveredOutput, ResetsAReaderThatHadAnotherRecordOfThatPlainId) {
    EXPECT_LT(PlainIds(subscribe(0).eras).find(2, 3).number, 2);
}

TEST_F(RecoveredOutput, ResetsAReaderWithErasToBeforeThatRecord) {
    EXPECT_LT(find_fork(eras_in(subscribe(0).eras), 3, 3, era_of_others).value_or(3), 2);
}

TEST_F(Outputs, ABurstIsLeftForItsReadersToFetch) {
    subscribe(std::nullopt);
    const std::uint64_t id = rig.last_id();
    rig.run(a, {{emit, 40, std::string(1'000'000, 'x')}});
    const std::vector<answer::Any> answers = rig.answers_to(id);
    ASSERT_THAT(answers, SizeIs(5));
    EXPECT_EQ(std::get<answer::Records>(answers[3]).first, 3);
    EXPECT_EQ(std::get<answer::Reminder>(answers[4]).latest, 4);
}

TEST_F(Outputs, ALongBacklogComesInPages) {
    rig.run(a, {{emit, 100, std::string(10'000, 'x')}});
    RecordNumber read = 0;
    int pages = 0;
    for (bool more = true; more; ++pages) {
        EXPECT_EQ(renew(), 0);
        const answer::Subscribed page = subscribe(read);
        read += reports_in(page.records).size();
        more = page.more;
    }
    EXPECT_EQ(read, 100);
    EXPECT_EQ(pages, 4);
    EXPECT_EQ(renew(), 1);
}

}  // namespace
}  // namespace tandem::rig
