// Where the clock has ended a part of an entry must change nothing else about it.
#include "runtime/family.hpp"
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class OutOfTime : public StoryOfBoth {
protected:
    std::vector<std::string> start_in_first_shard(int count, const std::vector<Action>& script = {}) {
        std::vector<std::string> names;
        for (int key = 0; std::ssize(names) < count; ++key) {
            const std::string name = "w/member" + std::to_string(key);
            if (first_shard_of(name, shard_count) == 0) rig.run(names.emplace_back(name), script);
        }
        std::ranges::sort(names);
        return names;
    }
    // Returns a receiver whose turn is far off.
    std::string leave_slow_broadcast_as_mail(const std::vector<Action>& its_script) {
        rig.pass(2s);
        std::string last = start_in_first_shard(600).back();
        rig.run(last, its_script);
        rig.run(c, {{broadcast, 0, "w/member"}, {toil, 40'000}, {add, 1}});
        rig.ask(0, request::OpenCut{.cut = CutId{1}});
        for (int tick = 0; tick < 4; ++tick) rig.tick(0);
        return last;
    }
};

// An entry that has failed has no transcript, so its next run may come to another event at the same step.
TEST_P(OutOfTime, AParkHitsOnlyTheEventThatFailed) {
    Rig failed(first_version, GetParam());
    for (Rig* const each : {&failed, &rig}) each->run(a, {});
    failed.run(a, {{fail}});
    rig.shards[0].parks = failed.shards[0].parks;
    rig.drops_notes = true;
    rig.restart(0);
    ASSERT_EQ(rig.shards[0].parks.at(0).step.index, rig.shards[0].position.index + 1);
    rig.run(a, {{add, 1}});
    EXPECT_EQ(rig.state(a).total, 1);
}

TEST_P(OutOfTime, AnEventBehindATickFailsAtOneStepWhereverTheTickEnds) {
    const std::vector<std::string> busy = start_in_first_shard(60);
    rig.run(a, {{send_each, 40, a}});
    for (const std::string& name : busy) rig.run(name, {{send_each, 40, name}, {toil, 1000}});
    rig.tick(0);
    Buffer input;
    wire::put_frame<request::Any>(input, request::Input{a, rig.fresh_key(), 0, encode_message(Script{{{fail}}})});
    Buffer events;
    wire::put_frame<event::Any>(events, event::Tick{rig.shards[0].agenda});
    wire::put_frame<event::Any>(events, event::Request{{}, 1'000'000, input.view()});
    rig.append(0, events.view());
    ASSERT_THAT(rig.shards[0].parks, SizeIs(1));

    // With more time, as on a node that has just started.
    Rig::Shard& shard = rig.shards[0];
    Family fresh(shard.snapshot, shard.snapshot_position, rig.now);
    for (const std::string& bytes : shard.entries) {
        runtime::Turn turn{fresh.parent, fresh.workspace, nullptr, shard.parks};
        ASSERT_NO_THROW(runtime::execute(turn, wire::Reader(bytes).get<Entry>()));
    }
    EXPECT_THAT(fresh.parent.parked, ElementsAre(a));
}

TEST_P(OutOfTime, AFollowerEndsOverdueBroadcastsWhereItsPrimaryDidWhateverTheirSalts) {
    start_in_first_shard(600);
    rig.run(c, {{broadcast, 0, "w/member"}, {add, 1}});
    rig.run(c, {{broadcast, 0, "w/member"}, {toil, 10'000}});
    Buffer request;
    wire::put_frame<request::Any>(request, request::OpenCut{.cut = CutId{1}});
    Buffer events;
    wire::put_frame<event::Any>(events, event::Request{{}, 1, request.view()});
    const std::string snapshot = rig.snapshot_of(0, true);
    const Position position = rig.shards[0].position;

    std::optional<std::string> transcript;
    const auto events_run = [&] {
        runtime::Workspace workspace(NodeOptions{.shard_count = shard_count,
                                                 .first_module = first_version,
                                                 .modules = test_module,
                                                 .handler_time = &handler_time()});
        runtime::ShardState shard;
        runtime::load_snapshot(shard, snapshot, workspace);
        // As in a split's child, whose log begins again at 1.
        std::swap(shard.broadcasts->pending.at(0).salt, shard.broadcasts->pending.at(1).salt);
        runtime::Turn turn{shard, workspace, nullptr, {}, transcript};
        runtime::execute(turn, {0, {position.term, position.index + 1}, {}, rig.now, events.view()});
        if (!transcript) transcript = workspace.transcriber.written();
        return shard.digests.count();
    };
    const std::uint64_t on_primary = events_run();
    EXPECT_EQ(events_run(), on_primary);
}

TEST_P(OutOfTime, AnInputDoesNotWaitForTheOtherReceiversOfAVerySlowBroadcast) {
    const std::string last = leave_slow_broadcast_as_mail({});
    if (GetParam() != oldest_protocol) rig.run(a, {{toil, 60'000}});  // Or there would be time for it at once.
    ASSERT_TRUE(is<answer::Busy>(rig.run(last, {})));
    for (int tick = 0; tick < 3; ++tick) rig.tick(0);
    EXPECT_TRUE(is<answer::Saved>(rig.run(last, {})));
}

TEST_P(OutOfTime, NorDoesATimer) {
    const std::string last = leave_slow_broadcast_as_mail({{after, 100}, {add, 10}});
    rig.pass(600ms);
    EXPECT_EQ(rig.state(last).total, 11);
}

INSTANTIATE_TEST_SUITE_P(, OutOfTime, both_protocols);

}  // namespace
}  // namespace tandem::rig
