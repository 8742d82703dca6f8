#include "gateway/dispatch/cut_taker.hpp"

#include <gmock/gmock.h>

#include "rig.hpp"

namespace tandem {
namespace {

TEST(CutTaker, BacksUpShardsThatRunOneModuleThoughOneHasMissedAnEarlierOne) {
    const std::vector<ModuleHash> all{ModuleHash{1}, ModuleHash{2}, ModuleHash{3}};
    const std::vector<ModuleHash> fewer{ModuleHash{1}, ModuleHash{3}};
    Dispatcher dispatcher(2, 1000);
    for (const ShardId shard : {0, 1}) dispatcher.deliver(Rig::frame_of(to_gateway::Led{shard, 0}));
    gateway::TakenCut taken{.layout = Layout(2), .problem = "it has not ended"};
    gateway::take_cut(dispatcher, {}, {}, [&](const gateway::TakenCut& cut) { taken = cut; });
    while (!dispatcher.outbox().empty()) {
        const Buffer sent = std::exchange(dispatcher.outbox(), {});
        wire::for_each_frame<from_gateway::Any>(sent.view(), [&](const from_gateway::Request& request) {
            dispatcher.deliver(Rig::answer_frame(request.id, answer::Cut{.modules = request.shard == 0 ? all : fewer}));
        });
    }
    EXPECT_EQ(taken.problem, "");
    EXPECT_EQ(taken.modules, all);
}

TEST(CutTaker, DatesACutByItsShardsAndNotByItsSeal) {
    using std::chrono::seconds;
    Dispatcher dispatcher(2, 1000);
    for (const ShardId shard : {0, 1}) dispatcher.deliver(Rig::frame_of(to_gateway::Led{shard, 0}));
    WallTime taken;
    gateway::take_cut(dispatcher, {}, {}, [&](const gateway::TakenCut& cut) { taken = cut.time; });
    for (const int step_began : {100, 200, 300}) {  // The opening, the cut and the seal.
        const Buffer sent = std::exchange(dispatcher.outbox(), {});
        wire::for_each_frame<from_gateway::Any>(sent.view(), [&](const from_gateway::Request& request) {
            dispatcher.deliver(Rig::frame_of(to_gateway::Committed{WallTime(seconds(step_began - request.shard))}));
            dispatcher.deliver(Rig::answer_frame(request.id, answer::Cut{}));
        });
    }
    EXPECT_EQ(taken, WallTime(seconds(200)));
}

TEST(CutTaker, WaitsForASlowHandOverAndNamesOneThatNeverEnds) {
    for (const int seconds : {9, 60}) {
        Rig rig;
        rig.begin_split();
        std::string problem = "it has not ended";
        gateway::take_cut(rig.dispatcher, {}, {}, [&](const gateway::TakenCut& cut) { problem = cut.problem; });
        rig.turn_all_away_for(std::chrono::seconds(seconds));
        for (int step = 0; step < 20; ++step) {
            for (const SentRequest& request : rig.sent()) rig.answer(request.id, answer::Cut{});
            rig.pass(std::chrono::milliseconds(50));
        }
        EXPECT_THAT(problem, testing::MatchesRegex(seconds == 9 ? "^$" : "shard 0 is in a split.*"));
    }
}

}  // namespace
}  // namespace tandem
