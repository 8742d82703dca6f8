#include "gateway/wait_watch.hpp"

#include <gmock/gmock.h>

#include "protocol/gateway_frames.hpp"

namespace tandem::gateway {
namespace {

using namespace std::chrono_literals;

struct Waits : testing::Test {
    struct Client : Caller {
        void on_answer(std::uint64_t /*tag*/, const answer::Any& /*answer*/) override {}
        void on_failure(std::uint64_t /*tag*/, Failure /*failure*/) override {}
    };

    Waits() {
        calls.set_time(start);
        calls.set_primary(0, 0);
        request = calls.call(0, request::Read{"meter/1"}, std::make_shared<Client>());
    }

    void pass(Duration length, bool answers_probes = false, bool is_serving = true) {
        for (const Instant end = calls.now() + length; calls.now() < end;) {
            calls.set_time(calls.now() + WaitWatch::interval);
            calls.tick();
            watch->tick(is_serving);
            const auto on_request = [&](const from_gateway::Request& sent) {
                if (answers_probes && sent.id != request) calls.on_answer(sent.id, answer::Done{});
            };
            wire::for_each_frame<from_gateway::Any>(calls.outbox().view(),
                                                    wire::Overloaded{on_request, [](const auto&) {}});
            calls.outbox().clear();
        }
    }

    Instant start{1h};
    Calls calls{1, 0};
    RequestId request = 0;
    ClientWaits waits;
    std::shared_ptr<WaitWatch> watch =
        std::make_shared<WaitWatch>(calls, Endpoint{}, [this](const ClientWaits& told) { waits = told; });
};

TEST_F(Waits, OutlastTheRequestThatBeganThemAndEndWhenTheShardAnswers) {
    pass(1min);
    EXPECT_THAT(waits.unanswered_since, testing::ElementsAre(std::pair{ShardId{0}, start}));
    pass(11s, true);
    EXPECT_THAT(waits.unanswered_since, testing::IsEmpty());
    EXPECT_EQ(calls.pending(), 0);
}

TEST_F(Waits, DoNotBlameAShardThatAnswersAllButOneRequest) {
    pass(8s, true);
    EXPECT_THAT(waits.unanswered_since, testing::IsEmpty());
    EXPECT_EQ(waits.oldest_request, start);
}

TEST_F(Waits, BlameNoShardFromABoxThatDoesNotServe) {
    pass(2s);
    pass(5s, false, false);
    EXPECT_THAT(waits.unanswered_since, testing::IsEmpty());
    EXPECT_EQ(waits.refusing_since, start);
}

TEST_F(Waits, TellOnceOfAnInputThatRanOutOfTime) {
    ASSERT_TRUE(calls.send_input({.process = "meter/1"}, std::make_shared<Client>(), 0));
    pass(CallLimits().patience - WaitWatch::interval);
    EXPECT_FALSE(waits.has_turned_away);
    pass(WaitWatch::interval);
    EXPECT_TRUE(waits.has_turned_away);
    pass(WaitWatch::interval);
    EXPECT_FALSE(waits.has_turned_away);
}

TEST_F(Waits, FindAStuckShardThatNobodyAsksAndCountNoProbeAsAClient) {
    calls.on_answer(request, answer::Done{});
    const auto map = std::make_shared<Map>();
    map->lanes = 1;
    map->boxes.assign(3, {.state = BoxState::up});
    map->shards.emplace_back().line_ups = {{Epoch{1}, {{0, true, true}, {1, true, true}, {2, true, true}}}};
    calls.set_map(map);
    pass(1s);
    watch->probe_idle(WallTime(1h), false);
    pass(3s);
    EXPECT_THAT(waits.unanswered_since, testing::ElementsAre(std::pair{ShardId{0}, start + 1s}));
    EXPECT_EQ(waits.oldest_request, std::nullopt);

    pass(11s, true);
    EXPECT_THAT(waits.unanswered_since, testing::IsEmpty());
    EXPECT_EQ(calls.waits().sum, 0s);
    watch->probe_idle(WallTime(1h + 1s), false);
    EXPECT_EQ(calls.pending(), 0);
    watch->probe_idle(WallTime(1h + 1s), true);
    EXPECT_EQ(calls.pending(), 1);
}

}  // namespace
}  // namespace tandem::gateway
