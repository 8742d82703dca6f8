#include <gmock/gmock.h>

#include <tandem/tandem.hpp>
#include <tandem/test_kit.hpp>

namespace {

using namespace std::chrono_literals;
using tandem::Context;
using tandem::TestCluster;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct Deposit {
    std::int64_t amount = 0;
};
TANDEM_FIELDS(Deposit, amount)
struct Balance {
    std::int64_t amount = 0;
    std::uint64_t receipt = 0;
};
TANDEM_FIELDS(Balance, amount, receipt)
struct Statement {
    std::string text;
};
TANDEM_FIELDS(Statement, text)
struct Close {};
TANDEM_FIELDS(Close)

struct Account {
    std::int64_t balance = 0;

    void on(Context& ctx, const Deposit& deposit) {
        if (deposit.amount < 0) throw std::range_error("overdrawn");
        if (balance == 0) ctx.after(24h * 30, Close{});
        balance += deposit.amount;
        ctx.reply(Balance{balance, ctx.random()});
        ctx.send("bank/main", deposit);
    }
    static void on(Context& ctx, const Statement& statement) { ctx.emit(statement); }
    static void on(Context& ctx, const Close& /*close*/) { ctx.exit(); }
};
TANDEM_FIELDS(Account, balance)

struct Bank {
    std::int64_t total = 0;

    void on(Context& ctx, const Deposit& deposit) {
        total += deposit.amount;
        ctx.watch(ctx.sender());
    }
    static void on(Context& ctx, const tandem::Exited& exited) { ctx.emit(exited); }
};
TANDEM_FIELDS(Bank, total)

void define(tandem::Types& types) {
    types.process<Account, Deposit, Statement, Close>("account");
    types.process<Bank, Deposit>("bank");
}
constexpr tandem::abi::Entry bank = &tandem::module_entry<&define>;

auto fails_with(const char* cause) {
    return ThrowsMessage<std::runtime_error>(HasSubstr(cause));
}

TEST(TestKit, EveryDepositCountsOnceThroughKillsRestartsAndAPause) {
    for (std::uint64_t seed = 1; seed <= 5; ++seed) {
        TestCluster cluster(bank, {.seed = seed});
        for (int round = 0; round < 3; ++round) {
            for (int account = 0; account < 10; ++account)
                cluster.submit("account/" + std::to_string(account), Deposit{1});
            cluster.run_for(3ms);
            const int box = cluster.primary_of("bank/main");
            round == 1 ? cluster.pause(box, 2s) : cluster.kill(box);
            cluster.run_for(5s);
            cluster.restart(box);
        }
        cluster.run_until_saved();
        EXPECT_EQ(cluster.state<Bank>("bank/main").total, 30) << "seed " << seed;
    }
}

TEST(TestKit, SeedDecidesTheRun) {
    const auto receipt = [](std::uint64_t seed) {
        return TestCluster(bank, {.seed = seed}).call<Balance>("account/a", Deposit{1}).receipt;
    };
    EXPECT_EQ(receipt(1), receipt(1));
    EXPECT_NE(receipt(1), receipt(2));
}

TEST(TestKit, SkippingAMonthFiresItsTimerAndNoSooner) {
    TestCluster cluster(bank);
    cluster.submit("account/a", Deposit{1});
    cluster.skip(24h * 30 - 1min);
    EXPECT_TRUE(cluster.is_running("account/a"));
    cluster.skip(2min);
    EXPECT_FALSE(cluster.is_running("account/a"));
    EXPECT_EQ(cluster.output<tandem::Exited>("bank/main").at(0).name, "account/a");
}

TEST(TestKit, OutputLargerThanOneAnswerIsReadWhole) {
    TestCluster cluster(bank);
    for (char letter = 'a'; letter <= 'j'; ++letter)
        cluster.submit("account/a", Statement{std::string(100'000, letter)});
    cluster.run_until_saved();
    std::string first_letters;
    for (const Statement& statement : cluster.output<Statement>("account/a")) first_letters += statement.text.front();
    EXPECT_EQ(first_letters, "abcdefghij");
}

TEST(TestKit, HandlerThatThrowsParksOnlyItsProcess) {
    TestCluster cluster(bank);
    EXPECT_THAT([&] { cluster.call<Balance>("account/a", Deposit{-1}); }, fails_with("overdrawn"));
    EXPECT_THAT(cluster.why_parked("account/a").value_or(""), HasSubstr("overdrawn"));
    EXPECT_EQ(cluster.call<Balance>("account/b", Deposit{2}).amount, 2);
}

TEST(TestKit, MistakeInATestIsExplained) {
    TestCluster cluster(bank, {.seed = 9, .boxes = 3});
    EXPECT_THAT([&] { cluster.submit("acount/a", Close{}); }, fails_with("no process type \"acount\""));
    EXPECT_THAT([&] { cluster.submit("bank/main", Close{}); }, fails_with("does not accept \"Close\""));
    EXPECT_THAT([&] { cluster.call<Close>("account/a", Deposit{1}); }, fails_with("another type: Balance"));
    EXPECT_THAT([&] { cluster.state<Account>("account/none"); }, fails_with("is not running"));
    EXPECT_THAT([&] { cluster.kill(3); }, fails_with("there is no box 3"));
    cluster.kill(0);
    cluster.submit("account/a", Deposit{1});
    EXPECT_THAT([&] { cluster.run_until_saved(); }, fails_with("too many boxes down? (seed 9)"));
}

}  // namespace
