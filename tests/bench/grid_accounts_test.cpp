// The checker must pass a right history, and catch each kind of wrong one.
#include "bench/grid_accounts.hpp"

#include <gmock/gmock.h>

#include "bench/wrong_answer.hpp"

namespace tandem::bench {
namespace {

using testing::HasSubstr;

auto is_caught(const char* words) {
    return testing::ThrowsMessage<WrongAnswer>(HasSubstr(words));
}

grid::Time moment(int number) {
    return grid::Time(Duration(number));
}

// Two consoles watch substation/0, and meter/0 has been sent two demand periods of readings and two commands.
class Checker : public testing::Test {
public:
    Checker() {
        accounts.add_console(0);
        accounts.add_console(0);
        accounts.add_device(0);
        for (int number = 1; number <= 80; ++number) {
            accounts.sent_reading({moment(number)}, number);
            meter.reading_chain = grid::extend(meter.reading_chain, number);
        }
        accounts.sent_command(0, {moment(1)}, false);
        accounts.sent_command(0, {moment(2)}, true);
    }

    std::string decide(int reading, std::uint32_t kilowatts = 7) {
        chain = grid::seal(chain, grid::Decision{moment(reading), kilowatts});
        return fmt::format(R"({{"type":"Decision","body":{{"reading_taken_at":{},"kilowatts":{},"shed_percent":0,)"
                           R"("feeder":0,"first_to_shed":0,"chain":{}}}}})",
                           reading, kilowatts, chain);
    }

    grid::Switching switch_meter(int command) {
        grid::Switching switching{command == 2, moment(command)};
        switching.chain = meter.record_chain = grid::seal(meter.record_chain, switching);
        return switching;
    }

    [[nodiscard]] std::string audit_meter() const { return accounts.find_shortfall(0, meter, 100); }

    GridAccounts accounts{{0, 1}, "", false};
    grid::Ledger meter{.readings = 80, .total = 80 * 81 / 2, .set_points = 80, .history = 100};
    std::uint64_t chain = 0;
};

TEST_F(Checker, PassesARightHistory) {
    const std::string first = decide(40);
    const std::string second = decide(80);
    for (const std::size_t console : {0, 1}) {
        EXPECT_EQ(accounts.console_saw(console, 1, first).due, moment(40));
        EXPECT_EQ(accounts.console_saw(console, 2, second).due, moment(80));
    }
    for (const int command : {1, 2}) accounts.device_saw(0, command, switch_meter(command));
    EXPECT_EQ(accounts.awaited(), 0);
    EXPECT_EQ(audit_meter(), "");
    grid::Ledger substation = meter;
    substation.reading_chain = 0;
    substation.record_chain = chain;
    EXPECT_EQ(accounts.find_shortfall(accounts.substation_of(0), substation, 100), "");
}

TEST_F(Checker, KeepsWaitingForADecisionThatNeverArrives) {
    const std::string first = decide(40);
    accounts.console_saw(0, 1, first);
    accounts.console_saw(1, 1, first);
    EXPECT_EQ(accounts.awaited(), 2 + 2);
    EXPECT_THAT(accounts.describe_awaited(), HasSubstr("on a reading of meter/0"));
}

TEST_F(Checker, CatchesASkippedOrRepeatedRecord) {
    const std::string first = decide(40);
    EXPECT_THAT([&] { accounts.console_saw(0, 2, first); }, is_caught("record 2 after record 0"));
    accounts.console_saw(1, 1, first);
    EXPECT_THAT([&] { accounts.console_saw(1, 1, first); }, is_caught("record 1 after record 1"));
}

TEST_F(Checker, CatchesReadersThatDisagree) {
    accounts.console_saw(0, 1, decide(40));
    chain = 0;
    EXPECT_THAT([&] { accounts.console_saw(1, 1, decide(40, 8)); }, is_caught("differ"));
}

TEST_F(Checker, CatchesAHistoryThatWasRewrittenInAFailover) {
    accounts.console_saw(0, 1, decide(40));
    chain = 0;
    decide(40, 8);
    EXPECT_THAT([&] { accounts.console_saw(0, 2, decide(80)); }, is_caught("does not follow"));
}

TEST_F(Checker, CatchesASecondDecisionOnOneReading) {
    accounts.console_saw(0, 1, decide(40));
    EXPECT_THAT([&] { accounts.console_saw(0, 2, decide(40)); }, is_caught("decided twice"));
}

TEST_F(Checker, CatchesARecordThatIsNoDecision) {
    EXPECT_THAT([&] { accounts.console_saw(0, 1, R"({"type":"Decision"})"); }, is_caught("not a decision"));
}

TEST_F(Checker, CatchesACommandThatWasSkipped) {
    EXPECT_THAT([&] { accounts.device_saw(0, 1, switch_meter(2)); }, is_caught("not the command that was next"));
}

TEST_F(Checker, CatchesACommandThatWasDoubled) {
    for (const int command : {1, 2}) accounts.device_saw(0, command, switch_meter(command));
    EXPECT_THAT([&] { accounts.device_saw(0, 3, switch_meter(2)); }, is_caught("more often"));
}

TEST_F(Checker, ReportsALostReadingOrSetPoint) {
    for (const auto count : {&grid::Ledger::readings, &grid::Ledger::set_points}) {
        --(meter.*count);
        EXPECT_THAT(audit_meter(), HasSubstr("79"));
        ++(meter.*count);
    }
}

TEST_F(Checker, CatchesEachWrongFigureInALedger) {
    const auto off_by_one = [&](auto figure) {
        return [this, figure] {
            grid::Ledger wrong = meter;
            ++(wrong.*figure);
            return accounts.find_shortfall(0, wrong, 100);
        };
    };
    EXPECT_THAT(off_by_one(&grid::Ledger::readings), is_caught("counts 81 readings"));
    EXPECT_THAT(off_by_one(&grid::Ledger::set_points), is_caught("81 set points"));
    EXPECT_THAT(off_by_one(&grid::Ledger::total), is_caught("total"));
    EXPECT_THAT(off_by_one(&grid::Ledger::reading_chain), is_caught("order sent"));
    EXPECT_THAT(off_by_one(&grid::Ledger::record_chain), is_caught("does not confirm"));
    EXPECT_THAT(off_by_one(&grid::Ledger::out_of_order), is_caught("out of turn"));
    --meter.history;
    EXPECT_THAT([&] { return audit_meter(); }, is_caught("history"));
}

TEST_F(Checker, AwaitsATimerThatHasStoppedAndCatchesOneThatWasDoubled) {
    const auto audit = [&](std::uint64_t cycles) {
        return accounts.await_timer(accounts.feeder_of(0), {.cycles = cycles}, std::chrono::seconds(10));
    };
    EXPECT_THAT(audit(9), HasSubstr("stopped"));
    EXPECT_THAT(audit(9), HasSubstr("stopped"));
    EXPECT_THAT([&] { return audit(15); }, is_caught("fired 15 times"));
    EXPECT_EQ(audit(10), "");
    EXPECT_EQ(accounts.timers_fired(), 10);
}

TEST(Layout, CheckerAndGridAgreeOnWhoFeedsWhom) {
    for (const bool grouped : {false, true}) {
        const GridAccounts accounts({7, 3}, "north-", grouped);
        for (std::uint32_t meter = 0; meter < accounts.meters(); ++meter) {
            const std::string& feeder = accounts.name(accounts.feeder_of(meter));
            ASSERT_EQ(grid::feeder_of(accounts.name(meter)), feeder);
            ASSERT_EQ(grid::substation_of(feeder), accounts.name(accounts.substation_of(meter)));
        }
    }
    EXPECT_EQ(grid::feeder_of("meter/kitchen"), "feeder/0");
    EXPECT_EQ(grid::feeder_of("meter/home17"), "feeder/home2");
}

}  // namespace
}  // namespace tandem::bench
