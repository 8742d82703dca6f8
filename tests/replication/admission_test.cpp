// Inputs that come faster than a primary's node runs them.
#include <gmock/gmock.h>

#include <random>

#include "protocol/requests.hpp"
#include "replication/log/allowance.hpp"
#include "replication/log/replay_debt.hpp"
#include "replication/stepped_shard.hpp"

namespace tandem {
namespace {

using testing::IsEmpty;

// Box 4 stands for a gateway. It takes no turns, so what it is sent stays in its inbox.
struct AdmissionTest : testing::Test {
    static constexpr BoxId gateway = 4;

    AdmissionTest() { shard.boxes[gateway].lane_is_busy = true; }

    void send(std::size_t count, ByteView text, RequestKind kind = RequestKind::input, BoxId from = gateway) {
        Buffer packet;
        for (; count > 0; --count) wire::put_frame<peer::Any>(packet, peer::Request{0, ++last_id, text, kind});
        shard.boxes[0].inbox.emplace_back(from, packet.view());
    }
    template <class Frame>
    std::vector<Frame> heard() {
        std::vector<Frame> frames;
        for (const auto& [from, packet] : shard.boxes[gateway].inbox) {
            wire::for_each_frame<peer::Any>(
                packet, wire::Overloaded{[&](const Frame& frame) { frames.push_back(frame); }, [](const auto&) {}});
        }
        return frames;
    }
    [[nodiscard]] const std::string& run_so_far() const { return shard.boxes[0].state; }

    stepped::Shard shard{{0, 1, 2}};
    const std::size_t allowance = Tuning().first_inputs;
    std::uint64_t last_id = 0;
};

TEST_F(AdmissionTest, AShardThatKeepsUpSaysNothingOfCredit) {
    send(100, "a");
    shard.run();
    EXPECT_EQ(run_so_far().size(), 100);
    EXPECT_THAT(heard<peer::Credit>(), IsEmpty());
}

TEST_F(AdmissionTest, InputsWaitForALateNodeGatewayByGatewayAndALightOnePassesThem) {
    shard.boxes[0].node_stuck = true;
    send(allowance + 3, "a");
    send(2, "b", RequestKind::input, 3);
    send(1, "c", RequestKind::light_input);
    shard.run(400);
    EXPECT_LT(heard<peer::Credit>().back().inputs, full_credit / 2);
    EXPECT_TRUE(heard<peer::Credit>().back().is_holding);

    shard.boxes[0].node_stuck = false;
    shard.run(1000);
    EXPECT_EQ(run_so_far(), std::string(allowance, 'a') + "cababa");
    EXPECT_THAT(heard<peer::Busy>(), IsEmpty());
    EXPECT_EQ(heard<peer::Credit>().back().inputs, full_credit);
    shard.boxes[gateway].inbox.clear();
    shard.run();
    EXPECT_THAT(heard<peer::Credit>(), IsEmpty());
}

TEST_F(AdmissionTest, ABacklogFarBeyondItsCreditGoesBackToItsGateway) {
    shard.boxes[0].node_stuck = true;
    shard.boxes[1].lane_is_busy = shard.boxes[2].lane_is_busy = true;  // Or a backup would be handed the shard.
    send(allowance + 5000, "a");
    shard.run(2900);
    EXPECT_THAT(heard<peer::Busy>(), IsEmpty()) << "a stall has nothing sent twice";
    shard.run(300);
    EXPECT_EQ(heard<peer::Busy>().size(), 5000);

    send(1, "b");
    shard.boxes[0].node_stuck = false;
    shard.run(100);
    EXPECT_EQ(run_so_far(), std::string(allowance, 'a') + "b");
}

TEST_F(AdmissionTest, ABacklogBehindAnInputThatWasTurnedAwayGoesBackSoon) {
    shard.boxes[0].turns_away = true;
    shard.boxes[1].disk_stuck = true;  // The answer leaves once the backlog has come.
    send(1, "a");
    shard.run(20);
    for (stepped::Box& box : shard.boxes) box.node_stuck = true;
    send(allowance + 1 + 5000, "a");  // The first has earned one more.
    shard.run(10);
    shard.boxes[1].disk_stuck = false;
    shard.run(270);
    EXPECT_THAT(heard<peer::Busy>(), IsEmpty()) << "a short stall has nothing sent twice";
    shard.run(500);
    EXPECT_EQ(heard<peer::Busy>().size(), 5000);
}

TEST_F(AdmissionTest, AGatewayThatOverflowsWhatCanBeHeldLosesItsCreditAtOnce) {
    for (stepped::Box& box : shard.boxes) box.node_stuck = true;
    send(allowance, "a");
    send(40, std::string(1U << 20U, 'a'));
    shard.run(150);
    ASSERT_THAT(heard<peer::Busy>(), testing::Not(IsEmpty()));
    EXPECT_EQ(heard<peer::Credit>().back().inputs, 0);

    for (stepped::Box& box : shard.boxes) box.node_stuck = false;
    shard.run(500);
    EXPECT_GT(heard<peer::Credit>().back().inputs, 0);
}

TEST_F(AdmissionTest, ANodeThatKeepsStallingTakesAllThatComes) {
    for (int stall = 0; stall < 40; ++stall) {
        send(allowance, "a");
        shard.boxes[0].node_stuck = true;
        shard.run(80);
        shard.boxes[0].node_stuck = false;
        shard.run(5);
    }
    EXPECT_EQ(run_so_far().size(), 40 * allowance);
}

TEST(Allowance, SettlesAtWhatTheNodeRunsInTheTimeGiven) {
    using namespace std::chrono_literals;
    Allowance allowance{Tuning()};
    for (const Duration each : {1us, 500us, 10us}) {
        for (int round = 0; round < 16; ++round)
            allowance.on_run(allowance.inputs(), allowance.inputs() * each, 50ms, false);
        EXPECT_NEAR(allowance.inputs() * each / 1ms, 50, 1);
    }
    for (int round = 0; round < 1000; ++round) allowance.on_run(0, 10ms, 50ms, true);
    EXPECT_EQ(allowance.inputs(), Tuning().first_inputs) << "timers that it keeps up with cost a later burst nothing";
}

TEST_F(AdmissionTest, AGatewayIsNotRefusedForTheBacklogOfAnother) {
    for (stepped::Box& box : shard.boxes) box.node_stuck = true;
    send(allowance, "a", RequestKind::input, 3);
    send(40, std::string(1U << 20U, 'a'), RequestKind::input, 3);
    send(1, "b");
    shard.run(150);
    EXPECT_THAT(heard<peer::Busy>(), IsEmpty());
}

TEST(ReplayDebt, CountsAsTheTimeToReplayAndIsBorrowedOnlyOnce) {
    using namespace std::chrono_literals;
    const Tuning tuning;
    ReplayDebt debt(tuning);
    Instant now;
    debt.on_fed(LogIndex{1}, 10'000);
    debt.on_executed(LogIndex{1}, 10ms, now);
    debt.on_fed(LogIndex{2}, 100'000);
    EXPECT_FALSE(debt.is_too_large(1s, now));
    EXPECT_TRUE(debt.is_too_large(2s, now));
    EXPECT_TRUE(debt.is_too_large(1s, now + 1s)) << "its node is silent";
    EXPECT_TRUE(debt.borrows(true, 100'000, now));
    EXPECT_FALSE(debt.borrows(true, 200'000, now));
    debt.on_fed(LogIndex{3}, 500'000);
    EXPECT_TRUE(debt.is_too_large(1s, now));

    debt.on_executed(LogIndex{3}, 600ms, now += 1s);
    EXPECT_FALSE(debt.borrows(true, 1, now));
    EXPECT_FALSE(debt.borrows(false, 1, now));
    EXPECT_TRUE(debt.borrows(true, 1, now));
    EXPECT_FALSE(debt.borrows(true, 1, now + 1500ms));
}

TEST_F(AdmissionTest, AShardThatRefusesEveryInputGrantsLittleCredit) {
    shard.set_back();
    send(100, "a");
    shard.run(150);
    EXPECT_EQ(heard<peer::Busy>().size(), 100);
    EXPECT_EQ(heard<peer::Credit>().front().inputs, Tuning().least_inputs);
}

TEST_F(AdmissionTest, AMessageThatFindsTheLogFullIsTakenWithoutBeingSentAgain) {
    std::string noise(Tuning().tail_that_stops + 1, '\1');
    std::generate(noise.begin() + 1, noise.end(), std::minstd_rand(1));
    for (stepped::Box& box : shard.boxes) box.disk_stuck = true;
    SendNumber number = 0;
    for (const ByteView parcel : {ByteView(noise), ByteView("\1the next letter")}) {
        Buffer packet;
        wire::put_frame<peer::Any>(packet, peer::Message{0, 0, ++number, 0, parcel});
        shard.boxes[0].inbox.emplace_back(0, packet.view());
        shard.run(10);
    }
    for (stepped::Box& box : shard.boxes) box.disk_stuck = false;
    shard.run(500);
    EXPECT_NE(shard.boxes[0].disk.entries.rfind("the next letter"), std::string::npos);
}

TEST_F(AdmissionTest, AfterALongTranscriptTheOtherProcessesHaveAnEntryToThemselves) {
    const auto input_to = [](ByteView process) {
        Buffer input;
        wire::put_frame<request::Any>(input, request::Input{process});
        return std::string(input.view());
    };
    const std::string loud = input_to("cell/loud");
    const std::string quiet = input_to("cell/quiet");
    shard.boxes[0].transcribes = true;
    shard.boxes[0].next_transcript.assign(Tuning().tail_that_stops + 1, 'x');
    send(1, loud);
    while (run_so_far().empty()) shard.run(5);
    send(1, loud);
    send(1, quiet);
    shard.run(500);
    EXPECT_EQ(run_so_far(), loud + quiet);
    EXPECT_EQ(heard<peer::Busy>().size(), 1);

    send(1, loud);
    shard.run(100);
    EXPECT_EQ(run_so_far(), loud + quiet + loud);
}

TEST_F(AdmissionTest, ALightInputGetsThroughThoughEveryBackupIsFarBehind) {
    shard.boxes[1].node_stuck = shard.boxes[2].node_stuck = true;
    send(1, "a");
    shard.run(1000);
    send(1, "b");
    send(1, "c", RequestKind::light_input);
    shard.run(100);
    EXPECT_EQ(run_so_far(), "ac");
    send(1000, "d", RequestKind::light_input);
    shard.run(100);
    EXPECT_LT(run_so_far().size(), 50);
}

TEST_F(AdmissionTest, CreditComesBackWhileAcknowledgementsWaitForACopy) {
    shard.boxes[3].saves_stuck = true;
    shard.cut_off = {2};
    shard.line_up({0, 1, 3});
    shard.run();
    send(10, "a");
    shard.run(100);
    EXPECT_EQ(heard<peer::Answer>().size(), 10) << "only the records have left";
    const std::vector<peer::Credit> credits = heard<peer::Credit>();
    EXPECT_TRUE(std::ranges::any_of(credits, [&](const peer::Credit& credit) { return credit.taken == last_id; }));
}

}  // namespace
}  // namespace tandem
