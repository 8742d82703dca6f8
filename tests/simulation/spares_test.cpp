// Three members execute, and two spares only log.
#include <tandem/tandem.hpp>

#include "base/box_ids.hpp"
#include "module/module.hpp"
#include "simulation/story.hpp"

namespace tandem::sim::tellers {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view blot = "what one copy alone has wrong";

int runs = 0;        // Over all copies.
int wrong_run = -1;  // It leaves the blot, which no output shows.

enum class Errand : std::uint8_t { count, fail, differ };

struct Visit {
    Errand errand = Errand::count;
};
TANDEM_FIELDS(Visit, errand)

struct Teller {
    std::uint64_t visits = 0;
    std::string margin;

    void on(Context& ctx, const Visit& visit) {
        ++visits;
        if (++runs == wrong_run) margin = blot;
        if (visit.errand == Errand::fail) throw std::runtime_error("closed");
        if (visit.errand == Errand::differ) ctx.send("teller/other" + std::to_string(runs), Visit{});
    }
};
TANDEM_FIELDS(Teller, visits, margin)

void define(Types& types) {
    types.process<Teller, Visit>("teller");
}

Options one_shard(std::uint8_t spares = 2) {
    return {.shards = 1, .spares = spares, .module = Module::linked(&module_entry<&define>)};
}

struct Office {
    explicit Office(Options options = one_shard()) : cluster(std::move(options)) {
        wrong_run = -1;
        rest();
    }
    Office(const Office&) = delete;
    Office& operator=(const Office&) = delete;
    ~Office() { EXPECT_THAT(cluster.problems(), IsEmpty()); }

    void rest() {
        EXPECT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
        cluster.run_for(3s);
    }
    void visit(const std::string& teller, int times = 1, Errand errand = Errand::count) {
        for (; times > 0; --times) {
            client.send(teller, encode_message(Visit{errand}));
            cluster.run_for(20ms);
        }
    }
    // How many copies run one more event.
    int executing() {
        cluster.run_for(2s);
        const int before = runs;
        visit("teller/1");
        cluster.run_for(1s);
        return runs - before;
    }
    std::string why_parked(const std::string& teller) {
        std::string reason = "no answer";
        client.call(0, request::Read{teller}, [&](const answer::Any& answer) {
            reason = std::get<answer::State>(answer).process.parked.value_or(Parking{}).reason;
        });
        cluster.run_for(3s);
        return reason;
    }
    [[nodiscard]] BoxId member(std::size_t place) const { return cluster.map().shards[0].members().at(place).box; }
    const Disk::Files& files_of(std::size_t place) { return cluster.machine(member(place)).disk.shards[0]; }

    Cluster cluster;
    Client& client = cluster.add_client("client");
};

TEST(Spares, RunNoHandlerAndStillTrimTheirJournals) {
    Office office;
    const int before = runs;
    office.visit("teller/1", 1000);
    office.cluster.run_for(1s);
    EXPECT_EQ(runs - before, 3000);
    for (const std::size_t spare : {3, 4}) {
        EXPECT_NE(office.files_of(spare).snapshot, nullptr);
        EXPECT_LT(office.files_of(spare).entries.size(), 2 * office.cluster.options().entries_per_snapshot);
    }
}

TEST(Spares, OneReplacesADeadMemberAndRestsAgainWhenThatReturns) {
    for (std::size_t place = 0; place < copies_per_shard; ++place) {
        Office office;
        office.visit("teller/1", 100);
        const BoxId victim = office.member(place);
        office.cluster.power_off(victim);
        EXPECT_EQ(office.executing(), 3);
        office.cluster.start(victim);
        office.rest();
        EXPECT_EQ(office.executing(), 3);
        EXPECT_EQ(office.member(place), victim);
        EXPECT_EQ(office.cluster.bytes_copied(), 0);
    }
}

// In the three seconds after the deaths.
std::uint64_t wakes_after(const std::vector<BoxId>& victims, Duration per_turn_of_nodes) {
    Options options = with_spares(2, with_boxes(5));
    options.lane_tuning.waking_bytes = 1;
    Story story(options, busy);
    Cluster& cluster = story.cluster;
    story.promise_no_pause();
    story.workload.start();
    cluster.run_for(2s);
    for (const BoxId box : box_ids(5)) cluster.host(box)->slow_nodes_down(per_turn_of_nodes);
    for (const BoxId box : victims) cluster.power_off(box);
    cluster.run_for(3s);
    return cluster.loads(work::LoadCause::woken);
}

TEST(Spares, WakeOnlyWhenTheirBoxesHaveRoomUnlessAShardHasOneLiveCopy) {
    const ExpectRarePath rare_path("a spare waits for its turn to wake");
    const std::uint64_t with_room = wakes_after({0}, {});
    EXPECT_GE(with_room, 10);
    EXPECT_LT(wakes_after({0}, 300ms), with_room / 2);
    EXPECT_GT(wakes_after({0, 1}, 300ms), with_room / 2);
}

TEST(Spares, NoneSavesAStateThatOnlyOneMemberHas) {
    const ExpectRarePath rare_path("two members disagree at a checkpoint");
    int disagreements = 0;
    for (int copy = 1; copy <= 3; ++copy) {
        Office office;
        office.visit("teller/quiet", 20);  // Until its state is seldom audited.
        office.cluster.run_for(1s);
        wrong_run = runs + copy;
        for (const char* const teller : {"teller/quiet", "teller/1"})
            office.client.send(teller, encode_message(Visit{}));
        office.cluster.run_for(1s);
        const LogIndex blotted_at = office.files_of(0).high_water.index;
        for (int round = 0; round < 600; ++round) {
            office.visit("teller/1");
            for (const std::size_t spare : {3, 4}) {
                const Blob& snapshot = office.files_of(spare).snapshot;
                ASSERT_TRUE(!snapshot || snapshot->find(blot) == std::string::npos) << "copy " << copy;
            }
        }
        for (const std::size_t spare : {3, 4}) EXPECT_GT(office.files_of(spare).snapshot_position.index, blotted_at);
        disagreements +=
            testing::Matches(Contains(HasSubstr("have different states")))(office.cluster.alerts()) ? 1 : 0;
    }
    EXPECT_GT(disagreements, 0);
}

TEST(Spares, NoneWakesBecauseItsCheckpointsAreLate) {
    Options options = one_shard();
    options.lane_tuning.checkpoint_patience = 20ms;
    Office office(options);
    for (const std::size_t backup : {1, 2}) office.cluster.host(office.member(backup))->slow_nodes_down(2s);
    office.visit("teller/1", 400);
    EXPECT_EQ(office.cluster.loads(work::LoadCause::woken), 0);
}

TEST(Spares, OneThatGetsNoCheckpointTakesItsOwnSnapshot) {
    const ExpectRarePath rare_path("a spare executes to take its own snapshot");
    Options options = one_shard();
    options.lane_tuning.checkpoint_patience = 1ms;
    Office office(options);
    // Neither backup's node gets to a checkpoint, and the primary's word alone is not enough.
    for (const std::size_t backup : {1, 2}) office.cluster.host(office.member(backup))->slow_nodes_down(2s);
    office.visit("teller/1", 100);
    for (const std::size_t spare : {3, 4}) EXPECT_NE(office.files_of(spare).snapshot, nullptr);
    office.cluster.end_faults();
    office.cluster.run_for(5s);
    office.rest();
    EXPECT_EQ(office.executing(), 3);
}

// No disk asks for a snapshot here, so only the time that the handlers take on the primary can bring one.
TEST(Spares, HaveAboutAsLittleToReplayAsAnExecutingMember) {
    Options options = one_shard();
    options.entries_per_snapshot = 1'000'000;
    options.snapshots.clock = hasty_clock;
    options.snapshots.longest_replay = 100ms;  // A hundred entries.
    Office office(options);
    for (int round = 0; round < 50; ++round) {
        office.visit("teller/1", 20);
        for (const std::size_t spare : {3, 4}) ASSERT_LT(office.files_of(spare).entries.size(), 150);
    }
}

TEST(Spares, OneGivesItsVerdictOnAFaultWhenBothBackupsAreDeadAndTheMapCannotChange) {
    Office office;
    office.visit("teller/1");
    office.cluster.map_store().set_down(true);
    for (const std::size_t backup : {1, 2}) office.cluster.power_off(office.member(backup));
    office.client.reconnect(office.member(0));
    EXPECT_EQ(office.executing(), 2);
    office.visit("teller/1", 1, Errand::fail);
    EXPECT_THAT(office.why_parked("teller/1"), HasSubstr("closed"));
}

TEST(Spares, OneThatIsCalledUpOnlyAfterAFaultStillGivesItsVerdict) {
    Office office;
    office.visit("teller/1");
    office.client.reconnect(office.member(0));
    office.cluster.run_for(1s);
    office.cluster.map_store().set_down(true);
    for (const std::size_t backup : {1, 2}) office.cluster.power_off(office.member(backup));
    office.visit("teller/1", 1, Errand::fail);
    EXPECT_THAT(office.why_parked("teller/1"), HasSubstr("closed"));
}

// A spare loads nothing, so it would not notice that an increment had gone onto a base that cannot be read.
TEST(Spares, OneThatReturnsWithADamagedSnapshotIsCompleteOnlyWithAWholeOne) {
    Office office;
    office.visit("teller/1", 120);
    const BoxId spare = office.member(4);
    office.cluster.crash(spare);
    office.cluster.machine(spare).disk.shards[0].snapshot = nullptr;
    office.cluster.run_for(500ms);
    office.cluster.start(spare);
    ASSERT_TRUE(office.cluster.run_until([&] { return office.cluster.map().shards[0].complete_count() == 5; }));
    EXPECT_NE(office.cluster.machine(spare).disk.shards[0].snapshot, nullptr);
}

TEST(Spares, TheirNumberChangesWhileTheClusterRuns) {
    Office office(one_shard(0));
    for (const std::uint8_t spares : std::to_array<std::uint8_t>({2, 0, 1, 2})) {
        ASSERT_EQ(office.cluster.change(change::SetSpares{spares}), std::nullopt);
        office.visit("teller/1", 50);
        office.rest();
        EXPECT_EQ(office.cluster.map().shards[0].complete_count(), copies_per_shard + spares);
        EXPECT_EQ(office.executing(), 3);
    }
    EXPECT_THAT(office.cluster.change(change::SetSpares{4}), testing::Optional(HasSubstr("3 spares at most")));
}

TEST(Spares, WithOneBackupASpareDecidesWhetherAProcessIsDeterministic) {
    Office office;
    ASSERT_EQ(office.cluster.change(change::SetSpares{2, true}), std::nullopt);
    office.rest();
    EXPECT_EQ(office.executing(), 2);
    office.visit("teller/2", 1, Errand::differ);
    office.cluster.run_for(2s);
    EXPECT_THAT(office.why_parked("teller/2"), HasSubstr("not deterministic"));
    office.rest();
    EXPECT_EQ(office.executing(), 2);
}

// Otherwise it would run the event again when it wakes, differ, and need a copy just when members are short.
TEST(Spares, GetASnapshotFromAfterAnEventThatWasNotDeterministic) {
    Options options = one_shard();
    options.entries_per_snapshot = 1'000'000;
    Office office(options);
    office.visit("teller/2", 1, Errand::differ);
    office.cluster.run_for(3s);
    const std::uint64_t copied = office.cluster.bytes_copied();
    for (const BoxId box : {office.member(0), office.member(1)}) office.cluster.power_off(box);
    office.cluster.run_for(3s);
    EXPECT_THAT(office.why_parked("teller/2"), HasSubstr("not deterministic"));
    EXPECT_EQ(office.cluster.bytes_copied(), copied);
}

TEST(Spares, AnyTwoDeathsAreHiddenAndCopyNothing) {
    for (const BoxId one : box_ids(5)) {
        for (const BoxId other : box_ids(one)) {
            SCOPED_TRACE(fmt::format("b{} and b{}", one, other));
            Story story(with_spares(2, with_boxes(5, one * 7U + other)), busy);
            story.workload.start();
            story.cluster.run_for(1s);
            for (const BoxId box : {one, other}) story.cluster.power_off(box);
            story.cluster.run_for(1s);
            EXPECT_LT(story.finish(), 250ms);
            EXPECT_EQ(story.cluster.bytes_copied(), 0);
        }
    }
}

TEST(Spares, FourBoxesShareADeadBoxsPrimariesEvenly) {
    for (const BoxId boxes : std::to_array<BoxId>({5, 9})) {
        Options options = with_spares(2, with_boxes(boxes));
        options.shards = 8 * boxes;
        Story story(options);
        story.cluster.power_off(0);
        story.cluster.run_for(1s);
        std::map<BoxId, int> taken;
        for (const ShardPlan& plan : story.cluster.map().shards) {
            if (plan.home == 0) ++taken[plan.primary().value_or(0)];
        }
        EXPECT_THAT(taken, testing::AllOf(testing::SizeIs(4), testing::Each(testing::Pair(testing::Ne(0), 2))));
    }
}

TEST(Spares, AcknowledgementsDoNotWaitForAWholeCopyAfterTwoDeaths) {
    Options options = with_spares(2, with_boxes(5));
    options.shards = 1;
    options.link_bytes_per_second = 2'000'000;
    Story story(options, {.cells = 100, .ballast = 200'000});
    for (std::size_t cell = 0; cell < 100; ++cell) {
        story.workload.send(story.workload.client(0), cell_name(cell));
        story.cluster.run_for(200ms);
    }
    for (const BoxId box : {story.member(0), story.member(1)}) story.cluster.power_off(box);
    story.workload.send(story.workload.client(0), story.cell);
    EXPECT_TRUE(
        story.cluster.run_until([&] { return story.workload.acknowledged(story.workload.client(0)) == 101; }, 250ms));
    // The last check reads all 20 MB at once, which would jam the narrow links.
    story.cluster.network().set_link_speed(Options{}.link_bytes_per_second);
    EXPECT_LT(story.finish(), 250ms);
}

TEST(Spares, AreSentOnlyTheProcessesThatChangedEvenAfterARestart) {
    constexpr std::size_t cells = 60;
    constexpr std::size_t ballast = 20'000;
    Options options = with_spares(2, with_boxes(5));
    options.shards = 1;
    Story story(options, {.cells = cells, .steps = 0, .ballast = ballast});
    const auto keep_one_busy = [&] {
        for (int round = 0; round < 100; ++round) {
            story.workload.send(story.workload.client(0), story.cell);
            story.cluster.run_for(20ms);
        }
    };
    for (std::size_t cell = 0; cell < cells; ++cell) story.workload.send(story.workload.client(0), cell_name(cell));
    keep_one_busy();

    const BoxId spare = story.member(4);
    const Disk::Files& files = story.cluster.machine(spare).disk.shards[0];
    const Position snapshot_before = files.snapshot_position;
    const std::uint64_t bytes_before = story.cluster.network().bulk_bytes_to(spare);
    story.cluster.crash(spare);
    story.cluster.start(spare);
    keep_one_busy();
    EXPECT_GT(files.snapshot_position, snapshot_before);
    EXPECT_LT(story.cluster.network().bulk_bytes_to(spare) - bytes_before, cells * ballast / 2);
}

TEST(Spares, TheirDisksAloneCarryAShardOnAfterEveryExecutingMemberHasLostItsOwnInTurn) {
    Options options = with_spares(2, with_boxes(7));
    options.shards = 1;
    Story story(options, busy);
    story.workload.start();
    story.cluster.run_for(2s);
    const Members members = story.cluster.map().shards[0].members();
    for (const std::size_t place : {0, 1}) story.cluster.power_off(members[place].box);
    story.cluster.run_for(2s);
    story.cluster.power_off(members[2].box);
    story.cluster.run_for(2s);
    EXPECT_LT(story.finish(), 1s);
    EXPECT_EQ(story.cluster.divergences(), 0);
}

}  // namespace tandem::sim::tellers
