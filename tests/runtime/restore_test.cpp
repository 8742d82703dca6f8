// The rig checks its snapshots all along, so these also show that neither a cut nor a restore hides a change from them.
#include <gmock/gmock.h>

#include "protocol/cut_items.hpp"
#include "protocol/notice.hpp"
#include "protocol/plain_ids.hpp"
#include "runtime/rig.hpp"
#include "support/known_bug.hpp"

namespace tandem::rig {
namespace {

using namespace std::chrono_literals;

constexpr ShardId shard = 1;
constexpr CutId cut{7};

answer::Any input_with_key(Rig& rig, std::string_view key, int nth = 0) {
    return rig.ask(request::Input{name_on(shard, nth), producer_id(key), 0, encode_message(Script{})});
}

void take_cut(Rig& rig, ShardId of = shard) {
    ASSERT_TRUE(is<answer::Done>(rig.ask(of, request::OpenCut{cut})));
    ASSERT_TRUE(is<answer::Cut>(rig.ask(of, request::AdvanceCut{cut, CutStep::take})));
    ASSERT_TRUE(is<answer::Done>(rig.ask(of, request::AdvanceCut{cut, CutStep::seal})));
}

void restore_cut(Rig& from, Rig& into) {
    const auto page = std::get<answer::CutPage>(from.ask(shard, request::ReadCut{cut, {}, 1'000'000}));
    ASSERT_FALSE(page.next);
    ASSERT_TRUE(is<answer::Restoring>(into.ask(shard, request::Restore{RestoreStep::begin})));
    for (std::size_t offset = 0; offset < page.bytes.size(); offset += 50) {
        ASSERT_TRUE(is<answer::Done>(into.ask(shard, request::RestorePart{{}, offset, page.bytes.substr(offset, 50)})));
    }
    ASSERT_TRUE(is<answer::Restoring>(into.ask(shard, request::Restore{RestoreStep::finish})));
}

void release(Rig& rig) {
    ASSERT_TRUE(is<answer::Restoring>(rig.ask(shard, request::Restore{RestoreStep::release})));
}

TEST(Restore, GivesTheProcessesAndKeysOfTheCutWhateverCameAndWentBeforeItWasRead) {
    constexpr int processes = 100;
    Rig old;
    for (int nth = 0; nth < processes; ++nth) input_with_key(old, "before", nth);
    take_cut(old);
    for (int nth = 0; nth < processes; nth += 3) old.ask(request::Kill{name_on(shard, nth), old.fresh_key()});
    for (int nth = 0; nth < 2 * processes; nth += 2) input_with_key(old, "after", nth);
    old.fail_over();
    Rig fresh;
    restore_cut(old, fresh);
    fresh.reload_backup(shard);
    fresh.fail_over();
    release(fresh);

    EXPECT_EQ(std::get<answer::Processes>(fresh.ask(shard, request::List{.limit = 1})).matching, processes);
    for (int nth = 0; nth < processes; ++nth) {
        EXPECT_EQ(fresh.summary(name_on(shard, nth)).events, 1);
        EXPECT_TRUE(is<answer::Duplicate>(input_with_key(fresh, "before", nth)));
        EXPECT_TRUE(is<answer::Saved>(input_with_key(fresh, "after", nth)));
    }
    old.finish_snapshots();
    fresh.finish_snapshots();
    EXPECT_EQ(old.divergences.size() + fresh.divergences.size(), 0);
}

// A held shard acknowledges a repeat of it.
TEST(Restore, AScanCountsAnInputThatWasQueuedAtTheCut) {
    const auto slow_input = [](Rig& rig, std::uint64_t seq) {
        return rig.ask(
            request::Input{name_on(shard), producer_id("p"), seq, encode_message(Script{{{Verb::toil, 60'000}}})});
    };
    Rig old;
    for (std::uint64_t seq = 1; !is<answer::Queued>(slow_input(old, seq)); ++seq) ASSERT_LT(seq, 10);
    take_cut(old);
    Rig fresh;
    restore_cut(old, fresh);
    release(fresh);
    fresh.ask(shard, request::OpenCut{cut, {CutContents::Kind::states}});
    fresh.ask(shard, request::AdvanceCut{cut, CutStep::take});
    fresh.ask(shard, request::AdvanceCut{cut, CutStep::seal});
    ByteView items = std::get<answer::CutPage>(fresh.ask(shard, request::ReadCut{cut, {}, 1'000'000})).bytes;
    EXPECT_EQ(std::get<item::Waiting>(decode_item(take_item(items)).value()).inputs, 1);
}

// How many timers fire though they were due at the cut, had not fired, and were cancelled in the held cluster.
int count_timers_that_beat_their_call_off(Protocol of_backup) {
    constexpr int processes = 30;
    Rig old(first_version, of_backup);
    for (int nth = 0; nth < processes; ++nth)
        old.run(name_on(shard, nth), {{Verb::after, 1000}, {Verb::toil, 60'000}, {Verb::add, 1}});
    old.jump(1s);
    old.pass(200ms);
    take_cut(old);
    Rig fresh;
    restore_cut(old, fresh);
    fresh.reload_backup(shard);
    InputNotes by_admin;
    by_admin.even_if_held = true;
    const std::string cancel = encode_message(Script{{{Verb::cancel}}});
    std::set<int> called_off;
    for (int nth = 0; nth < processes; nth += 2) {
        const std::string name = name_on(shard, nth);
        if (fresh.state(name).total == 0) called_off.insert(nth);
        EXPECT_TRUE(is<answer::Saved>(fresh.ask(request::Input{name, producer_id("admin"), 1, cancel}, by_admin)));
    }
    EXPECT_GE(called_off.size(), 5);
    fresh.fail_over();
    release(fresh);
    fresh.pass(1s);
    fresh.ask(shard, request::Restore{RestoreStep::end_settling});
    fresh.pass(20s);
    int fired = 0;
    for (int nth = 0; nth < processes; ++nth) {
        const std::int64_t total = fresh.state(name_on(shard, nth)).total;
        fired += called_off.contains(nth) && total != 0 ? 1 : 0;
        EXPECT_TRUE(called_off.contains(nth) || total == 1) << nth;
    }
    fresh.finish_snapshots();
    EXPECT_EQ(old.divergences.size() + fresh.divergences.size(), 0);
    return fired;
}

TEST(Restore, LetsAHeldInputCancelATimerThatWaitedForItsTurnAtTheCut) {
    EXPECT_EQ(count_timers_that_beat_their_call_off(newest_protocol), 0);
}

TEST(KnownBugSpentTimers, OfABackupOf070CanBeCalledOff) {
    KNOWN_BUG(EXPECT_EQ(count_timers_that_beat_their_call_off(protocol_of_0_7), 0));
}

TEST(Restore, RunsHeldInputsInTheirOrderAheadOfTheMessagesThatWaitedAtTheCut) {
    const std::string payer = name_on(shard);
    const std::string clerk = name_on(0);
    for (const bool has_broadcast : {false, true}) {
        Rig old;
        old.run(payer, {});
        old.run(clerk, {{Verb::send_each, 12, payer}, {Verb::toil, 60'000}, {Verb::add, 1}});
        if (has_broadcast) old.run(name_on(2), {{Verb::broadcast, 0, payer}, {Verb::add, 100}});
        const std::int64_t at_cut = old.state(payer).total % 100;
        ASSERT_LT(at_cut, 8);
        take_cut(old);
        Rig fresh;
        restore_cut(old, fresh);
        InputNotes by_admin;
        by_admin.even_if_held = true;
        for (const std::uint64_t seq : {1, 2}) {
            const std::string report = encode_message(Script{{{Verb::emit, 1, std::to_string(seq)}}});
            ASSERT_TRUE(
                is<answer::Saved>(fresh.ask(request::Input{payer, producer_id("admin"), seq, report}, by_admin)));
            fresh.reload_backup(shard);
        }
        release(fresh);
        fresh.pass(5s);
        const std::int64_t before_them = at_cut + (has_broadcast ? 100 : 0);
        EXPECT_THAT(fresh.records(payer), testing::ElementsAre(Report{before_them, "1"}, Report{before_them, "2"}));
        EXPECT_EQ(fresh.state(payer).total % 100, 12);
        fresh.finish_snapshots();
        EXPECT_THAT(fresh.divergences, testing::IsEmpty());
    }
}

TEST(Restore, ListsForAKillTheProcessThatAHeldInputWillStart) {
    Rig old;
    take_cut(old);
    Rig fresh;
    restore_cut(old, fresh);
    InputNotes by_admin;
    by_admin.even_if_held = true;
    fresh.ask(request::Input{name_on(shard), producer_id("admin"), 1, encode_message(Script{})}, by_admin);
    const auto count = [&](request::Listed which) {
        return std::get<answer::Processes>(fresh.ask(shard, request::List{.which = which, .limit = 9}))
            .processes.size();
    };
    EXPECT_EQ(count(request::Listed::shown), 0);
    EXPECT_EQ(count(request::Listed::alive), 1);
}

// With the steps of a recovery that has emptied a shard of a held cluster.
struct RestoreAfterARecovery : testing::Test {
    Rig old;
    Rig emptied;

    void hold_again() {
        old.run(name_on(shard), {{Verb::add, 1}});
        take_cut(old);
        ASSERT_TRUE(is<answer::Done>(emptied.ask(shard, request::KeepTables{})));
        ASSERT_TRUE(is<answer::Restoring>(emptied.ask(shard, request::Restore{RestoreStep::hold_again})));
    }

    void restore_again() {
        ASSERT_NO_FATAL_FAILURE(restore_cut(old, emptied));
        release(emptied);
        EXPECT_EQ(emptied.state(name_on(shard)).total, 1);
    }
};

TEST_F(RestoreAfterARecovery, FillsTheShardAgain) {
    hold_again();
    restore_again();
}

using KnownBugRestoreAfterARecovery = RestoreAfterARecovery;

TEST_F(KnownBugRestoreAfterARecovery, FillsAShardThatWasGivenTheConsumers) {
    emptied.ask(shard, request::PutConsumer{{"c"}});
    hold_again();
    if (KNOWN_BUG(EXPECT_TRUE(is<answer::Restoring>(emptied.ask(shard, request::Restore{RestoreStep::begin}))))) return;
    restore_again();
}

// The gateway dates a cut by the times of its entries.
TEST(RestoredClock, IsNotAheadOfTheTimeOfACut) {
    Rig fast;
    fast.jump(1min);
    take_cut(fast);
    Rig restored;
    restore_cut(fast, restored);
    release(restored);
    take_cut(restored);
    ByteView items = std::get<answer::CutPage>(restored.ask(shard, request::ReadCut{cut, {}, 1'000'000})).bytes;
    WallTime of_processes = WallTime::max();
    while (const std::optional<item::Any> next = decode_item(take_item(items))) {
        if (const auto* clock = std::get_if<item::Clock>(&*next)) of_processes = clock->now;
    }
    EXPECT_LE((of_processes - std::max(restored.now, restored.shards[shard].clock_moved_to)) / 1s, 0);
}

TEST(Restore, PlainIdsPassThoseOfAHistoryThatRanDuringTheHold) {
    const std::string name = name_on(shard);
    const auto next_id = [&](Rig& rig) {
        return PlainIds(std::get<answer::Subscribed>(rig.ask(request::Subscribe{name})).eras).id_of(2);
    };
    Rig old;
    old.run(name, {{Verb::emit, 1}});
    take_cut(old);
    Rig held;
    restore_cut(old, held);
    next_id(held);
    const std::uint64_t subscription = held.last_id();
    Rig other;
    other.jump(5s);
    restore_cut(old, other);
    release(other);
    held.jump(10s);
    release(held);
    EXPECT_GT(next_id(held), next_id(other));
    EXPECT_TRUE(is<answer::Reminder>(held.answers_to(subscription).back()));
}

TEST(Restore, PlainIdsRiseThroughEachWhateverTheClock) {
    const std::string name = name_on(shard);
    const auto id_of = [&](Rig& rig, RecordNumber number) {
        return PlainIds(std::get<answer::Subscribed>(rig.ask(request::Subscribe{name})).eras).id_of(number);
    };
    Rig old;
    old.run(name, {{Verb::emit, 1}});
    take_cut(old);
    Rig ahead;
    ahead.fresh_key();  // The old cluster has used it.
    ahead.jump(1000h);
    restore_cut(old, ahead);
    release(ahead);
    const PlainId second = id_of(ahead, 2);
    EXPECT_TRUE(has_id_offset(second));
    ahead.run(name, {{Verb::emit, 1}});
    ahead.reload_backup(shard);
    ahead.fail_over();
    ahead.run(name, {{Verb::emit, 1}});
    take_cut(ahead);

    Rig behind;
    restore_cut(ahead, behind);
    EXPECT_EQ(id_of(behind, 1), 1);
    EXPECT_EQ(id_of(behind, 2), second);
    EXPECT_EQ(id_of(behind, 3), second + 1);
    EXPECT_GT(id_of(behind, 4), second + 1'000'000);
}

// The backup had two of the process's records. The old cluster went on to four, and the restored one to six.
struct RestoredOutput : testing::Test {
    const std::string name = name_on(shard);
    Rig old;
    Rig fresh;
    Era old_era = 0;
    Era own_era = 0;
    PlainId third = 0;

    void SetUp() override {
        old.run(name, {{Verb::emit, 2}});
        take_cut(old);
        fresh.fresh_key();  // The old cluster has used it.
        fresh.jump(1h);
        restore_cut(old, fresh);
        release(fresh);
        old.run(name, {{Verb::emit, 2}});
        old_era = listed(old).back().era;
        fresh.run(name, {{Verb::emit, 2}});
        fresh.fail_over();
        fresh.run(name, {{Verb::emit, 2}});
        own_era = listed(fresh).back().era;
        third = PlainIds(listed(fresh)).id_of(3);
    }
    [[nodiscard]] std::vector<EraStart> listed(Rig& rig) const {
        std::vector<EraStart> eras = std::get<answer::Subscribed>(rig.ask(request::Subscribe{name})).eras;
        rig.ask(shard, request::Unsubscribe{rig.last_id()});
        return eras;
    }
    void expect_to_know_its_history(Rig& rig, RecordNumber latest) const {
        const std::vector<EraStart> starts = listed(rig);
        const PlainIds ids(starts);
        EXPECT_FALSE(ids.find(4, latest).is_own);
        EXPECT_EQ(ids.find(4, latest).number, 2);
        EXPECT_TRUE(ids.find(2, latest).is_own);
        EXPECT_TRUE(ids.find(third + 3, latest).is_own);
        EXPECT_EQ(ids.id_of(2), 2);
        EXPECT_EQ(ids.id_of(3), third);
        EXPECT_EQ(find_fork(eras_in(starts), latest, 4, old_era), 2);
        EXPECT_EQ(find_fork(eras_in(starts), latest, 6, own_era), std::nullopt);
    }
};

TEST_F(RestoredOutput, TellsAReaderOfTheUndoneHistoryThoughItWasErased) {
    ASSERT_TRUE(is<answer::Erased>(fresh.ask(shard, request::Erase{name, fresh.fresh_key()})));
    EXPECT_TRUE(fresh.records(name).empty());
    expect_to_know_its_history(fresh, 6);
    fresh.run(name, {{Verb::emit, 1}});
    expect_to_know_its_history(fresh, 7);
}

TEST_F(RestoredOutput, TellsThatReaderThoughItEndedLongAgoAndWasRestoredOnceMore) {
    fresh.run(name, {{Verb::exit}});
    fresh.serve(10min);
    ASSERT_NE(fresh.shards[shard].ended_names_bytes, 0);
    fresh.reload_backup(shard);
    fresh.fail_over();
    expect_to_know_its_history(fresh, 6);
    fresh.serve(10min);
    take_cut(fresh);

    Rig behind;  // Its clock is.
    restore_cut(fresh, behind);
    expect_to_know_its_history(behind, 6);
    EXPECT_GT(PlainIds(listed(behind)).id_of(7), third + 1'000'000);
}

TEST(Restore, AKeyAgesNeitherInTheBackupNorWhileTheShardIsHeld) {
    Rig old;
    input_with_key(old, "key");
    old.serve(23h);
    take_cut(old);
    Rig fresh;
    fresh.jump(1000h);
    restore_cut(old, fresh);
    fresh.serve(2h);
    EXPECT_TRUE(is<answer::Held>(input_with_key(fresh, "key")));
    release(fresh);
    fresh.serve(55min);
    EXPECT_TRUE(is<answer::Duplicate>(input_with_key(fresh, "key")));
    fresh.serve(10min);
    EXPECT_TRUE(is<answer::Saved>(input_with_key(fresh, "key")));
}

TEST(Restore, ADeployIntoAHeldShardCanBeTakenBackThoughMessagesAreOnTheirWay) {
    Rig old;
    old.stopped = {0};
    old.input(name_on(shard, 0, "account"), v1::PayLater{name_on(0, 0, "account"), 0});
    take_cut(old);
    Rig fresh;
    restore_cut(old, fresh);
    ASSERT_TRUE(is<answer::Modules>(fresh.ask(shard, request::Prepare{second_version, 1})));
    ASSERT_TRUE(is<answer::Modules>(fresh.ask(shard, request::Switch{second_version, 1})));
    EXPECT_TRUE(is<answer::Modules>(fresh.ask(shard, request::Check{first_version, {"Account.tips", "Pay.tip"}})));
}

TEST(Restore, LeavesAGroupsLongJobHoldingUpNoOtherDeadlineThoughALetterWasOnItsWay) {
    std::string group = "w/{job}";
    while (first_shard_of(group + "boss", shard_count) != shard) group.insert(3, "x");
    const std::string boss = group + "boss";
    Rig old;
    old.run(name_on(shard), {});
    old.run(boss, {{Verb::watch, 0, name_on(shard)}});  // So that its record has ties.
    old.stopped = {0};
    old.run(boss, {{Verb::send, 0, name_on(0)}, {Verb::add, 1}});
    take_cut(old);
    Rig fresh;
    restore_cut(old, fresh);
    release(fresh);
    fresh.pass(200ms);
    ASSERT_EQ(fresh.state(name_on(0)).total, 1);

    fresh.run(boss, {{Verb::send_each, 20'000, group + "worker"}, {Verb::add, 1}});
    fresh.run(name_on(0), {{Verb::deadline, 1}, {Verb::emit, 1}});
    fresh.pass(500ms);
    EXPECT_LT(fresh.state(group + "worker").total, 20'000);
    EXPECT_EQ(fresh.records(name_on(0)).size(), 1);
}

TEST(Restore, EveryNameGoesToAShardThatOverlapsItsOldOne) {
    for (const auto& [before, after] : {std::pair(40U, 7U), {7U, 40U}, {12U, 12U}, {1U, 250U}, {2000U, 3U}}) {
        const Layout old(before);
        const Layout fresh(after);
        for (int number = 0; number < 10'000; ++number) {
            const std::string name = "w/" + std::to_string(number);
            ASSERT_TRUE(old.range_of(old.shard_of(name)).overlaps(fresh.range_of(fresh.shard_of(name)))) << name;
        }
    }
    EXPECT_FALSE(Layout(4).range_of(1).overlaps(Layout(2).range_of(1)));
}

// Its journal has the backlogs of every old shard that overlaps it, whoever emitted the records.
TEST(Restore, ARestoredShardPurgesItsFilesForTheErasureOfAnyProcess) {
    Rig old;
    take_cut(old);
    Rig fresh;
    restore_cut(old, fresh);
    release(fresh);
    const std::string elsewhere = name_on(shard + 1);
    EXPECT_TRUE(is<answer::Done>(old.ask(shard, request::Erase{elsewhere, old.fresh_key()})));
    EXPECT_TRUE(is<answer::Erased>(fresh.ask(shard, request::Erase{elsewhere, fresh.fresh_key()})));
}

class RestoredErasure : public testing::Test {
protected:
    // Whether the restored shard tells a probe so.
    bool needs_purge() {
        fresh.ask(shard, request::WhichModules{});
        return wire::Reader(fresh.heard.back().payload).varint() == wire::tag_of<answer::Any, answer::NeedsPurge>;
    }

    void restore() {
        take_cut(old);
        restore_cut(old, fresh);
    }

    void restore_around(const request::Input& input) {
        fresh.ask(shard, request::Restore{RestoreStep::begin});
        EXPECT_TRUE(is<answer::Held>(fresh.ask(input)));
        fresh.reload_backup(shard);
        fresh.fail_over();
        restore();
    }

    explicit RestoredErasure(Protocol protocol = newest_protocol)
        : old(first_version, protocol), fresh(first_version, protocol) {}

    Rig old;
    Rig fresh;
    const std::string name = name_on(shard);
    const std::string message = encode_message(Script{});
    const request::Input numbered{name, producer_id("p"), 1, message};
    const request::Input keyed{name, producer_id("key"), 0, message};
    const request::Erase erase{name, producer_id("erasure")};
};

TEST_F(RestoredErasure, IsFoundByItsNumbersOnceItsKeyHasExpired) {
    old.ask(numbered);
    old.input(name_on(shard, 1), Script{});
    old.ask(shard, erase);
    old.serve(26h);
    restore();
    const auto found = fresh.ask(shard, request::EraseInRestore{.lists_names = true});
    EXPECT_EQ(std::get<answer::ErasedInRestore>(found).names, std::vector{wire::Fixed64{hash64(name)}});
}

TEST_F(RestoredErasure, ThatIsRunAgainCarriesOutWhatItsLedgerHasGainedAndSparesANewLife) {
    const std::string other = name_on(shard, 1);
    for (const std::string& process : {name, other}) old.input(process, Script{});
    fresh.jump(48h);
    restore();
    std::vector<LedgerEntry> ledger;
    const auto erase_too = [&](const std::string& process) {
        ledger.push_back({{}, {.name = process, .key = ErasureKey{producer_id("erasure"), old.now, true}}});
        return std::get<answer::ErasedInRestore>(fresh.ask(shard, request::EraseInRestore{{}, ledger})).running;
    };
    EXPECT_EQ(erase_too(name), 1);
    Buffer by_admin;
    wire::put_frame<request::Any>(by_admin, keyed);
    InputNotes notes;
    notes.even_if_held = true;
    notes.put(by_admin);
    fresh.log(shard, event::Request{{}, 1, by_admin.view()});
    EXPECT_EQ(erase_too(other), 1);
    release(fresh);
    fresh.pass(1s);
    EXPECT_TRUE(is<answer::State>(fresh.ask(request::Read{name})));
    EXPECT_FALSE(is<answer::State>(fresh.ask(request::Read{other})));
}

struct RestoredErasureOfProtocol10 : RestoredErasure {
    RestoredErasureOfProtocol10() : RestoredErasure(oldest_protocol) {}
};

TEST_F(RestoredErasureOfProtocol10, HasANumberedRepeatPurgedThoughTheShardIsHeld) {
    old.ask(numbered);
    old.ask(shard, erase);
    restore();
    const std::string other = encode_message(Script{{{Verb::exit}}});
    fresh.ask(request::Input{name, numbered.producer, 1, other});
    fresh.ask(request::Input{name, numbered.producer, 2, message});
    fresh.ask(keyed);
    EXPECT_FALSE(needs_purge());
    EXPECT_TRUE(is<answer::Held>(fresh.ask(numbered)));
    EXPECT_TRUE(needs_purge());
}

TEST_F(RestoredErasureOfProtocol10, HasANumberedRepeatPurgedThatCameDuringTheLoading) {
    old.ask(numbered);
    old.ask(shard, erase);
    old.serve(26h);
    restore_around(numbered);
    EXPECT_TRUE(needs_purge());
}

TEST_F(RestoredErasureOfProtocol10, HasAKeyedRepeatPurgedThatCameDuringTheLoading) {
    old.ask(keyed);
    old.ask(shard, erase);
    restore_around(keyed);
    EXPECT_TRUE(needs_purge());
}

TEST_F(RestoredErasureOfProtocol10, IsTheOnlyCauseOfSuchAPurge) {
    old.ask(numbered);
    restore_around(numbered);
    fresh.ask(numbered);
    EXPECT_FALSE(needs_purge());
}

TEST_F(RestoredErasure, KeepsItsMarkThroughAnotherErasureButIsBeforeAllOfTheNewLog) {
    const ErasureMark first{shard, std::get<answer::Erased>(old.ask(shard, erase)).through};
    old.ask(shard, request::Erase{name, old.fresh_key()});
    EXPECT_EQ(std::get<answer::ErasedEarlier>(old.ask(shard, erase)).mark, first);
    restore();
    release(fresh);
    EXPECT_EQ(std::get<answer::ErasedEarlier>(fresh.ask(shard, erase)).mark, ErasureMark{});
}

void restore_into(Rig& rig, ShardId id, ByteView items) {
    rig.ask(id, request::Restore{RestoreStep::begin});
    ASSERT_TRUE(is<answer::Done>(rig.ask(id, request::RestorePart{{}, 0, items})));
    for (const RestoreStep step : {RestoreStep::finish, RestoreStep::release})
        ASSERT_TRUE(is<answer::Restoring>(rig.ask(id, request::Restore{step})));
}

// A restored neighbour takes part in an erasure, as one that a split has left does.
void restore_empty_neighbour(Rig& rig) {
    Rig empty;
    take_cut(empty);
    restore_cut(empty, rig);
    release(rig);
}

// The backups of a process's own shard and of a neighbour go into one shard, as in a restore into fewer shards.
struct MergedErasure : testing::Test {
    static constexpr ShardId owner = shard + 1;
    const std::string name = name_on(owner);
    const request::Erase erase{name, producer_id("erasure")};
    Rig old;
    Rig fresh;

    void SetUp() override {
        restore_empty_neighbour(old);
        old.run(name, {{Verb::add, 1}});
        ASSERT_TRUE(is<answer::Erased>(old.ask(shard, erase)));
    }

    void merge() {
        std::string items;
        for (const ShardId from : {shard, owner}) {
            take_cut(old, from);
            items += std::get<answer::CutPage>(old.ask(from, request::ReadCut{cut, {}, 1'000'000})).bytes;
        }
        restore_into(fresh, owner, items);
    }
};

TEST_F(MergedErasure, ThatOnlyTheNeighbourTookIsCarriedOutByItsRepeat) {
    ASSERT_TRUE(is<answer::ErasedEarlier>(old.ask(shard, erase)));
    merge();
    ASSERT_EQ(fresh.state(name).total, 1);
    EXPECT_TRUE(is<answer::Erased>(fresh.ask(owner, erase)));
    EXPECT_FALSE(is<answer::State>(fresh.ask(request::Read{name})));
}

TEST_F(MergedErasure, ThatTheOwnerTookTooSparesALaterLife) {
    old.ask(owner, erase);
    old.run(name, {{Verb::add, 2}});
    merge();
    EXPECT_TRUE(std::get<answer::ErasedEarlier>(fresh.ask(owner, erase)).erased.was_running);
    EXPECT_EQ(fresh.state(name).total, 2);
}

// A split has left a neighbour a copy of a process's key with its reply, and that neighbour missed the erasure.
struct ErasureBesideAStaleKey : testing::Test {
    static constexpr ShardId owner = shard + 1;
    const std::string name = name_on(owner);
    const std::string message = encode_message(Script{{{Verb::add, 1}, {Verb::reply, 500}}});
    const request::Input input{name, producer_id("input"), 0, message};
    const request::Erase erase{name, producer_id("erasure")};
    Rig fresh;
    Rig old;

    // As a shard has them that does not know the name.
    static std::string nameless_keys(Rig& rig, ShardId of) {
        const CutId id = rig.fresh_key();
        rig.ask(of, request::OpenCut{id});
        for (const CutStep step : {CutStep::take, CutStep::seal}) rig.ask(of, request::AdvanceCut{id, step});
        ByteView items = std::get<answer::CutPage>(rig.ask(of, request::ReadCut{id, {}, 1'000'000})).bytes;
        Buffer keys;
        while (!items.empty()) {
            const item::Any next = decode_item(take_item(items)).value();
            if (const auto* key = std::get_if<item::Key>(&next)) put_item(keys, item::Key{{}, key->record});
        }
        return std::string(keys.view());
    }

    void expect_repeat_to_leave_no_reply_in(ShardId merged) {
        restore_empty_neighbour(old);
        const std::string reply(std::get<answer::Saved>(old.ask(input)).reply);
        const std::string stale = nameless_keys(old, owner);
        ASSERT_NE(stale.find(reply), std::string::npos);
        ASSERT_TRUE(is<answer::Erased>(old.ask(merged, erase)));
        restore_into(fresh, merged, stale + nameless_keys(old, merged));
        fresh.ask(merged, erase);
        EXPECT_EQ(fresh.snapshot_of(merged, /*primary=*/true).find(reply), std::string::npos);
    }
};

TEST_F(ErasureBesideAStaleKey, LeavesNoReplyOnceThatIsMergedWithTheOwnShard) {
    expect_repeat_to_leave_no_reply_in(owner);
    EXPECT_EQ(std::get<answer::Duplicate>(fresh.ask(input)).reply, forgotten_notice());
}

TEST_F(ErasureBesideAStaleKey, LeavesNoReplyOnceThatIsMergedWithAnotherNeighbour) {
    expect_repeat_to_leave_no_reply_in(shard);
}

// To the neighbour, a later life's key looks like one that it has yet to erase.
TEST_F(ErasureBesideAStaleKey, ThatOnlyANeighbourCarriesOutSparesTheOwnShardsReply) {
    const std::string reply(std::get<answer::Saved>(old.ask(input)).reply);
    const std::string own = nameless_keys(old, owner);
    Rig neighbour;
    restore_into(neighbour, shard, own);
    ASSERT_TRUE(is<answer::Erased>(neighbour.ask(shard, erase)));
    restore_into(fresh, owner, own + nameless_keys(neighbour, shard));
    EXPECT_EQ(std::get<answer::Duplicate>(fresh.ask(input)).reply, reply);
}

}  // namespace
}  // namespace tandem::rig
