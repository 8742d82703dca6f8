// Code and clocks that misbehave in ways that a cell's history could not be checked under.
#include <gmock/gmock.h>

#include <tandem/tandem.hpp>

#include "module/module.hpp"
#include "simulation/expect_rare_path.hpp"
#include "tools/sim/cluster.hpp"

namespace tandem::sim {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Counts down over all copies. The run that takes it to zero goes wrong.
int runs_until_mishap = 0;
bool is_broken = false;

enum class Deed : std::uint8_t {
    count,
    throw_by_mishap,
    differ_by_mishap,
    throw_always,
    differ_always,
    set_timer,
    set_timer_by_clock,
    pass_on,
    flood,
    send_unless_broken,
    emit_much
};

struct Do {
    Deed deed = Deed::count;
    std::string load;
};
TANDEM_FIELDS(Do, deed, load)

struct Count {
    std::uint64_t events = 0;
};
TANDEM_FIELDS(Count, events)

// It cannot be compressed.
std::string noise(Context& ctx, std::size_t bytes) {
    std::string made(bytes, '\0');
    for (std::size_t at = 0; at + sizeof(std::uint64_t) <= bytes; at += sizeof(std::uint64_t)) {
        const std::uint64_t drawn = ctx.random();
        std::memcpy(&made[at], &drawn, sizeof drawn);
    }
    return made;
}

struct Doer {
    std::uint64_t events = 0;

    void on(Context& ctx, const Do& order) {
        const bool mishap = --runs_until_mishap == 0;
        if (order.deed == Deed::throw_always || (mishap && order.deed == Deed::throw_by_mishap)) {
            throw std::runtime_error("mishap");
        }
        events += mishap && order.deed == Deed::differ_by_mishap ? 2 : 1;
        if (order.deed == Deed::differ_always) events += static_cast<std::uint64_t>(-runs_until_mishap);
        if (order.deed == Deed::send_unless_broken && is_broken) throw std::runtime_error("broken");
        if (order.deed == Deed::send_unless_broken) ctx.send("doer/sink", Do{});
        if (order.deed == Deed::set_timer) ctx.after(9s, Do{});
        if (order.deed == Deed::set_timer_by_clock) ctx.at(ctx.now() + 1h + 9s, Do{});
        if (order.deed == Deed::pass_on) ctx.send(ctx.self() == "doer/1" ? "doer/2" : "doer/1", order);
        if (order.deed == Deed::flood) ctx.send("doer/sink", Do{.load = std::string(std::size_t{1} << 20U, 'x')});
        if (order.deed == Deed::flood && events < 70) ctx.send(ctx.self(), order);
        for (int left = 40; order.deed == Deed::emit_much && left > 0; --left)
            ctx.emit(Do{.load = noise(ctx, 500'000)});
        ctx.emit(Count{events});
    }
};
TANDEM_FIELDS(Doer, events)

struct Novice {
    std::string tally;

    void upgrade(const Doer& doer) {
        if (doer.events > 1) throw std::domain_error("too many events");
        tally = std::to_string(doer.events);
    }
    void on(Context& /*ctx*/, const Do& /*order*/) {}
};
TANDEM_FIELDS(Novice, tally)

void define_doer(Types& types) {
    types.process<Doer, Do>("doer");
}

void define_novice(Types& types) {
    types.process<Novice, Do>("doer").upgrade_from<Doer>();
}

class OneProcess : public testing::Test {
protected:
    static constexpr ModuleHash novice_module{2};

    void SetUp() override {
        runs_until_mishap = 0;
        is_broken = false;
        client.follow(name, [&](RecordNumber /*number*/, ByteView message) {
            counts.push_back(decode_message<Count>(message).value_or(Count{}).events);
        });
        order(Deed::count);
    }
    void TearDown() override {
        EXPECT_TRUE(cluster.run_until([&] { return cluster.healthy(); }));
        EXPECT_THAT(cluster.problems(), IsEmpty());
    }

    void order(Deed deed) {
        client.send(name, encode_message(Do{deed}));
        cluster.run_for(2s);
    }
    void call(
        const std::string& process, const request::Any& request, Client::OnAnswer on_answer = [](auto&&) {}) {
        client.call(cluster.shard_of(process), request, std::move(on_answer));
        cluster.run_for(1s);
    }
    std::string why_parked() {
        std::string reason = "no answer";
        call(name, request::Read{name}, [&](const answer::Any& answer) {
            reason = std::get<answer::State>(answer).process.parked.value_or(Parking{}).reason;
        });
        return reason;
    }
    std::uint64_t events() {
        Doer doer;
        call(name, request::Read{name}, [&](const answer::Any& answer) {
            EXPECT_TRUE(decode_value(std::get<answer::State>(answer).state, doer));
        });
        return doer.events;
    }
    // Sends another process of the shard an input every 10 ms for 2 s, and returns the longest wait for one.
    Duration neighbours_longest_wait() {
        std::string neighbour = "doer/n";
        while (cluster.shard_of(neighbour) != cluster.shard_of(name)) neighbour += 'n';
        Duration longest{};
        for (int input = 0; input < 200; ++input) {
            client.send(neighbour, encode_message(Do{}), [&, sent = cluster.world().now()](const answer::Any& /*any*/) {
                longest = std::max(longest, cluster.world().now() - sent);
            });
            cluster.run_for(10ms);
        }
        EXPECT_TRUE(cluster.run_until([&] { return client.unanswered() == 0; }));
        return longest;
    }
    std::vector<std::uint64_t> counts_for_new_reader(BoxId box) {
        auto seen = std::make_shared<std::vector<std::uint64_t>>();
        cluster.add_client("new reader", box).follow(name, [seen](RecordNumber /*number*/, ByteView message) {
            seen->push_back(decode_message<Count>(message).value_or(Count{}).events);
        });
        cluster.run_for(3s);
        return *seen;
    }
    void step_clocks(Duration step) {
        for (BoxId box = 0; box < cluster.box_count(); ++box) cluster.machine(box).clock_error += step;
    }
    // The timer of 9 s may be a tenth late, and later by `delay`.
    void expect_timer(Instant set_at, Duration delay) {
        cluster.world().run_until(set_at + 9s);
        EXPECT_THAT(counts, ElementsAre(1, 2));
        cluster.run_for(1100ms + delay);
        EXPECT_THAT(counts, ElementsAre(1, 2, 3));
    }

    const std::string name = "doer/1";
    Cluster cluster{{.module = Module::linked(&module_entry<&define_doer>),
                     .modules_to_deploy = {{novice_module, Module::linked(&module_entry<&define_novice>)}}}};
    Client& client = cluster.add_client("client");
    std::vector<std::uint64_t> counts;
};

TEST_F(OneProcess, AFaultOnAnyOneCopyCostsThatCopyAndParksNothing) {
    for (int copy = 1; copy <= 3; ++copy) {
        const std::uint64_t before = rare_paths_taken()["fault not reproduced"];
        runs_until_mishap = copy;
        order(Deed::throw_by_mishap);
        EXPECT_EQ(rare_paths_taken()["fault not reproduced"], before + 1);
        EXPECT_EQ(why_parked(), "");
        EXPECT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
    }
    EXPECT_THAT(counts, ElementsAre(1, 2, 3, 4));
}

TEST_F(OneProcess, AThrowCostsTwoCopiesAReloadAndTheNeighboursOnlyAHandOver) {
    ASSERT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
    const std::uint64_t spared = rare_paths_taken()["a copy parks a process without a reload"];
    runs_until_mishap = 0;
    client.send(name, encode_message(Do{Deed::throw_always}));
    EXPECT_LT(neighbours_longest_wait(), 100ms);
    EXPECT_EQ(rare_paths_taken()["a copy parks a process without a reload"], spared + 1);
    EXPECT_THAT(why_parked(), HasSubstr("mishap"));
    EXPECT_EQ(events(), 1);
    EXPECT_EQ(cluster.divergences(), 0);
}

TEST_F(OneProcess, OneThatIsNotDeterministicParksAndEveryCopyGetsThePrimarysState) {
    const ExpectRarePath rare_path("a process that is not deterministic parks");
    ASSERT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
    const Epoch epoch = cluster.plan_of(name).epoch;
    client.send(name, encode_message(Do{Deed::differ_always}));
    EXPECT_LT(neighbours_longest_wait(), 50ms);
    EXPECT_THAT(why_parked(), HasSubstr("not deterministic"));
    EXPECT_EQ(cluster.plan_of(name).epoch, epoch);
    for (int failover = 0; failover < 2; ++failover) {
        cluster.power_off(cluster.primary_of(name).value());
        order(Deed::differ_always);
        EXPECT_EQ(events(), counts.back());
    }
    EXPECT_THAT(counts, testing::SizeIs(2));
    EXPECT_EQ(cluster.divergences(), 2);
}

TEST_F(OneProcess, OneThatIsNotDeterministicParksThoughItsPrimaryDiesBeforeTheVerdict) {
    ASSERT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
    const BoxId primary = cluster.primary_of(name).value();
    client.send(name, encode_message(Do{Deed::differ_always}));
    for (int step = 0; step < 100'000 && cluster.divergences() == 0; ++step) cluster.run_for(10us);
    cluster.power_off(primary);
    cluster.run_for(5s);
    EXPECT_THAT(why_parked(), HasSubstr("not deterministic"));
}

TEST_F(OneProcess, APrimaryThatAllTheBackupsContradictTakesTheirStateAndTheProcessParks) {
    const ExpectRarePath rare_path("a primary is outvoted");
    ASSERT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
    runs_until_mishap = 1;
    order(Deed::differ_by_mishap);
    EXPECT_THAT(counts, ElementsAre(1, 3));
    EXPECT_THAT(why_parked(), HasSubstr("not deterministic"));
    ASSERT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
    EXPECT_EQ(events(), 2);
    EXPECT_THAT(cluster.alerts(), testing::Contains(HasSubstr("is fetched again")).Times(1));
    EXPECT_EQ(counts_for_new_reader(0), counts);
}

TEST_F(OneProcess, ARecordThatNoCopyWouldMakeAgainOutlastsABlackoutAtTheMomentOfItsRelease) {
    const ExpectRarePath rare_path("a copy differs");
    client.send(name, encode_message(Do{Deed::differ_always}));
    while (counts.size() < 2) cluster.run_for(50us);
    for (BoxId box = 0; box < cluster.box_count(); ++box) cluster.power_off(box);
    cluster.end_faults();
    ASSERT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
    EXPECT_EQ(counts_for_new_reader(1), counts);
}

TEST_F(OneProcess, ABackupThatOvertookAStuckPrimaryGivesUpItsOwnRecord) {
    const ExpectRarePath rare_path("a copy has made other records than the log has");
    ASSERT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
    const BoxId primary = cluster.primary_of(name).value();
    LaneThread& lane = cluster.host(primary)->lane(cluster.map().lane_of(cluster.shard_of(name)));
    for (NodeId node = 0; node < cluster.options().nodes_per_lane; ++node)
        lane.node(node).pause_until(cluster.world().now() + 300ms);
    order(Deed::differ_always);
    EXPECT_THAT(counts, testing::SizeIs(2));
    cluster.power_off(primary);
    EXPECT_EQ(counts_for_new_reader((primary + 1) % cluster.box_count()), counts);
}

TEST_F(OneProcess, ALongTranscriptIsLoggedAsFastAsItIsCommitted) {
    const ExpectRarePath rare_path("a long transcript waits for commits");
    client.send("doer/talker", encode_message(Do{Deed::emit_much}));
    ASSERT_TRUE(cluster.run_until([&] { return client.unanswered() == 0 && cluster.at_rest(); }));
    EXPECT_THAT(cluster.alerts(), IsEmpty());
}

TEST_F(OneProcess, AnEventThatFailsOnEveryReplayKeepsItsRecordAndAResumeRepeatsNothing) {
    const ExpectRarePath rare_path("a copy adopts a record that it has not made");
    std::size_t arrived = 0;
    client.follow("doer/sink", [&](RecordNumber /*number*/, ByteView /*message*/) { ++arrived; });
    order(Deed::send_unless_broken);
    is_broken = true;
    for (BoxId box = 0; box < cluster.box_count(); ++box) cluster.power_off(box);
    cluster.end_faults();
    ASSERT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
    cluster.run_for(5s);
    EXPECT_THAT(why_parked(), HasSubstr("had run before"));
    EXPECT_THAT(counts_for_new_reader(1), ElementsAre(1, 2));

    is_broken = false;
    call(name, request::Resume{name, false, ProducerId{1}});
    EXPECT_EQ(events(), 2);
    EXPECT_THAT(counts, ElementsAre(1, 2));
    EXPECT_EQ(arrived, 1);
}

TEST_F(OneProcess, ABackupThatAloneDiffersIsRepairedAndThenLeadsWithoutContradiction) {
    const ExpectRarePath rare_path("a copy differs");
    runs_until_mishap = 2;
    order(Deed::differ_by_mishap);
    EXPECT_THAT(cluster.alerts(), ElementsAre(HasSubstr(name), HasSubstr("is fetched again")));
    for (int failover = 0; failover < 2; ++failover) {
        cluster.power_off(cluster.primary_of(name).value());
        order(Deed::count);
    }
    EXPECT_THAT(counts, ElementsAre(1, 2, 3, 4));
    EXPECT_EQ(cluster.divergences(), 1);
}

TEST_F(OneProcess, ParkedByADeployItStaysSoThroughAFailoverAndGoesOnAfterARollback) {
    const ExpectRarePath rare_path("parked by a deploy");
    order(Deed::count);
    call(name, request::Prepare{novice_module, 1});  // With no check, which would have refused it.
    call(name, request::Switch{novice_module, 1});
    cluster.power_off(cluster.primary_of(name).value());
    order(Deed::count);
    EXPECT_THAT(why_parked(), HasSubstr("too many events"));

    call(name, request::Prepare{Options::first_module, 2});
    call(name, request::Switch{Options::first_module, 2});
    call(name, request::Resume{name, false, ProducerId{1}});
    EXPECT_THAT(counts, ElementsAre(1, 2, 3));
}

TEST_F(OneProcess, ItsWaitForADeployOutlastsAFailoverAndEndsWithTheLease) {
    const ExpectRarePath rare_path("an event waits for a deploy");
    call(name, request::Check{novice_module});
    order(Deed::count);
    cluster.power_off(cluster.primary_of(name).value());
    cluster.run_for(check_lease / 2);
    EXPECT_THAT(counts, ElementsAre(1));
    cluster.run_for(check_lease / 2);
    EXPECT_THAT(counts, ElementsAre(1, 2));
}

TEST_F(OneProcess, FloodingAParkedProcessParksTheSenderUntilTheMailIsWorkedOff) {
    const ExpectRarePath rare_path("parked at a quota");
    const std::string sink = "doer/sink";
    client.send(sink, encode_message(Do{Deed::throw_always}));
    order(Deed::flood);
    cluster.run_for(5s);
    EXPECT_THAT(why_parked(), HasSubstr("doer/sink has over 64 MiB of mail waiting"));

    call(sink, request::Resume{sink, true, ProducerId{1}});
    EXPECT_EQ(why_parked(), "");
    call(sink, request::Read{sink, false},
         [](const answer::Any& answer) { EXPECT_GE(std::get<answer::State>(answer).process.events, 69); });
    EXPECT_EQ(client.unanswered(), 0);
}

TEST_F(OneProcess, ATimerIsATenthLateAtMostWhenEveryClockStepsBack) {
    const Instant set_at = cluster.world().now();
    order(Deed::set_timer);
    step_clocks(-1h);
    expect_timer(set_at, {});
}

TEST_F(OneProcess, ATimerRunsOnThroughAFailoverWhileTheClocksAreBehind) {
    step_clocks(-1h);
    cluster.run_for(1s);
    const Instant set_at = cluster.world().now();
    order(Deed::set_timer);
    cluster.run_for(4s);
    cluster.power_off(cluster.primary_of(name).value());
    expect_timer(set_at, {});
}

TEST_F(OneProcess, ATimerRunsOnWhenEveryBoxRestartsWithItsClockBehind) {
    const Instant set_at = cluster.world().now();
    order(Deed::set_timer);
    for (BoxId box = 0; box < cluster.box_count(); ++box) cluster.power_off(box);
    step_clocks(-1h);
    for (BoxId box = 0; box < cluster.box_count(); ++box) cluster.start(box);
    expect_timer(set_at, 3s);  // Nothing tells of the time between the last entry and the recovery.
}

TEST_F(OneProcess, TimersWaitWhileEveryDiskIsFull) {
    order(Deed::set_timer);
    for (BoxId box = 0; box < cluster.box_count(); ++box) cluster.machine(box).disk.is_full = true;
    cluster.run_for(10s);
    EXPECT_THAT(counts, ElementsAre(1, 2));
    for (BoxId box = 0; box < cluster.box_count(); ++box) cluster.machine(box).disk.is_full = false;
    cluster.run_for(10s);
    EXPECT_THAT(counts, ElementsAre(1, 2, 3));
}

TEST_F(OneProcess, EndlessMessagesWaitWhileEveryDiskIsFull) {
    order(Deed::pass_on);
    for (BoxId box = 0; box < cluster.box_count(); ++box) cluster.machine(box).disk.is_full = true;
    cluster.run_for(20s);
    const std::uint64_t when_full = events();
    cluster.run_for(2s);
    EXPECT_EQ(events(), when_full);
    EXPECT_EQ(why_parked(), "");
    for (BoxId box = 0; box < cluster.box_count(); ++box) cluster.machine(box).disk.is_full = false;
    cluster.run_for(2s);
    EXPECT_GT(events(), when_full + 10);
}

TEST_F(OneProcess, ATimerIsNotEarlyWhenEveryClockStepsForward) {
    const Instant set_at = cluster.world().now();
    order(Deed::set_timer);
    step_clocks(1h);
    expect_timer(set_at, {});
}

TEST_F(OneProcess, ATimerKeepsItsDelayWhenTheClocksStepInTurnAsItsPrimaryDies) {
    const Instant set_at = cluster.world().now();
    order(Deed::set_timer);
    cluster.power_off(cluster.primary_of(name).value());
    step_clocks(3s);
    for (BoxId box = 0; box < cluster.box_count(); ++box) {
        cluster.run_for(500ms);
        cluster.machine(box).clock_error += 1h;
    }
    cluster.power_off(cluster.primary_of(name).value());
    expect_timer(set_at, {});
}

TEST_F(OneProcess, ATimerIsNotPutOffByAnEarlierStepNorByOneClock) {
    step_clocks(1h);
    cluster.run_for(1s);
    const Instant set_at = cluster.world().now();
    order(Deed::set_timer);
    cluster.machine(cluster.primary_of(name).value()).clock_error += 1h;
    expect_timer(set_at, {});
}

TEST_F(OneProcess, ATimerIsNotPutOffByClocksThatReturnFromAStepBack) {
    const Instant set_at = cluster.world().now();
    order(Deed::set_timer);
    step_clocks(-1h);
    cluster.run_for(2s);
    step_clocks(1h);
    expect_timer(set_at, {});
}

TEST_F(OneProcess, ATimerForATimeOfDayFollowsTheClocks) {
    const Instant set_at = cluster.world().now();
    order(Deed::set_timer_by_clock);
    step_clocks(1h);
    expect_timer(set_at, {});
}

TEST_F(OneProcess, AStateThatWasReadOutlastsItsPrimaryThoughTheHandlerIsNotDeterministic) {
    ASSERT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
    client.send(name, encode_message(Do{Deed::differ_always}));
    ASSERT_TRUE(cluster.run_until([&] { return client.unanswered() == 0; }));
    Doer read;
    client.call(cluster.shard_of(name), request::Read{name}, [&](const answer::Any& answer) {
        EXPECT_TRUE(decode_value(std::get<answer::State>(answer).state, read));
    });
    ASSERT_TRUE(cluster.run_until([&] { return read.events != 0; }));
    cluster.power_off(cluster.primary_of(name).value());
    cluster.run_for(5s);
    EXPECT_EQ(events(), read.events);
}

}  // namespace
}  // namespace tandem::sim
