// Calls to an outside service while the boxes that make them, and those that hold their askers, fail.
#include "services/payers.hpp"
#include "simulation/story.hpp"
#include "support/known_bug.hpp"

namespace tandem::sim {
namespace {

using payers::Pay;
using payers::Payer;
using payers::Payment;
using CallKind = CallOutcome::Kind;

struct ServiceCalls : testing::Test {
    static Options with_payers() {
        Options options = with_boxes(5, 1 + static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed)));
        options.shards = 4;
        options.module = Module::linked(&module_entry<&payers::define>);
        return options;
    }

    void SetUp() override {
        ASSERT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
    }
    void TearDown() override {
        EXPECT_THAT(cluster.problems(), testing::IsEmpty());
        EXPECT_EQ(cluster.divergences(), 0U);
    }

    // The service pays whatever it then answers.
    void serve(ServicePlace place, const std::function<std::pair<CallKind, Duration>(const Payment&)>& decide) {
        place.name = "market";
        const auto service = [this, decide](const ServiceCall& call) {
            const Payment payment = decode_message<Payment>(call.request).value_or(Payment{});
            keys_of_invoices[{payment.payer, payment.invoice}].insert(call.key.low);
            keys.insert(call.key.low);
            ++attempts;
            const auto [kind, takes] = decide(payment);
            return ServiceAnswer{{kind, encode_message(payers::Receipt{payment.cents})}, takes};
        };
        ASSERT_EQ(cluster.serve(place, service), std::nullopt);
    }

    void send(int payer, const auto& message) { client.send(fmt::format("payer/{}", payer), encode_message(message)); }

    Payer state_of(int payer) { return state_of<Payer>(fmt::format("payer/{}", payer)); }

    template <class State>
    State state_of(const std::string& name) {
        std::optional<State> state;
        client.call(cluster.shard_of(name), request::Read{name}, [&](const answer::Any& any) {
            EXPECT_TRUE(decode_value(std::get<answer::State>(any).state, state.emplace()));
        });
        EXPECT_TRUE(cluster.run_until([&] { return state.has_value(); }));
        return state.value_or(State{});
    }

    [[nodiscard]] BoxId calling_box() const {
        std::string name = "payer/";
        while (cluster.shard_of(name) != hash64("market") % cluster.options().shards) name += 'a';
        return cluster.primary_of(name).value_or(0);
    }

    void inject_fault() {
        Random& random = cluster.world().random();
        const auto box = random.chance(0.5) ? calling_box() : static_cast<BoxId>(random.below(5));
        const std::uint64_t kind = random.below(5);
        if (kind == 0) cluster.power_off(box);
        if (kind == 1) cluster.pause(box, 2s);
        if (kind == 2) cluster.partition({box});
        if (kind == 3) std::ignore = cluster.change(change::SplitShards{cluster.map().shard_count() + 1});
        for (BoxId each = 0; kind == 4 && each < 5; ++each) cluster.power_off(each);
        cluster.run_for(random.between(100ms, 2500ms));
        cluster.end_faults();
        EXPECT_TRUE(cluster.run_until([&] { return cluster.healthy(); }));
    }

    Cluster cluster{with_payers()};
    Client& client = cluster.add_client("operator");
    std::map<std::pair<std::string, int>, std::set<wire::Fixed64>> keys_of_invoices;
    std::set<wire::Fixed64> keys;
    std::size_t attempts = 0;
};

TEST_F(ServiceCalls, EachHasOneKeyAndOneEndThroughEveryFault) {
    const ExpectRarePath rare_path("a call to a service has failed");
    constexpr int payer_count = 12;
    constexpr int rounds = 12;
    serve({}, [&](const Payment& /*payment*/) {
        Random& random = cluster.world().random();
        return std::pair(random.chance(0.3) ? CallKind::failed : CallKind::replied, random.between(1ms, 400ms));
    });
    for (int round = 0; round < rounds; ++round) {
        for (int payer = 0; payer < payer_count; ++payer)
            send(payer, Pay{.count = 3, .timeout_ms = payer % 2 == 0 ? 3'600'000 : 500});
        cluster.run_for(cluster.world().random().between(1ms, 300ms));
        inject_fault();
    }
    cluster.run_for(40s);
    for (int payer = 0; payer < payer_count; ++payer) {
        const Payer state = state_of(payer);
        EXPECT_EQ(state.paid + state.timeouts, 3 * rounds) << payer;
        EXPECT_LE(state.late, state.timeouts) << payer;
        EXPECT_TRUE(payer % 2 == 1 || state.timeouts == 0) << payer;
    }
    EXPECT_EQ(keys.size(), keys_of_invoices.size());
    for (const auto& [invoice, its_keys] : keys_of_invoices) EXPECT_EQ(its_keys.size(), 1U);
}

TEST_F(ServiceCalls, AnAnswerThatTwoBoxesGetAfterTheTimeoutIsLateOnce) {
    serve({}, [](const Payment& /*payment*/) { return std::pair(CallKind::replied, 4s); });
    send(0, Pay{.timeout_ms = 3000});
    cluster.run_for(300ms);
    cluster.pause(calling_box(), 2s);
    cluster.run_for(20s);
    EXPECT_GE(attempts, 2U);
    EXPECT_EQ(state_of(0).timeouts, 1);
    EXPECT_EQ(state_of(0).late, 1);
}

TEST_F(ServiceCalls, OneIsMadeAgainUntilItsTimeoutThoughTheClocksStepPastThat) {
    serve({}, [&](const Payment& /*payment*/) {
        return std::pair(attempts < 4 ? CallKind::failed : CallKind::replied, 200ms);
    });
    send(0, Pay{.timeout_ms = 40'000});
    cluster.run_for(300ms);
    for (BoxId box = 0; box < 5; ++box) cluster.machine(box).clock_error += 1min;
    cluster.run_for(30s);
    EXPECT_EQ(state_of(0).paid, 1);
}

TEST_F(ServiceCalls, AnAnswerThatTakesAsLongAsAnAttemptMayIsLateOnce) {
    serve({}, [](const Payment& /*payment*/) { return std::pair(CallKind::replied, 119s); });
    send(0, Pay{.timeout_ms = 3000});
    cluster.run_for(300ms);
    cluster.pause(calling_box(), 2s);
    cluster.run_for(130s);
    EXPECT_GE(attempts, 2U);
    EXPECT_EQ(state_of(0).timeouts, 1);
    EXPECT_EQ(state_of(0).late, 1);
}

TEST_F(ServiceCalls, ALateAnswerArrivesOnceThoughTheCallingBoxIsCutOffForLongWhileShardsSplit) {
    serve({}, [](const Payment& /*payment*/) { return std::pair(CallKind::replied, 4s); });
    for (int payer = 0; payer < 12; ++payer) send(payer, Pay{.timeout_ms = 1000});
    cluster.run_for(2s);
    cluster.partition({calling_box()});
    cluster.run_for(20s);
    std::ignore = cluster.change(change::SplitShards{8});
    cluster.run_for(130s);
    cluster.end_faults();
    cluster.run_for(20s);
    EXPECT_EQ(attempts, 12U);
    for (int payer = 0; payer < 12; ++payer) EXPECT_EQ(state_of(payer).late, 1) << payer;
}

// The other boxes cannot tell this from the next test, in which the first attempt has paid.
TEST_F(ServiceCalls, OneThatHasTimedOutIsNotMadeAgainWhenTheCallingBoxDies) {
    serve({}, [](const Payment& /*payment*/) { return std::pair(CallKind::failed, 4s); });
    send(0, Pay{.timeout_ms = 1000});
    cluster.run_for(2s);
    cluster.power_off(calling_box());
    cluster.run_for(20s);
    EXPECT_EQ(attempts, 1U);
}

TEST_F(ServiceCalls, ATimeoutSaysThatAPaymentMayHaveBeenMadeThoughTheCallingBoxDies) {
    serve({}, [](const Payment& /*payment*/) { return std::pair(CallKind::replied, 4s); });
    send(0, Pay{.timeout_ms = 1000});
    cluster.run_for(2s);
    cluster.power_off(calling_box());
    cluster.run_for(20s);
    EXPECT_EQ(attempts, 1U);
    EXPECT_EQ(state_of(0).timeouts, 1);
    EXPECT_EQ(state_of(0).unsure, 1);
}

TEST_F(ServiceCalls, OneThatIsSaidToHaveHadNoEffectNeverReachesTheServiceThroughEveryFault) {
    constexpr int payer_count = 120;
    serve({.at_once = 2}, [](const Payment& /*payment*/) { return std::pair(CallKind::failed, 300ms); });
    for (int payer = 0; payer < payer_count; ++payer) {
        send(payer, Pay{.timeout_ms = payer % 2 == 0 ? 3'600'000 : 400});
        cluster.run_for(cluster.world().random().between(1ms, 150ms));
        if (payer % 2 == 0) send(payer, payers::GiveUp{});
        if (payer % 20 == 0) inject_fault();
    }
    cluster.run_for(20s);
    int sure = 0;
    for (int payer = 0; payer < payer_count; ++payer) {
        if (state_of(payer).unsure != 0) continue;
        ++sure;
        EXPECT_FALSE(keys_of_invoices.contains({std::to_string(payer), 1})) << payer;
    }
    EXPECT_GT(sure, 0);
    EXPECT_GT(attempts, 0U);
}

TEST_F(ServiceCalls, OneThatIsEndedInItsOwnEventIsNeverMade) {
    serve({}, [](const Payment& /*payment*/) { return std::pair(CallKind::replied, 1ms); });
    send(0, payers::GiveUp{Pay{}});
    cluster.run_for(2s);
    EXPECT_EQ(attempts, 0U);
    EXPECT_EQ(state_of(0).unsure, 0);
}

TEST_F(ServiceCalls, ThoseThatAnOperatorCancelsTimeOutAtOnce) {
    serve({}, [](const Payment& /*payment*/) { return std::pair(CallKind::failed, 1ms); });
    send(0, Pay{.count = 5});
    cluster.run_for(1s);
    client.call(cluster.shard_of("payer/0"), request::Cancel{"payer/0", ProducerId{1}}, [](const answer::Any&) {});
    cluster.run_for(1s);
    EXPECT_EQ(state_of(0).cancelled, 5);
    EXPECT_EQ(state_of(0).unsure, 5);
    const std::size_t before = attempts;
    cluster.run_for(20s);
    EXPECT_EQ(attempts, before);
    EXPECT_EQ(state_of(0).timeouts, 5);
}

TEST_F(ServiceCalls, ARefusalThatTwoBoxesGetComesOnce) {
    const ExpectRarePath rare_path("a service refuses a call");
    serve({}, [](const Payment& /*payment*/) { return std::pair(CallKind::refused, 4s); });
    send(0, Pay{});
    cluster.run_for(300ms);
    cluster.pause(calling_box(), 2s);
    cluster.run_for(20s);
    EXPECT_GE(attempts, 2U);
    EXPECT_EQ(state_of(0).refusals.size(), 1U);
}

TEST_F(ServiceCalls, ABoxThatWakesFromAPauseStartsNoneOfThoseThatItHeld) {
    serve({.at_once = 2}, [](const Payment& /*payment*/) { return std::pair(CallKind::replied, 2ms); });
    for (int payer = 0; payer < 10; ++payer) send(payer, Pay{.count = 50});
    ASSERT_TRUE(cluster.run_until([&] { return attempts > 200; }));
    cluster.pause(calling_box(), 10s);
    cluster.run_for(9s);
    EXPECT_EQ(keys.size(), 500U);
    const std::size_t before = attempts;
    cluster.run_for(10s);
    EXPECT_EQ(attempts, before);
}

TEST_F(ServiceCalls, ASlowServiceGetsFewAtOnceAndPressesOnlyItsAskers) {
    serve({.at_once = 4, .quota_bytes = 16'000},
          [](const Payment& /*payment*/) { return std::pair(CallKind::replied, 1s); });
    cluster.run_for(1s);
    send(0, Pay{.count = 60});
    cluster.run_for(100ms);
    send(0, Pay{});
    Client& other = cluster.add_client("other");
    for (int payer = 1; payer < 20; ++payer)
        other.send(fmt::format("payer/{}", payer), encode_message(Pay{.count = 0}));
    cluster.run_for(1500ms);
    EXPECT_EQ(attempts, 8U);
    EXPECT_EQ(client.unanswered(), 1U);
    EXPECT_EQ(other.unanswered(), 0U);
    cluster.run_for(20s);
    EXPECT_EQ(state_of(0).paid, 61);
    EXPECT_EQ(attempts, 61U);
}

TEST_F(ServiceCalls, ThoseThatAlwaysFailHoldUpNoOthersAndAServiceThatIsDownIsSpared) {
    serve({}, [](const Payment& payment) {
        return std::pair(payment.cents == 13 ? CallKind::failed : CallKind::replied, 2ms);
    });
    send(0, Pay{.cents = 13, .count = 900});
    cluster.run_for(30s);
    EXPECT_LT(attempts, 35U * 32);
    EXPECT_GT(keys.size(), 400U);
    cluster.run_for(40s);
    for (int payer = 1; payer < 9; ++payer) send(payer, Pay{});
    cluster.run_for(3s);
    for (int payer = 1; payer < 9; ++payer) EXPECT_EQ(state_of(payer).paid, 1);
}

// All its orders have one name.
struct CallsWithOneName : ServiceCalls {
    void open_shop(Duration takes, CallKind first_outcome = CallKind::replied) {
        const auto shop = [=, this](const ServiceCall& call) {
            EXPECT_GE(cluster.world().now(), busy_until) << "attempts with one key overlap";
            busy_until = cluster.world().now() + takes;
            bodies.emplace(call.request);
            const CallKind kind = ++attempts == 1 ? first_outcome : CallKind::replied;
            return ServiceAnswer{{kind, encode_message(payers::Receipt{})}, takes};
        };
        ASSERT_EQ(cluster.serve({.name = "shop"}, shop), std::nullopt);
    }
    void order(int item) { client.send("buyer/a", encode_message(payers::Order{{item}, "the name"})); }
    int paid_after(Duration time) {
        cluster.run_for(time);
        return state_of<payers::Buyer>("buyer/a").paid;
    }

    Instant busy_until;
    std::set<std::string> bodies;
};

TEST_F(CallsWithOneName, ShareAnAttemptIfTheyAreEqual) {
    open_shop(2s);
    for (int count = 0; count < 40; ++count) order(1);
    EXPECT_EQ(paid_after(5s), 40);
    EXPECT_EQ(attempts, 1U);
}

TEST_F(CallsWithOneName, AreAllAnsweredThoughTheyAreVeryManyAndTheFirstAttemptFails) {
    open_shop(500ms, CallKind::failed);
    for (int count = 0; count < 600; ++count) order(1);
    EXPECT_EQ(paid_after(60s), 600);
}

TEST_F(CallsWithOneName, TakeTurnsWithNoPauseIfTheyDiffer) {
    open_shop(20ms);
    for (int item = 0; item < 40; ++item) order(item);
    EXPECT_EQ(paid_after(5s), 40);
    EXPECT_EQ(bodies.size(), 40U);
}

using KnownBugCallsWithOneName = CallsWithOneName;

TEST_F(KnownBugCallsWithOneName, TakeTurnsWithNoPauseIfTheyDifferAndTheServiceIsSlow) {
    open_shop(1s);
    for (int item = 0; item < 40; ++item) order(item);
    KNOWN_BUG(EXPECT_EQ(paid_after(60s), 40));
}

}  // namespace
}  // namespace tandem::sim
