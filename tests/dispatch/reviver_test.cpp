#include "gateway/dispatch/reviver.hpp"

#include <gmock/gmock.h>

#include "rig.hpp"

namespace tandem {
namespace {

TEST(Reviver, CopiesNothingFromAShardThatWasEmptiedWhileItWasBeingAsked) {
    Dispatcher dispatcher(2, 1000);
    Reviver reviver(dispatcher, [](const auto&... /*change*/) {});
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

}  // namespace
}  // namespace tandem
