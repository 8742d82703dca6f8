// How a gateway spends a shard's credit, and passes credit on to its clients.
#include <gmock/gmock.h>

#include "rig.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

struct Sender : Outcomes {
    [[nodiscard]] bool takes_credit() const override { return knows_credit; }
    void on_credit(Range /*names*/, std::optional<std::uint32_t> inputs) override {
        credit = inputs ? std::optional(credit.value_or(0) + *inputs) : std::nullopt;
    }

    std::string process;
    std::uint64_t sent = 0;
    bool knows_credit = false;
    std::optional<std::uint32_t> credit;
};

struct CreditTest : testing::Test {
    static std::shared_ptr<Sender> sender_to(std::string process) {
        auto sender = std::make_shared<Sender>();
        sender->process = std::move(process);
        return sender;
    }
    // As many of `count` as its credit allows.
    void send(const std::shared_ptr<Sender>& sender, int count) {
        for (; count > 0 && sender->credit != 0; --count) {
            if (sender->credit) --*sender->credit;
            const std::uint64_t seq = ++sender->sent;
            ASSERT_TRUE(rig.dispatcher.calls().send_input({sender->process, producer_id("p"), seq, "x"}, sender, seq));
        }
    }
    void grant(std::uint32_t inputs, std::optional<RequestId> taken = std::nullopt, bool is_holding = true) {
        rig.dispatcher.deliver(Rig::frame_of(to_gateway::Credit{0, RequestKind::input, taken, inputs, is_holding}));
    }
    // Returns the process of each.
    std::vector<std::string> save_all() {
        std::vector<std::string> processes;
        for (const SentRequest& request : rig.sent()) {
            processes.emplace_back(request.as<request::Input>().process);
            rig.answer(request.id, answer::Saved{});
        }
        return processes;
    }

    Rig rig{{.light_inputs = 2}};
    std::shared_ptr<Sender> flood = sender_to("meter/flood");
};

TEST_F(CreditTest, CallersShareItEquallyHoweverMuchEachOffersAndNothingIsSentTwice) {
    const auto other = sender_to("meter/other");
    grant(10);
    send(flood, 1000);
    send(other, 50);
    save_all();
    for (int round = 0; round < 9; ++round) {
        const std::vector<std::string> saved = save_all();
        EXPECT_EQ(std::ranges::count(saved, flood->process), 5);
        EXPECT_EQ(std::ranges::count(saved, other->process), 5);
    }
    while (!save_all().empty()) {
    }
    EXPECT_THAT(flood->seen, SizeIs(1000));
    EXPECT_THAT(flood->seen, Each(testing::EndsWith("saved")));
    EXPECT_EQ(rig.dispatcher.calls().resends(), 0);
}

TEST_F(CreditTest, ALightCallerPassesTheLineButNeverItsOwnSeries) {
    grant(1);
    send(flood, 4);
    std::vector<SentRequest> sent = rig.sent();
    ASSERT_THAT(sent, SizeIs(3));
    for (const int light : {0, 1}) rig.answer(sent[light].id, answer::Saved{});
    rig.answer(sent[2].id, answer::Saved{});
    send(flood, 1);  // It has two open, but the other is still in line.
    send(sender_to("meter/command"), 1);
    sent = rig.sent();
    ASSERT_THAT(sent, SizeIs(2));
    EXPECT_EQ(sent[0].as<request::Input>().process, "meter/command");
    EXPECT_EQ(sent[0].kind, RequestKind::light_input);
    EXPECT_EQ(sent[1].as<request::Input>().seq, 4);
}

TEST_F(CreditTest, ItComesBackThoughAcknowledgementsAreHeldForARepair) {
    rig.fail_over(false);
    grant(10);
    send(flood, 102);
    std::size_t sent = 0;
    for (std::vector<SentRequest> round = rig.sent(); !round.empty(); round = rig.sent()) {
        sent += round.size();
        grant(10, round.back().id, false);
    }
    EXPECT_EQ(sent, 102);
    EXPECT_THAT(flood->seen, IsEmpty());
}

TEST_F(CreditTest, InputsThatWaitAtThePrimaryAreNotSentAgainButLostOnesAre) {
    send(flood, 3);
    const std::vector<SentRequest> sent = rig.sent();
    for (const int light : {0, 1}) rig.answer(sent.at(light).id, answer::Saved{});
    for (int round = 0; round < 30; ++round, rig.pass(100ms)) grant(10);
    EXPECT_THAT(rig.sent(), IsEmpty());
    EXPECT_TRUE(rig.dispatcher.calls().in_touch(0));
    grant(10, std::nullopt, false);
    rig.pass(100ms);
    EXPECT_THAT(rig.sent(), SizeIs(1));
}

TEST(SlowAnswers, PutOffTheRepeatsToOtherShardsButNotForLong) {
    Rig rig({}, 2);
    Calls& calls = rig.dispatcher.calls();
    const auto caller = std::make_shared<Outcomes>();
    std::uint64_t seq = 0;
    const auto send_to = [&](ShardId shard) {
        std::string process = "meter/";
        while (calls.shard_of(process) != shard) process += 'x';
        EXPECT_TRUE(calls.send_input({process, producer_id(std::to_string(++seq)), 1, "x"}, caller, seq));
        return rig.sent().back().id;
    };
    send_to(0);  // It is lost.
    std::deque<RequestId> slow;
    std::uint64_t resends_in_time = 0;
    for (int step = 0; step < 28; ++step, rig.pass(100ms)) {
        slow.push_back(send_to(1));
        if (step < 9) continue;
        rig.answer(slow.front(), answer::Saved{});
        slow.pop_front();
        if (step == 15) resends_in_time = calls.resends();
    }
    EXPECT_EQ(resends_in_time, 0);
    EXPECT_EQ(calls.resends(), 1);
}

TEST_F(CreditTest, AGrantLapsesAndDoesNotBindTheNextPrimary) {
    grant(1);
    send(flood, 10);
    save_all();
    rig.fail_over();
    rig.sent();
    send(flood, 10);
    EXPECT_THAT(rig.sent(), SizeIs(10));
    grant(1);
    send(flood, 10);
    rig.pass(900ms);
    EXPECT_THAT(rig.sent(), IsEmpty());
    rig.pass(200ms);
    EXPECT_EQ(rig.sent().back().as<request::Input>().seq, 30);
}

TEST_F(CreditTest, AClientKeepsItsBacklogWhileTheShardIsShortAndIsFreedAfterwards) {
    flood->knows_credit = true;
    std::size_t saved = 0;
    for (int round = 0; round < 100; ++round, rig.pass(20ms)) {
        grant(50);
        send(flood, 1000);
        EXPECT_LT(rig.dispatcher.calls().pending(), 1000);
        saved += save_all().size();
    }
    EXPECT_GE(saved, 100 * 50) << "the shard was left idle";
    EXPECT_TRUE(rig.dispatcher.calls().take_turned_away());

    grant(full_credit);
    for (int round = 0; round < 10; ++round, rig.pass(20ms)) {
        send(flood, 5000);
        saved = save_all().size();
    }
    EXPECT_EQ(saved, 5000);
    rig.pass(1500ms);
    EXPECT_EQ(flood->credit, std::nullopt);
    EXPECT_EQ(rig.dispatcher.tick_interval(), std::nullopt);
}

TEST_F(CreditTest, ASplitEndsTheLimitsOnTheOldRange) {
    flood->knows_credit = true;
    grant(1);
    send(flood, 1000);
    EXPECT_EQ(flood->credit, 0);
    Map map = *rig.dispatcher.map();
    map.splits.push_back({0, point_of(flood->process)});
    map.shards.push_back(map.shards[0]);
    rig.dispatcher.set_map(std::make_shared<const Map>(map));
    EXPECT_EQ(flood->credit, std::nullopt);
    rig.sent();
    rig.dispatcher.deliver(Rig::frame_of(to_gateway::Led{1, 2}));
    EXPECT_THAT(save_all(), SizeIs(flood->sent));
}

TEST_F(CreditTest, AnInputThatNeverGetsAnyEndsAsBusyTogetherWithThoseBehindIt) {
    send(flood, 2);
    const std::vector<SentRequest> light = rig.sent();
    grant(0);
    send(flood, 1);
    for (const SentRequest& request : light) rig.answer(request.id, answer::Saved{});
    for (int round = 0; round < 101; ++round, rig.pass(100ms)) {
        grant(0);
        if (round == 90) send(flood, 1);
    }
    EXPECT_THAT(flood->seen, ElementsAre("1 saved", "2 saved", "3 busy", "4 busy"));
    EXPECT_THAT(rig.sent(), IsEmpty());
}

TEST_F(CreditTest, AClientsInputsKeepTheirPlacesInALineThatMovesHoweverSlowly) {
    flood->knows_credit = true;
    const auto over_http = sender_to("meter/http");
    grant(1);
    send(flood, 200);
    send(over_http, 200);
    for (int round = 0; round < 300; ++round, rig.pass(100ms)) {
        grant(1);
        save_all();
    }
    EXPECT_THAT(flood->seen, testing::AllOf(SizeIs(200), Each(testing::EndsWith("saved"))));
    EXPECT_EQ(over_http->seen.back(), "200 busy");
    EXPECT_EQ(rig.dispatcher.calls().resends(), 0);
}

TEST_F(CreditTest, AnInputThatIsHandedBackGoesAheadOfNewerOnes) {
    grant(1);
    for (int meter = 0; meter < 10; ++meter) {
        const std::string process = "meter/" + std::to_string(meter);
        ASSERT_TRUE(rig.dispatcher.calls().send_input({process, producer_id("p"), 1, "x"}, flood, meter));
    }
    const std::vector<SentRequest> sent = rig.sent();
    ASSERT_THAT(sent, SizeIs(3));
    grant(0);
    rig.dispatcher.deliver(Rig::frame_of(to_gateway::Busy{sent.back().id}));
    rig.pass(100ms);
    grant(2);
    EXPECT_THAT(save_all(), ElementsAre("meter/2", "meter/3"));
}

TEST_F(CreditTest, APressedProcessIsOnlyProbedAndThenGetsItsBacklogInGrowingBursts) {
    send(flood, 5000);
    std::size_t tries = 0;
    for (int round = 0; round < 10; ++round, rig.pass(20ms)) {
        const std::vector<SentRequest> sent = rig.sent();
        for (const SentRequest& request : sent)
            &request == sent.data() ? rig.answer(request.id, answer::Busy{}) : rig.answer(request.id, answer::Gap{1});
        tries = sent.size();
    }
    EXPECT_EQ(tries, 1);
    for (int round = 0; round < 7; ++round, rig.pass(20ms)) save_all();
    EXPECT_THAT(flood->seen, SizeIs(5000));
}

TEST_F(CreditTest, ASlowShardIsSentNoFurtherBurstThatWouldOnlyMeetAGap) {
    send(flood, 1000);
    rig.answer(rig.sent().front().id, answer::Busy{});
    for (int round = 0; round < 20; ++round) rig.pass(20ms);
    EXPECT_THAT(rig.sent(), SizeIs(64));
}

TEST(Room, TheLastOfItIsKeptForLightCallers) {
    Rig rig{{.calls = 4096}};
    const auto flood = std::make_shared<Outcomes>();
    std::uint64_t seq = 1;
    while (rig.dispatcher.calls().send_input({"meter/1", producer_id("p"), seq, "x"}, flood, seq)) ++seq;
    EXPECT_TRUE(
        rig.dispatcher.calls().send_input({"meter/1", producer_id("q"), 1, "x"}, std::make_shared<Outcomes>(), 1));
}

}  // namespace
}  // namespace tandem
