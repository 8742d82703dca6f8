// Each endless loop stops its node until its limit, so the shard must serve its other processes in between.
#include "runtime/execute/activity.hpp"
#include "runtime/family.hpp"
#include "runtime/fixture.hpp"
#include "support/known_bug.hpp"

namespace tandem::rig {
namespace {

class ManyLoops : public Story {
protected:
    static constexpr int loopers = 30;

    static std::string message_for(int nth, bool alike) { return encode_message(Script{{{add, alike ? 1 : nth}}}); }
    // As if the first event of each of the next entries had been found to loop.
    void foresee_loops(bool alike) {
        for (int nth = 0; nth <= loopers; ++nth) rig.run(name_on(0, nth), {});
        rig.pass(2s);
        Rig::Shard& shard = rig.shards[0];
        Family model({}, {}, rig.now);
        for (int nth = 0; nth < loopers; ++nth) {
            const std::string message = message_for(nth, alike);
            const runtime::Event input{.message = message, .producer = producer_id("p"), .seq = 1};
            model.child.position.index = shard.position.index + 1 + static_cast<std::uint64_t>(nth);
            const runtime::Turn turn{model.child, model.workspace};
            const Step step = turn.next_step(runtime::subject_of(*runtime::Process::named(name_on(0, nth)), input));
            shard.parks.push_back({step, "used 1" + std::string(over_cpu_limit)});
        }
        rig.restart(0);
    }
    // Returns how many were taken.
    int give_each_an_input(bool alike) {
        int taken = 0;
        for (int nth = 0; nth < loopers; ++nth) {
            Buffer input;
            const std::string message = message_for(nth, alike);
            wire::put_frame<request::Any>(input, request::Input{name_on(0, nth), producer_id("p"), 1, message});
            Buffer events;
            wire::put_frame<event::Any>(events, event::Request{{}, ++last_request, input.view()});
            rig.append(0, events.view());
            taken += is<answer::Saved>(rig.answers_to(last_request).at(0)) ? 1 : 0;
        }
        return taken;
    }
    void log_parks(std::size_t count) {
        for (std::size_t nth = 0; nth < count; ++nth) rig.log(0, rig.shards[0].parks.at(nth));
    }

    const std::string bystander = name_on(0, loopers);
    std::uint64_t last_request = 1'000'000;
};

TEST_F(ManyLoops, ComeAFewAtATimeAndTheShardServesInBetween) {
    foresee_loops(/*alike=*/true);
    ASSERT_EQ(give_each_an_input(/*alike=*/true), 2);
    rig.pass(4s);
    log_parks(2);
    rig.jump(1s);  // The copies are loaded again, and the gateways then send everything once more.
    restart_from_snapshots();
    EXPECT_EQ(give_each_an_input(/*alike=*/true), 0);
    EXPECT_TRUE(is<answer::Saved>(rig.run(bystander, {{add, 2}})));
    EXPECT_FALSE(rig.summary(name_on(0, 4)).parked);
    rig.pass(500ms);
    EXPECT_EQ(give_each_an_input(/*alike=*/true), loopers - 2);
}

TEST_F(ManyLoops, OnMessagesThatDifferPutOffThatHandlerAloneAndLoseNothing) {
    foresee_loops(/*alike=*/false);
    ASSERT_EQ(give_each_an_input(/*alike=*/false), 2);
    EXPECT_TRUE(is<answer::Saved>(rig.input(bystander, AddEven{{2}})));
    const std::string unstarted = name_on(0, loopers + 1);
    EXPECT_TRUE(is<answer::Busy>(rig.run(unstarted, {})));
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{unstarted})));
    rig.run(b, {{send_each, 3, bystander}, {add, 1}});
    EXPECT_EQ(rig.state(bystander).total, 2);
    log_parks(2);
    rig.fail_over();
    rig.pass(1s);
    EXPECT_EQ(rig.state(bystander).total, 5);
}

using KnownBugManyLoops = ManyLoops;

// Its repeat comes behind theirs, so it waits until the last of them has parked.
TEST_F(KnownBugManyLoops, OnMessagesThatDifferLetASoundProcessRunThatHandler) {
    foresee_loops(/*alike=*/false);
    ASSERT_EQ(give_each_an_input(/*alike=*/false), 2);
    KNOWN_BUG(EXPECT_TRUE(is<answer::Saved>(rig.run(bystander, {{add, 100}}))));
}

using PuttingOff = Story;

TEST_F(PuttingOff, AMessageStartsItsProcessOnlyWhenItRuns) {
    rig.log(0, event::FullDisks{true});
    rig.run(b, {{send_each, 5, beside_a}, {add, 1, std::string(1'000'000, 'x')}});
    rig.pass(1s);
    const std::string job = name_on(0, 0, "job");
    rig.run(c, {{send, 0, job}, {add, 1}});
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{job})));
    Buffer events;
    wire::put_frame<event::Any>(events, event::FullDisks{false});
    rig.append(0, events.view());
    EXPECT_TRUE(is<answer::NotFound>(rig.input(job, Report{})));
    rig.pass(1s);
    EXPECT_EQ(rig.state(job).total, 1);
}

struct PuttingOffInProtocol10 : Story {
    PuttingOffInProtocol10() : Story(oldest_protocol) {}
};

// Only the primary times events, and so takes the careful way for some.
TEST_F(PuttingOffInProtocol10, AfterSlowInputsIsTheSameOnEveryCopy) {
    const std::string busy = name_on(0, 100);
    rig.run(busy, {});
    for (int nth = 0; nth < 8; ++nth) rig.run(name_on(0, nth), {{toil, 500'000 + nth}});
    ASSERT_TRUE(is<answer::Busy>(rig.run(name_on(0, 8), {})));
    rig.run(b, {{send_each, 100, busy}, {add, 1}});
    EXPECT_TRUE(rig.snapshot_of(0, true) == rig.snapshot_of(0, false));
    rig.pass(2s);
    EXPECT_EQ(rig.state(busy).total, 100);
}

}  // namespace
}  // namespace tandem::rig
