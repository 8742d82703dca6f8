#include <random>

#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

TEST(Digests, ADifferentOutputIsFoundAfterTheLastEventAndNamed) {
    Rig rig;
    for (int nth = 0; nth < 9; ++nth) rig.run(name_on(0, nth), {{nth == 4 ? emit_unsteady : emit, 1}});
    rig.pass(400ms);
    EXPECT_THAT(rig.divergences,
                ElementsAre("what " + name_on(0, 4) + " did on Script in entry 6 differs from the primary's"));
}

// With one byte for each event, about six of these blame the second process.
TEST(Digests, TheFirstEventThatDiffersIsNamedTimeAfterTime) {
    for (int round = 0; round < 1500; ++round) {
        Rig rig;
        rig.run(name_on(0, 0), {{emit_unsteady}});
        rig.run(name_on(0, 1), {{emit_unsteady}});
        rig.pass(400ms);
        ASSERT_THAT(rig.divergences, ElementsAre(HasSubstr("what " + name_on(0, 0) + " did"))) << round;
    }
}

TEST(Digests, AProcessIsStillNamedAfterItsRecordHasGone) {
    Rig rig;
    rig.run(name_on(0, 0), {{send, 0, name_on(0, 1)}, {keep_unsteady}, {reply}, {exit}});
    rig.run(name_on(0, 2), {});
    rig.pass(400ms);
    EXPECT_THAT(rig.divergences, ElementsAre(HasSubstr("what " + name_on(0, 1) + " did on Script")));
}

TEST(Digests, AProcessIsStillNamedAfterItHasMovedToAnotherPlace) {
    Rig rig;
    rig.run(name_on(0, 0), {{send, 0, name_on(0, 1)}, {reply}});
    rig.pass(400ms);
    rig.run(name_on(0, 2), {{emit_unsteady}});
    rig.run(name_on(0, 0), {{send, 0, name_on(0, 1)}, {exit}});
    rig.run(name_on(0, 3), {});
    rig.pass(400ms);
    EXPECT_THAT(rig.divergences, ElementsAre(HasSubstr("what " + name_on(0, 2) + " did on Script")));
}

TEST(Digests, ADifferentStateIsFoundThoughNothingShowsIt) {
    Rig rig;
    for (int event = 0; event < 10; ++event) rig.run(name_on(0), {});
    rig.run(name_on(0), {{keep_unsteady}});
    rig.pass(1s);
    EXPECT_THAT(rig.divergences, ElementsAre(HasSubstr("the state of " + name_on(0))));
}

TEST(Digests, ADifferenceIsStillFoundWhenItsNoteWasDropped) {
    Rig rig;
    rig.drops_notes = true;
    rig.run(name_on(0), {{emit_unsteady}});
    rig.pass(1s);
    rig.drops_notes = false;
    rig.run(name_on(0), {});
    rig.pass(1s);
    EXPECT_THAT(rig.divergences, ElementsAre(HasSubstr("shortly before")));
}

class RandomStory : public Story, public testing::WithParamInterface<unsigned> {
protected:
    std::int64_t below(unsigned limit) { return static_cast<std::int64_t>(random() % limit); }
    ShardId any_shard() { return static_cast<ShardId>(below(shard_count)); }
    std::string anyone() { return name_on(any_shard(), static_cast<int>(below(3))); }

    Action any_action() {
        if (below(60) == 0) return {fail};
        if (below(8) == 0) return {toil, 3000};
        constexpr std::array verbs{add, send, send, send_each, reply, emit, emit_random, after, cancel, exit, watch};
        const Verb verb = verbs.at(below(verbs.size()));
        return {verb, verb == after ? below(3000) : below(4), anyone()};
    }

    void submit() {
        Script script{std::vector<Action>(below(6))};
        for (Action& action : script.actions) action = any_action();
        const std::string to = anyone();
        const auto producer = static_cast<ProducerId>(below(2));
        const std::string message = encode_message(script);
        const answer::Any first = rig.ask(request::Input{to, producer, UINT32_MAX, message});
        rig.ask(request::Input{to, producer, std::get<answer::Gap>(first).expected, message});
    }

    void disturb() {
        switch (below(11)) {
            case 10:
                rig.run(anyone(), {{send_each, 45, anyone()}, {toil, 2000}});
                break;
            case 0:
                rig.fail_over();
                break;
            case 1:
                rig.stopped = below(2) == 0 ? std::set<ShardId>{} : std::set{any_shard()};
                break;
            case 2:
                rig.ask(request::Resume{anyone(), below(4) != 0, rig.fresh_key()});
                break;
            case 3:
                rig.ask(request::Kill{anyone(), rig.fresh_key()});
                break;
            case 4:
                rig.ask(request::Subscribe{anyone(), std::nullopt});
                break;
            case 5:
                rig.ask(any_shard(), request::ForgetProducer{});
                break;
            case 6:
                rig.drops_notes = below(4) == 0;
                break;
            case 7:
                rig.jump(std::chrono::seconds(below(20)));
                break;
            default:
                rig.reload_backup(any_shard());
        }
    }

    std::mt19937 random{GetParam()};
};

TEST_P(RandomStory, CopiesStayIdenticalAndRaiseNoFalseAlarm) {
    for (int round = 0; round < 400; ++round) {
        submit();
        disturb();
        rig.pass(std::chrono::milliseconds(below(300)));
        const ShardId shard = any_shard();
        ASSERT_TRUE(rig.snapshot_of(shard, true) == rig.snapshot_of(shard, false)) << "round " << round;
    }
    EXPECT_GT(rig.notes, 50);
    EXPECT_THAT(rig.faults, testing::Not(IsEmpty()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomStory, testing::Range(0U, 20U));

}  // namespace
}  // namespace tandem::rig
