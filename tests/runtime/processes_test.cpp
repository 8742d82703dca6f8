#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

using Processes = Story;

TEST_F(Processes, AMessageCarriesItsSenderWithinAndBetweenShards) {
    rig.run(a, {{emit_context}, {send, 0, beside_a}, {emit_context}, {send, 0, b}, {emit_context}});
    const std::int64_t now = rig.now.time_since_epoch().count();
    EXPECT_THAT(rig.records(a), ElementsAre(Report{now, ""}));
    EXPECT_THAT(rig.records(beside_a), ElementsAre(Report{now, a}));
    EXPECT_THAT(rig.records(b), ElementsAre(Report{now, beside_a}));
}

TEST_F(Processes, AMessageWithinAGroupIsNotLogged) {
    rig.run("w/{s12}a", {{send, 0, "w/{s12}b"}, {emit_context}});
    EXPECT_THAT(rig.records("w/{s12}b"), ElementsAre(Report{rig.now.time_since_epoch().count(), "w/{s12}a"}));
    EXPECT_THAT(rig.shards[first_shard_of("w/{s12}a", shard_count)].last_sent_to, IsEmpty());
}

TEST_F(Processes, AReplyGoesToTheSendingProcess) {
    rig.run(a, {{send, 0, b}, {add, 9}, {reply}});
    EXPECT_THAT(rig.records(a), ElementsAre(Report{9, ""}));
}

TEST_F(Processes, TheClockNeverGoesBack) {
    rig.run(a, {{emit_context}});
    rig.jump(-5s);
    rig.run(a, {{emit_context}});
    const std::vector<Report> times = rig.records(a);
    EXPECT_EQ(times.at(0), times.at(1));
}

TEST_F(Processes, RandomValuesDifferAndBackupsDrawTheSame) {
    rig.run(a, {{emit_random}, {emit_random}});
    const std::vector<Report> drawn = rig.records(a);
    EXPECT_NE(drawn.at(0), drawn.at(1));
    rig.fail_over();
    EXPECT_EQ(rig.records(a), drawn);
}

TEST_F(Processes, EventsOfOneEntryDrawDifferentValuesEvenAcrossAnExit) {
    rig.run(a, {{send_each, 2, b}, {emit_random}});
    rig.run(a, {{send_each, 3, b}, {emit_random}, {exit}});
    std::set<std::int64_t> drawn;
    for (const Report& report : rig.records(b)) drawn.insert(report.number);
    EXPECT_THAT(drawn, SizeIs(5));
}

TEST_F(Processes, ANewPrimarySendsWhatIsUnconfirmedAndNoMore) {
    rig.stopped = {1};
    rig.run(a, {{send_each, 3, b}, {add, 1}});
    rig.run(a, {{send_each, 4, c}, {add, 1}});
    rig.pass(100ms);
    rig.run(a, {{send, 0, c}, {add, 1}});
    restart_from_snapshots();
    EXPECT_EQ(rig.shards[0].sends_when_leading, 2);
    rig.stopped.clear();
    rig.pass(100ms);
    EXPECT_EQ(rig.state(b).total, 3);
    EXPECT_EQ(rig.state(c).total, 5);
    rig.fail_over();
    EXPECT_EQ(rig.shards[0].sends_when_leading, 0);
}

TEST_F(Processes, AnEntrysLettersToOneShardTravelTogetherAndInOrder) {
    rig.stopped = {1, 2};
    for (std::int64_t turn = 0; turn < 40; ++turn) {
        rig.run(a, {{after, 10}, {send, 0, turn % 2 == 0 ? b : c}, {emit, 1, std::to_string(turn / 2)}});
    }
    rig.pass(10ms);
    EXPECT_THAT(rig.shards[0].undelivered, SizeIs(2));
    rig.stopped.clear();
    rig.pass(10ms);
    std::vector<Report> expected(20);
    for (std::size_t turn = 0; turn < expected.size(); ++turn) expected[turn].text = std::to_string(turn);
    EXPECT_EQ(rig.records(b), expected);
    EXPECT_EQ(rig.records(c), expected);
}

TEST_F(Processes, AnEventThatSendsManyParcelsWorthLosesNothingOfItsOwnOrOfTheNext) {
    rig.run(a, {{send_each, 40, b}, {add, 1, std::string(1'000'000, 'x')}});
    restart_from_snapshots();
    for (int entry = 0; entry < 4; ++entry) {  // Through others, since its own inputs are now pushed back.
        ASSERT_TRUE(is<answer::Saved>(rig.run(name_on(2, entry), {{send, 0, a}, {send, 0, b}, {add, 100}})));
    }
    rig.work_off();
    EXPECT_EQ(rig.state(b).total, 440);
}

TEST_F(Processes, OneThatMessagesItselfForEverStarvesNobody) {
    rig.run(a, {{spin, 1}});
    rig.run(beside_a, {{after, 150}, {send, 0, name_on(0, 2)}, {add, 1}});
    const std::int64_t before = rig.state(a).total;
    restart_from_snapshots();
    rig.pass(300ms);
    EXPECT_EQ(rig.state(name_on(0, 2)).total, 1);
    EXPECT_GT(rig.state(a).total, before + 1000);
}

TEST_F(Processes, TimersFireOnceInOrderAndNeverEarly) {
    for (const std::int64_t delay : {3000, 1000, 2000}) rig.run(a, {{after, delay}, {emit, 1, std::to_string(delay)}});
    rig.jump(999ms);
    rig.tick(0);
    EXPECT_THAT(rig.records(a), IsEmpty());
    restart_from_snapshots();
    rig.pass(5s);
    EXPECT_THAT(rig.records(a), ElementsAre(Report{0, "1000"}, Report{0, "2000"}, Report{0, "3000"}));
}

TEST_F(Processes, AWatchdogThatIsPutOffLeavesNothingBehind) {
    for (int reading = 0; reading < 500; ++reading) {
        rig.run(a, {{cancel}, {after, 2000}, {emit, 1}});
        rig.jump(10ms);
    }
    EXPECT_EQ(rig.summary(a).timers, 1);
    EXPECT_LT(rig.wakes, 100);
    rig.pass(1900ms);
    EXPECT_THAT(rig.records(a), IsEmpty());
    rig.pass(100ms);
    EXPECT_THAT(rig.records(a), SizeIs(1));
}

TEST_F(Processes, MoreTimersThanOneTickCanFireAllFire) {
    rig.run(a, {{send_each, 3000, beside_a}, {after, 1000}, {add, 1}});
    rig.pass(3s);
    EXPECT_EQ(rig.state(beside_a).total, 3000);
}

TEST_F(Processes, AnIdleShardAsksForNoTicks) {
    rig.ask(request::Input{a, producer_id("p"), 1, encode_message(Script{{{send, 0, b}}})});  // A key would expire.
    rig.pass(5s);
    for (const Rig::Shard& shard : rig.shards) EXPECT_EQ(shard.wake, std::nullopt);
}

TEST_F(Processes, OnlyALongTimerThatFollowsAnotherCloselyMayWaitForCompany) {
    const ShardId id = first_shard_of(a, static_cast<std::uint32_t>(rig.shards.size()));
    const Rig::Shard& shard = rig.shards[id];
    const auto slack = [&] { return shard.latest_wake - shard.wake.value(); };
    rig.jump(1s - rig.now.time_since_epoch() % 1s);
    const WallTime start = rig.now;
    for (const int delay : {1000, 1010, 1200}) rig.run(a, {{after, delay}});
    EXPECT_EQ(slack(), 0ms);

    rig.now = start + 1005ms;
    rig.tick(id);
    EXPECT_LT(shard.wake, start + 1015ms);
    EXPECT_EQ(shard.latest_wake, start + 1050ms);

    rig.run(a, {{after, 20}});
    EXPECT_EQ(slack(), 0ms) << "a short timer is pending";
    rig.now = start + 1030ms;
    rig.tick(id);
    EXPECT_EQ(slack(), 0ms) << "the next is in a later step";
}

TEST_F(Processes, AnExitFreesStateAndTimersAndRecordNumbersCarryOn) {
    rig.run(a, {{add, 4}, {emit, 1}, {after, 100}, {emit, 1}});
    rig.run(a, {{exit}});
    rig.pass(1s);
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{a})));
    rig.run(a, {{emit, 1}});
    EXPECT_THAT(rig.records(a), ElementsAre(Report{4, ""}, Report{0, ""}));
}

TEST_F(Processes, AnExitLeavesNoRecordBehind) {
    const auto start_and_exit = [&](int first, int last) {
        for (int nth = first; nth < last; ++nth) rig.run(a, {{send, 0, name_on(1, nth)}, {exit}});
        for (int sweep = 0; sweep < 3; ++sweep) {  // Until then a watch is told that they have just ended.
            rig.jump(30s);
            rig.tick(1);
        }
        return rig.snapshot_of(1, true).size();
    };
    const std::size_t size = start_and_exit(0, 10);
    EXPECT_EQ(start_and_exit(10, 50), size);
}

TEST_F(Processes, OnceItsRecordsHaveExpiredOneThatHasEndedLeavesOnlyTheirNumber) {
    constexpr std::size_t jobs = 2000;
    const auto job = [](std::size_t key) { return "w/{jobs}" + std::to_string(key); };
    const ShardId shard = first_shard_of(job(0), shard_count);
    const std::string boss = name_on((shard + 1) % shard_count);
    const std::size_t before = rig.snapshot_of(shard, true).size();
    for (std::size_t key = 0; key < jobs; ++key) rig.run(boss, {{send, 0, job(key)}, {emit, 3}, {exit}});
    rig.serve(4min);
    EXPECT_THAT(rig.records(job(7)), SizeIs(3));
    rig.serve(2min);
    EXPECT_LT(rig.snapshot_of(shard, true).size() - before, 13 * jobs);

    restart_from_snapshots();
    const auto numbers_after = [&](const std::string& process, RecordNumber after) {
        const auto answer = std::get<answer::Subscribed>(rig.ask(request::Subscribe{process, after}));
        return std::pair(answer.after + 1, reports_in(answer.records).size());
    };
    EXPECT_EQ(numbers_after(job(7), 0), std::pair(RecordNumber{4}, std::size_t{0}));
    for (const std::size_t key : {std::size_t{7}, std::size_t{8}, jobs}) rig.run(job(key), {{emit, 1}});
    EXPECT_EQ(numbers_after(job(7), 3), std::pair(RecordNumber{4}, std::size_t{1}));
    EXPECT_EQ(numbers_after(job(8), 3), std::pair(RecordNumber{4}, std::size_t{1}));
    EXPECT_EQ(numbers_after(job(jobs), 0), std::pair(RecordNumber{1}, std::size_t{1}));
}

TEST_F(Processes, OneThatHasEndedStillKnowsItsProducerAfterARest) {
    const auto input = [&](int key, std::uint64_t seq) {
        return rig.ask(request::Input{"w/{jobs}" + std::to_string(key), ProducerId{1}, seq,
                                      encode_message(Script{{{emit, 1}, {exit}}})});
    };
    for (int key = 0; key < 100; ++key) input(key, 1);
    rig.serve(7min);
    restart_from_snapshots();
    EXPECT_TRUE(is<answer::Duplicate>(input(99, 1)));
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{"w/{jobs}98"})));
    EXPECT_TRUE(is<answer::Saved>(input(97, 2)));
    EXPECT_EQ(rig.records("w/{jobs}97").size(), 1);
}

TEST_F(Processes, AWatcherHearsOfAnExitOnce) {
    rig.run(a, {{watch, 0, b}, {watch, 0, b}});
    rig.run(c, {{watch, 0, b}});
    rig.run(c, {{exit}});
    restart_from_snapshots();
    rig.run(b, {{exit}});
    rig.run(b, {{exit}});
    EXPECT_THAT(rig.records(a), ElementsAre(Report{0, b}));
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{c})));
}

TEST_F(Processes, AKillIsAnExitAndItsRepeatSparesTheSuccessor) {
    rig.run(b, {{add, 1}});
    rig.run(a, {{watch, 0, b}});
    const request::Kill kill{b, rig.fresh_key()};
    EXPECT_TRUE(is<answer::Done>(rig.ask(kill)));
    EXPECT_THAT(rig.records(a), ElementsAre(Report{0, b}));
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Kill{b, rig.fresh_key()})));
    rig.run(b, {{add, 2}});
    EXPECT_TRUE(is<answer::Done>(rig.ask(kill)));
    EXPECT_EQ(rig.state(b).total, 2);
}

TEST_F(Processes, AStateTooLargeToSendIsRefusedButItsSummaryIsNot) {
    rig.run(a, {{grow, 17 << 20}});
    EXPECT_THAT(refusal(rig.ask(request::Read{a})), HasSubstr("16 MiB"));
    EXPECT_EQ(rig.summary(a).events, 1);
}

TEST_F(Processes, ALargeStateIsReadInPartsAsItWasWhenTheReadBegan) {
    rig.run(a, {{grow, 17 << 20}, {add, 1}});
    const auto first = std::get<answer::StatePart>(rig.ask(request::ReadPart{a}));
    EXPECT_EQ(first.part.process.name, a);
    EXPECT_TRUE(is<answer::Busy>(rig.ask(request::ReadPart{a})));
    std::string bytes(first.part.state);
    while (bytes.size() < first.total) {
        rig.run(a, {{add, 1}, {grow, 1}});
        bytes += std::get<answer::StatePart>(rig.ask(request::ReadPart{a, bytes.size(), first.checksum})).part.state;
    }
    Worker worker;
    ASSERT_TRUE(decode_value(bytes, worker));
    EXPECT_EQ(worker.total, 1);
    EXPECT_EQ(worker.ballast.size(), 17 << 20);
}

TEST_F(Processes, AReadInPartsStartsAgainIfItWasAbandonedOrMetAFailover) {
    rig.run(a, {{grow, 17 << 20}});
    const auto abandoned = std::get<answer::StatePart>(rig.ask(request::ReadPart{a}));
    rig.run(a, {{add, 1}});
    rig.pass(1s);
    const auto next = std::get<answer::StatePart>(rig.ask(request::ReadPart{a}));
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::ReadPart{a, 1, abandoned.checksum})));
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::ReadPart{a, next.total + 1, next.checksum})));
    rig.fail_over();
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::ReadPart{a, 1, next.checksum})));
}

TEST_F(Processes, AListIsFilteredSortedAndPaged) {
    std::set<std::string> sorted;
    for (int nth = 0; nth < 5; ++nth) rig.run(*sorted.insert(name_on(0, nth)).first, {});
    rig.input(name_on(0, 0, "account"), v1::Pay{});
    rig.run(b, {{send_each, 7, beside_a}});
    const auto names = [&](const request::List& list) {
        const auto page = std::get<answer::Processes>(rig.ask(0, list));
        EXPECT_EQ(page.matching, 5);
        std::vector<std::string> listed(page.processes.size());
        std::ranges::transform(page.processes, listed.begin(), &ProcessSummary::name);
        return listed;
    };
    const std::vector<std::string> all(sorted.begin(), sorted.end());
    EXPECT_THAT(names({.prefix = "w/", .limit = 2}), ElementsAre(all[0], all[1]));
    EXPECT_THAT(names({.prefix = "w/", .after = all[2], .limit = 9}), ElementsAre(all[3], all[4]));
    EXPECT_THAT(names({.prefix = "w/", .order = ProcessOrder::busiest, .limit = 1}), ElementsAre(beside_a));
    EXPECT_EQ(rig.summary(beside_a).events_per_second, 8);
    rig.pass(2s);
    EXPECT_EQ(rig.summary(beside_a).events_per_second, 0);
}

TEST_F(Processes, TheCensusCatchesUpAfterTheLastEvent) {
    rig.run(a, {{emit, 3}, {send, 0, beside_a}});
    rig.pass(2s);
    const auto& workers = rig.shards[0].census.at(0);
    EXPECT_EQ(std::tie(workers.type, workers.processes, workers.inputs, workers.messages, workers.records),
              std::make_tuple("w", 2U, 1U, 1U, 3U));
}

}  // namespace
}  // namespace tandem::rig
