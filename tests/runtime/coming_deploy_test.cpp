// Between a deploy's check and its switch. The third version's hook refuses an account that is overdrawn.
#include "runtime/versions.hpp"

namespace tandem::rig {
namespace {

class AfterTheCheck : public Versions {
protected:
    AfterTheCheck() { rig.input(account, v1::Pay{5}); }

    answer::Any overdraw() { return rig.input(account, v1::Pay{-100}); }

    const std::string account = name_on(0, 0, "account");
    const request::Check next{third_version, {"PayLater"}};
};

TEST_F(AfterTheCheck, OnlyTheProcessThatWouldStopFittingWaits) {
    rig.ask(0, next);
    EXPECT_TRUE(is<answer::Saved>(rig.input(account, v1::Pay{1})));
    EXPECT_TRUE(is<answer::Busy>(overdraw()));
    restart_from_snapshots();
    EXPECT_TRUE(is<answer::Saved>(rig.input(name_on(0, 1, "account"), v1::Pay{1})));
    EXPECT_TRUE(rig.summary(account).pressed);
    EXPECT_FALSE(rig.summary(account).parked);

    prepare(next.module, next.drops);
    rig.pass(2 * check_lease);
    EXPECT_TRUE(is<answer::Busy>(overdraw()));
    rig.ask(0, request::Switch{next.module, deploys});
    EXPECT_EQ(rig.state<v3::Account>(account).balance, "6 cents");
    EXPECT_FALSE(rig.summary(account).pressed);
}

TEST_F(AfterTheCheck, AnInputThatTheModuleRetiresJoinsNoMail) {
    rig.log(0, event::Divergence{account, "so that it parks"});
    ASSERT_TRUE(rig.summary(account).parked);
    const v1::PayLater retired{account, 0};
    ASSERT_TRUE(is<answer::Modules>(rig.ask(0, next)));
    EXPECT_TRUE(is<answer::Saved>(rig.input(account, v1::Pay{1})));
    EXPECT_TRUE(is<answer::Busy>(rig.input(account, retired)));
    rig.ask(0, request::KeepCheck{next.module, false});
    EXPECT_TRUE(is<answer::Saved>(rig.input(account, retired)));
}

TEST_F(AfterTheCheck, ACheckThatIsOnlyForItsAnswerHoldsNothingBack) {
    EXPECT_TRUE(is<answer::Modules>(rig.ask(0, request::DryCheck{next})));
    EXPECT_TRUE(is<answer::Saved>(overdraw()));
}

TEST_F(AfterTheCheck, TheWaitEndsWhenTheDeployIsCalledOff) {
    rig.ask(0, next);
    EXPECT_TRUE(is<answer::Busy>(overdraw()));
    rig.ask(0, request::KeepCheck{next.module, false});
    EXPECT_TRUE(is<answer::Saved>(overdraw()));
    EXPECT_EQ(rig.state<v1::Account>(account).cents, -95);
}

TEST_F(AfterTheCheck, TheLeaseOutlastsAnOutageAndRunsOutUnlessItIsRenewed) {
    rig.ask(0, next);
    rig.jump(2 * check_lease);
    rig.pass(check_lease - 3s);
    EXPECT_TRUE(is<answer::Done>(rig.ask(0, request::KeepCheck{next.module})));
    rig.pass(check_lease - 3s);
    EXPECT_TRUE(is<answer::Busy>(overdraw()));
    rig.pass(4s);
    EXPECT_TRUE(is<answer::Saved>(overdraw()));
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(0, request::KeepCheck{next.module})));
}

TEST_F(AfterTheCheck, AShardWhoseCheckHasLapsedPreparesOnlyIfTheModuleStillFits) {
    const auto prepares = [&](std::uint64_t began) {
        const request::PrepareIfFit order{{next.module, began, next.drops}, began};
        return std::get<answer::Modules>(rig.ask(0, order)).prepared.has_value();
    };
    rig.ask(0, next);
    rig.pass(check_lease + 1s);
    overdraw();
    EXPECT_FALSE(prepares(1));
    rig.input(account, v1::Pay{100});
    restart_from_snapshots();
    EXPECT_FALSE(prepares(1)) << "since some gateway may be turning that deploy back";
    EXPECT_TRUE(prepares(2));
    EXPECT_TRUE(is<answer::Busy>(overdraw()));
    rig.ask(0, request::Prepare{first_version, 3});
    EXPECT_TRUE(is<answer::Saved>(overdraw()));
}

TEST_F(AfterTheCheck, AnErasureTakesTheTextOfARefusalAlong) {
    overdraw();
    ASSERT_THAT(refusal(rig.ask(0, next)), HasSubstr("overdrawn"));
    rig.ask(0, request::Erase{account, rig.fresh_key()});
    EXPECT_THAT(rig.snapshot_of(0, true), testing::Not(HasSubstr("overdrawn")));
}

struct Remind {
    std::string whom;
};
TANDEM_FIELDS(Remind, whom)

struct Forgetful {
    static void on(Context& context, const Remind& remind) {
        context.after(1s, Report{2, ""});
        context.send(remind.whom, Report{1, ""});
    }
    static void on(Context& context, const Report& report) { context.emit(report); }
};
TANDEM_FIELDS(Forgetful)

struct Mindful {
    std::int64_t latest = 0;
    static void on(Context& context, const Remind& remind) { Forgetful::on(context, remind); }
    void on(Context& context, const Report& report) {
        latest = report.number;
        context.emit(report);
    }
};
TANDEM_FIELDS(Mindful, latest)

using EventsBeforeASwitch = Versions;

TEST_F(EventsBeforeASwitch, AMessageAndATimerThatWaitedRunOnceUnderTheNewModule) {
    deploy(version<plain<Mindful, Remind, Report>>());
    const ModuleHash next = version<plain<Forgetful, Remind, Report>>();
    ASSERT_EQ(check(next), "");
    rig.input(p, Remind{q});
    rig.pass(2s);
    restart_from_snapshots();
    EXPECT_THAT(rig.records(p), IsEmpty());
    EXPECT_THAT(rig.records(q), IsEmpty());
    prepare(next);
    for (const ShardId shard : {0, 1}) rig.ask(shard, request::Switch{next, deploys});
    rig.work_off();
    EXPECT_THAT(rig.records(p), ElementsAre(Report{2, ""}));
    EXPECT_THAT(rig.records(q), ElementsAre(Report{1, ""}));
}

struct Ask {
    std::string whom;
};
TANDEM_FIELDS(Ask, whom)

struct Question {};
TANDEM_FIELDS(Question)

struct Total {
    std::int64_t watts = 0;
};
TANDEM_FIELDS(Total, watts)

struct Meter {
    static void on(Context& context, const Question& /*question*/) { context.reply(Total{1}); }
};
TANDEM_FIELDS(Meter)

struct IdleDesk {
    std::int64_t totals = 0;
    void on(Context& /*context*/, const Ask& /*ask*/) {}
};
TANDEM_FIELDS(IdleDesk, totals)

struct Desk {
    std::int64_t totals = 0;
    static void on(Context& context, const Ask& ask) { context.send(ask.whom, Question{}); }
    void on(Context& /*context*/, const Total& /*total*/) { ++totals; }
};
TANDEM_FIELDS(Desk, totals)

template <class Asker, class... Messages>
void with_meters(Types& types) {
    types.process<Asker, Messages...>("p");
    types.process<Meter, Question>("meter");
}

struct RepliesAcrossASwitch : Versions {
    const std::string meter = name_on(1, 0, "meter");
    const ModuleHash asking = version<with_meters<Desk, Ask, Total>>();
    const ModuleHash idle = version<with_meters<IdleDesk, Ask>>();
};

TEST_F(RepliesAcrossASwitch, OneThatItsAskerNoLongerTakesIsDiscarded) {
    deploy(asking);
    prepare(idle, {"Total"});
    rig.ask(1, request::Switch{idle, deploys});
    rig.input(p, Ask{meter});
    EXPECT_FALSE(rig.summary(meter).parked);
    EXPECT_EQ(rig.state<Desk>(p).totals, 0);
}

TEST_F(RepliesAcrossASwitch, OneToAnAskerThatHasSwitchedFirstArrives) {
    deploy(idle);
    prepare(asking);
    rig.ask(0, request::Switch{asking, deploys});
    rig.input(p, Ask{meter});
    EXPECT_FALSE(rig.summary(meter).parked);
    EXPECT_EQ(rig.state<Desk>(p).totals, 1);
}

struct Sum {
    std::int64_t count = 0;
    void upgrade(const Total& /*total*/) { count = 7; }
};
TANDEM_FIELDS(Sum, count)

struct SummingDesk {
    std::int64_t totals = 0;
    void on(Context& /*context*/, const Ask& /*ask*/) {}
    void on(Context& /*context*/, const Sum& sum) { totals += sum.count; }
};
TANDEM_FIELDS(SummingDesk, totals)

void with_sums(Types& types) {
    with_meters<SummingDesk, Ask, Sum>(types);
    types.message<Sum>().upgrade_from<Total>();
}

TEST_F(RepliesAcrossASwitch, OneForWhichItsAskerHasAHookArrives) {
    const ModuleHash summing = version<with_sums>();
    deploy(asking);
    prepare(summing);
    rig.ask(1, request::Switch{summing, deploys});
    rig.input(p, Ask{meter});
    EXPECT_FALSE(rig.summary(meter).parked);
    EXPECT_EQ(rig.state<Desk>(p).totals, 1);
}

namespace renamed {

struct Desk {
    std::int64_t totals = 0;
    static void on(Context& context, const Ask& ask) { context.send(ask.whom, Question{}); }
    void on(Context& /*context*/, const Sum& sum) { totals += sum.count; }
};
TANDEM_FIELDS(Desk, totals)

struct Meter {
    static void on(Context& context, const Question& /*question*/) { context.reply(Sum{1}); }
};
TANDEM_FIELDS(Meter)

void with_meters(Types& types) {
    types.process<Desk, Ask, Sum>("p");
    types.process<Meter, Question>("meter");
}

void with_hook(Types& types) {
    with_meters(types);
    types.message<Sum>().upgrade_from<Total>();
}

}  // namespace renamed

TEST_F(RepliesAcrossASwitch, OneForWhichAnAskerThatHasSwitchedFirstHasAHookArrives) {
    const ModuleHash next = version<renamed::with_hook>();
    deploy(idle);
    prepare(next);
    rig.ask(0, request::Switch{next, deploys});
    rig.input(p, Ask{meter});
    EXPECT_FALSE(rig.summary(meter).parked);
    EXPECT_EQ(rig.state<Desk>(p).totals, 7);
}

TEST_F(RepliesAcrossASwitch, OneThatIsRenamedWithNoHookParksNobody) {
    const ModuleHash next = version<renamed::with_meters>();
    deploy(idle);
    prepare(next);
    rig.ask(0, request::Switch{next, deploys});
    rig.input(p, Ask{meter});
    EXPECT_FALSE(rig.summary(p).parked);
    EXPECT_FALSE(rig.summary(meter).parked);
    restart_from_snapshots();
    rig.ask(1, request::Switch{next, deploys});
    rig.pass(1s);
    EXPECT_EQ(rig.state<renamed::Desk>(p).totals, 1);
}

void asking_in_vain(Types& types) {
    with_meters<renamed::Desk, Ask, Sum>(types);
}

TEST_F(RepliesAcrossASwitch, OneThatIsAMistakeUnderBothModulesParksAfterTheSwitch) {
    deploy(add_test_module(&module_entry<asking_in_vain>));
    const ModuleHash next = add_test_module(&module_entry<asking_in_vain>);
    prepare(next);
    rig.input(p, Ask{meter});
    rig.ask(1, request::Switch{next, deploys});
    rig.pass(1s);
    EXPECT_TRUE(rig.summary(meter).parked);
}

template <class Cents>
struct Prices {
    Cents cents{};
};
TANDEM_FIELDS(Prices<int>, cents)
TANDEM_FIELDS(Prices<std::string>, cents)

template <class Cents>
void with_prices(Types& types) {
    types.table<Prices<Cents>>("prices");
    types.process<IdleDesk, Ask>("p");
}

TEST_F(EventsBeforeASwitch, ATableThatTheDeployDropsIsNotSetMeanwhile) {
    deploy(version<with_prices<int>>());
    ASSERT_EQ(check(version<with_prices<std::string>>(), {"prices"}), "");
    EXPECT_TRUE(is<answer::Busy>(rig.ask(0, request::SetTable{"prices", 1, encode_message(Prices<int>{1})})));
}

using DroppedTable = Versions;

TEST_F(DroppedTable, NeverHasOneVersionForTwoValues) {
    const auto set_prices = [&](const auto& prices) {
        const std::uint64_t next = std::get<answer::Table>(rig.ask(0, request::ReadTable{"prices"})).version + 1;
        EXPECT_TRUE(is<answer::Done>(rig.ask(0, request::SetTable{"prices", next, encode_message(prices)})));
        rig.pass(1s);
        return next;
    };
    deploy(version<with_prices<int>>());
    const std::uint64_t before = set_prices(Prices<int>{1});
    ASSERT_EQ(deploy(version<with_prices<std::string>>(), {"prices"}), "");
    rig.reload_backup(0);
    rig.restart(0);
    const auto dropped = std::get<answer::Table>(rig.ask(0, request::ReadTable{"prices"}));
    EXPECT_GT(dropped.version, before);
    EXPECT_EQ(dropped.message, "");
    ASSERT_EQ(deploy(version<with_prices<int>>()), "");
    ASSERT_EQ(deploy(version<with_prices<std::string>>()), "");
    EXPECT_GT(set_prices(Prices<std::string>{"2"}), dropped.version);
}

}  // namespace
}  // namespace tandem::rig
