#include "gateway/dispatch/reviver.hpp"

#include <gmock/gmock.h>

#include "base/protocol_12.hpp"
#include "rig.hpp"

namespace tandem {
namespace {

void gather_no_erasures(std::uint64_t /*map_version*/, const OnErasures& done) {
    done(std::vector<LedgerEntry>());
}

TEST(Reviver, CopiesNothingFromAShardThatWasEmptiedWhileItWasBeingAsked) {
    Dispatcher dispatcher(2, 1000);
    Reviver reviver(
        dispatcher, [](const auto&... /*change*/) {}, gather_no_erasures);
    Map map{.boxes = {{.state = BoxState::up}}, .shards = std::vector<ShardPlan>(2)};
    map.later.set_back = {{1, 7}};
    dispatcher.set_map(std::make_shared<Map>(map));
    for (const ShardId shard : {0, 1}) dispatcher.deliver(Rig::frame_of(to_gateway::Led{shard, 0}));
    reviver.tend(0);
    const Buffer sent = std::exchange(dispatcher.outbox(), {});
    ASSERT_FALSE(sent.empty());

    map.later.set_back.push_back({0, 8});
    dispatcher.set_map(std::make_shared<Map>(map));
    wire::for_each_frame<from_gateway::Any>(sent.view(), [&](const from_gateway::Request& request) {
        dispatcher.deliver(Rig::answer_frame(request.id, answer::Modules{}));
    });
    EXPECT_TRUE(dispatcher.outbox().empty());
    reviver.tend(0);
    EXPECT_FALSE(dispatcher.outbox().empty());
}

void expect_stamps_before_the_shard_runs(Protocol protocol) {
    Dispatcher dispatcher(2, 1000);
    std::array<Stamp, 2> latest{stamps_per_restore + 5, 0};
    std::optional<Stamp> when_caught_up;
    Reviver reviver(
        dispatcher, [&](const auto&... /*change*/) { when_caught_up = latest[1]; }, gather_no_erasures);
    Map map{.boxes = {{.state = BoxState::up}}, .shards = std::vector<ShardPlan>(2)};
    map.protocol = protocol;
    map.later.set_back = {{1, 7}};
    dispatcher.set_map(std::make_shared<Map>(map));
    for (const ShardId shard : {0, 1}) dispatcher.deliver(Rig::frame_of(to_gateway::Led{shard, 0}));

    const std::function<answer::Any(ShardId, ByteView)> serve = [&](ShardId shard, ByteView frame) {
        answer::Any answer = answer::Done{};
        const auto on_read = [&](const request::ReadBacklog& read) {
            answer = answer::Backlog{.latest = latest.at(shard) = std::max(latest.at(shard), read.latest)};
        };
        const auto on_raise = [&](const request::RaiseStamps& raise) { on_read({.latest = raise.to}); };
        const auto on_fenced = [&](const request::Fenced& fenced) {
            if (fenced.command.empty()) answer = Fence{};
        };
        wire::for_each_frame<request::Any>(
            frame, wire::Overloaded{
                       [&](const request::Revive& revive) { answer = serve(shard, revive.command); },
                       [&](const request::WhichModules&) { answer = answer::Modules{}; },
                       [&](const request::ListTables&) { answer = answer::TableList{}; },
                       [&](const request::ListConsumers&) { answer = answer::Backlogs{{{.spec = {.name = "audit"}}}}; },
                       [&](const request::ListRefusalQueues&) { answer = answer::Backlogs{}; }, on_read, on_raise,
                       on_fenced, [](const auto&) {}});
        return answer;
    };
    for (reviver.tend(0); !dispatcher.outbox().empty();) {
        const Buffer sent = std::exchange(dispatcher.outbox(), {});
        wire::for_each_frame<from_gateway::Any>(sent.view(), [&](const from_gateway::Request& request) {
            std::visit([&](const auto& answer) { dispatcher.deliver(Rig::answer_frame(request.id, answer)); },
                       serve(request.shard, request.payload));
        });
    }
    EXPECT_EQ(when_caught_up, stamps_per_restore + 5) << protocol;
}

TEST(Reviver, GivesAConsumerItsStampsBeforeTheShardRunsAgain) {
    expect_stamps_before_the_shard_runs(since::revived_refusals - 1);
    expect_stamps_before_the_shard_runs(newest_protocol);
}

}  // namespace
}  // namespace tandem
