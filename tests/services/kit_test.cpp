// What a handler sees of a service, on the test kit's simulated cluster.
#include <gmock/gmock.h>

#include <tandem/test_kit.hpp>

#include "module/module.hpp"
#include "services/payers.hpp"

namespace payers {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Optional;

struct ServiceAsks : testing::Test {
    ServiceAsks() {
        cluster.serve<Payment>("market", [this](const tandem::ServiceAttempt& attempt, const Payment& payment) {
            keys.push_back(attempt.key);
            if (attempt.path == "/closed" && is_up) throw tandem::ServiceRefusal("no such account");
            return is_up ? std::optional(Receipt{payment.cents}) : std::nullopt;
        });
    }

    Payer payer() { return cluster.state<Payer>("payer/a"); }
    [[nodiscard]] std::size_t distinct_keys() const { return std::set(keys.begin(), keys.end()).size(); }

    tandem::TestCluster cluster{&tandem::module_entry<&define>};
    std::vector<std::string> keys;
    bool is_up = true;
};

TEST_F(ServiceAsks, AreAnsweredAtOnceAndMadeOnce) {
    cluster.run_for(2s);
    cluster.submit("payer/a", Pay{.cents = 7});
    cluster.run_for(100ms);
    EXPECT_EQ(payer().cents, 7);
    cluster.run_for(10s);
    EXPECT_EQ(keys.size(), 1U);
}

TEST_F(ServiceAsks, ThatAreRefusedAfterAnUnansweredAttemptMayHaveTakenEffect) {
    cluster.submit("payer/a", Pay{.to = "market/closed"});
    cluster.run_for(2s);
    is_up = false;
    cluster.submit("payer/a", Pay{.to = "market/closed"});
    cluster.run_for(2s);
    is_up = true;
    cluster.run_for(10s);
    EXPECT_THAT(payer().refusals, ElementsAre(testing::EndsWith("no such account"),
                                              testing::EndsWith("(the call may have taken effect)")));
}

// So no call that a restore loses or reorders can change another's key.
TEST_F(ServiceAsks, ThatNameThemselvesHaveOneKeyWhateverCameBefore) {
    cluster.serve<Order>("shop", [this](const tandem::ServiceAttempt& attempt, const Order& /*order*/) {
        keys.push_back(attempt.key);
        return std::optional(Receipt{});
    });
    const auto key_of = [this](std::string_view buyer, const Order& order) {
        cluster.submit(buyer, order);
        cluster.run_for(2s);
        return keys.back();
    };
    const std::string first = key_of("buyer/a", {{1, 2}, "one"});
    EXPECT_NE(key_of("buyer/a", {{1, 2}, "two"}), first);
    EXPECT_NE(key_of("buyer/b", {{1, 2}, "one"}), first);
    EXPECT_EQ(key_of("buyer/a", {{3}, "one"}), first);
    const std::string unnamed = key_of("buyer/a", {{1}, ""});
    EXPECT_NE(key_of("buyer/a", {{1}, ""}), unnamed);

    for (int repeat = 0; repeat < 3; ++repeat) cluster.submit("buyer/c", Order{{1}, "all at once"});
    cluster.run_for(5s);
    EXPECT_EQ(cluster.state<Buyer>("buyer/c").paid, 3);
}

TEST_F(ServiceAsks, AreTriedAgainUnderOneKeyWithGrowingPausesUntilTheTimeout) {
    is_up = false;
    cluster.submit("payer/a", Pay{.timeout_ms = 20'000});
    cluster.run_for(21s);
    const std::size_t attempts = keys.size();
    EXPECT_THAT(attempts, testing::AllOf(testing::Gt(5U), testing::Lt(15U)));
    EXPECT_EQ(distinct_keys(), 1U);
    is_up = true;
    cluster.run_for(40s);
    EXPECT_EQ(keys.size(), attempts);
    EXPECT_EQ(payer().timeouts, 1);
    EXPECT_EQ(payer().paid + payer().late, 0);
}

TEST_F(ServiceAsks, AreNotTriedAgainAfterACancellationOrAnExit) {
    is_up = false;
    cluster.submit("payer/a", Pay{});
    cluster.submit("payer/b", Pay{});
    cluster.run_for(1s);
    cluster.submit("payer/a", CallOff{});
    cluster.submit("payer/b", CallOff{.exits = true});
    cluster.run_for(100ms);
    keys.clear();
    cluster.run_for(40s);
    EXPECT_THAT(keys, testing::IsEmpty());
}

TEST_F(ServiceAsks, HaveNewKeysThoughALaterLifeAsksTheSame) {
    cluster.run_for(1s);
    for (int life = 0; life < 3; ++life) {
        cluster.submit("payer/a", Pay{});
        cluster.run_for(1s);
        cluster.submit("payer/a", CallOff{.exits = true});
        cluster.skip(1h);
    }
    EXPECT_EQ(distinct_keys(), 3U);
}

TEST_F(ServiceAsks, ARefusalComesOnceAndEndsTheAskOnlyForAHandlerThatTakesThePurpose) {
    const Pay doomed{.cents = 5, .timeout_ms = 5000, .to = "market/closed"};
    cluster.submit("payer/a", doomed);
    cluster.submit("careful/a", doomed);
    cluster.run_for(10s);
    EXPECT_EQ(keys.size(), 2U);
    EXPECT_THAT(payer().refusals, ElementsAre("Payment to market/closed: no such account"));
    EXPECT_EQ(payer().timeouts, 1);
    EXPECT_EQ(cluster.state<Careful>("careful/a").refused_cents, 5);
    EXPECT_EQ(cluster.state<Careful>("careful/a").timeouts, 0);
}

TEST_F(ServiceAsks, WaitForAServiceThatIsNotSetAndHoldUpNoOther) {
    cluster.submit("payer/a", Pay{.cents = 100, .to = "bank/pay"});
    cluster.submit("payer/a", Pay{.cents = 1});
    cluster.run_for(10s);
    EXPECT_EQ(payer().cents, 1);
    cluster.serve<Payment>("bank", [](const auto&, const Payment& paid) { return std::optional(Receipt{paid.cents}); });
    cluster.run_for(1s);
    EXPECT_EQ(payer().cents, 101);
}

TEST_F(ServiceAsks, ThatAreMalformedParkTheAskerWithTheReason) {
    const std::map<std::string, std::string> mistakes{{"market", "a slash"},
                                                      {"market/../admin", "cannot have . or .."},
                                                      {"market/" + std::string(300, 'a'), "at most"},
                                                      {"markt/pay", "no process type"}};
    for (const auto& [to, words] : mistakes) {
        const std::string name = "payer/" + words;
        cluster.submit(name, Pay{.to = to});
        cluster.run_for(2s);
        EXPECT_THAT(cluster.why_parked(name), Optional(HasSubstr(words)));
    }
    EXPECT_THAT(keys, testing::IsEmpty());
}

void define_clash(tandem::Types& types) {
    define(types);
    types.service<Payment, Receipt>("payer");
}

TEST(ServiceDeclarations, CannotHaveTheNameOfAProcessType) {
    EXPECT_THAT([] { tandem::Module::linked(&tandem::module_entry<&define_clash>); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr("both a service and a type of process")));
}

}  // namespace
}  // namespace payers
