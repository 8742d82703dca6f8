#include "gateway/dispatch/fan_out.hpp"

#include <gmock/gmock.h>

#include "rig.hpp"

namespace tandem {
namespace {

struct LongJobs : testing::Test {
    static constexpr ShardId shards = 10;

    LongJobs() {
        Map map;
        map.shards.assign(shards, {.line_ups = {{Epoch{}, {{0, true}, {3, true}, {4, true}}}}});
        dispatcher.set_map(std::make_shared<const Map>(std::move(map)));
        for (ShardId shard = 0; shard < shards; ++shard) dispatcher.deliver(Rig::frame_of(to_gateway::Led{shard, 0}));
    }

    void begin(gateway::Haste haste) {
        gateway::ask_shards(
            dispatcher.calls(), gateway::every_shard(dispatcher.calls()), request::Switch{},
            [this](ShardId shard, const answer::Any& /*answer*/) { finished.push_back(shard); },
            [this](const std::vector<ShardId>& silent) { is_done = silent.empty(); }, haste);
    }

    // Answers the requests that are out, and returns how many they were.
    std::size_t answer_all(const auto& answer) {
        std::size_t count = 0;
        const Buffer sent = std::exchange(dispatcher.outbox(), {});
        wire::for_each_frame<from_gateway::Any>(sent.view(), [&](const from_gateway::Request& request) {
            ++count;
            dispatcher.deliver(Rig::answer_frame(request.id, answer));
        });
        return count;
    }

    Dispatcher dispatcher{shards, 1000};
    std::vector<ShardId> finished;
    bool is_done = false;
};

TEST_F(LongJobs, EveryShardBeginsAtOnceAndAFewGoOnAtATime) {
    begin(gateway::Haste::few_for_each_box);
    EXPECT_EQ(answer_all(answer::Unfinished{}), shards);
    EXPECT_EQ(answer_all(answer::Unfinished{}), 4);
    EXPECT_THAT(finished, testing::IsEmpty());
    while (answer_all(answer::Done{}) != 0) continue;
    EXPECT_THAT(finished, testing::UnorderedElementsAreArray(gateway::every_shard(dispatcher.calls())));
    EXPECT_TRUE(is_done);
}

TEST_F(LongJobs, AllGoOnTogetherInHaste) {
    begin(gateway::Haste::all_at_once);
    for (int round = 0; round < 3; ++round) EXPECT_EQ(answer_all(answer::Unfinished{}), shards);
    EXPECT_FALSE(is_done);
}

}  // namespace
}  // namespace tandem
