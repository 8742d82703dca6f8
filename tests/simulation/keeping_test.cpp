// A process's clock, keys, replies and ending must come whole through outages, splits and restores.
#include "protocol/notice.hpp"
#include "simulation/bank_cluster.hpp"

namespace tandem::sim {
namespace {

using testing::Each;
using testing::Gt;

enum class Chore : std::uint8_t { count, defer, reply, beat, beat_in_a_minute, end, watch };

struct Errand {
    Chore chore = Chore::count;
    std::string other;
};
TANDEM_FIELDS(Errand, chore, other)

struct Tally {
    std::int64_t count = 0;
    std::int64_t beats = 0;
    std::int64_t exits = 0;
    std::int64_t now = 0;
};
TANDEM_FIELDS(Tally, count, beats, exits, now)

struct Clerk {
    Tally tally;
    Asker asker;

    void on(Context& ctx, const Errand& errand) {
        tally.now = ctx.now().time_since_epoch().count();
        switch (errand.chore) {
            case Chore::count:
                ++tally.count;
                return ctx.reply(tally);
            case Chore::defer:
                asker = ctx.defer();
                return;
            case Chore::reply:
                ++tally.count;
                return ctx.reply(asker, tally);
            case Chore::beat:
                ++tally.beats;
                ctx.after(100ms, errand);
                return;
            case Chore::beat_in_a_minute:
                ctx.after(1min, Errand{Chore::beat});
                return;
            case Chore::end:
                return ctx.exit();
            case Chore::watch:
                return ctx.watch(errand.other);
        }
    }
    void on(Context& /*ctx*/, const Exited& /*exited*/) { ++tally.exits; }
};
TANDEM_FIELDS(Clerk, tally, asker)

void define_clerk(Types& types) {
    types.process<Clerk, Errand>("clerk");
}

constexpr int clerks = 24;

std::string clerk(int number) {
    return fmt::format("clerk/{}", number);
}

struct Office : Bank {
    explicit Office(std::uint32_t shards, WallTime start = World::first_day, const SplitOptions& splits = {})
        : Bank({.shards = shards,
                .module = Module::linked(&module_entry<&define_clerk>),
                .start = start,
                .splits = splits}) {}

    // That field of each clerk's reply, or -1 if it gave none. With `seq` zero, `producer` is an idempotency key.
    std::vector<std::int64_t> ask_all(Chore chore, std::string_view producer, std::uint64_t seq = 0,
                                      std::int64_t Tally::*field = &Tally::count) {
        std::vector<std::int64_t> values;
        for (int number = 0; number < clerks; ++number) {
            client.call({}, request::Input{clerk(number), producer_id(producer), seq, encode_message(Errand{chore})},
                        [&](const answer::Any& answer) {
                            const std::optional<Tally> tally = decode_message<Tally>(reply_in(answer));
                            values.push_back(tally ? (*tally).*field : -1);
                        });
        }
        await(client);
        EXPECT_EQ(values.size(), clerks);
        return values;
    }

    void split_to(std::uint32_t shards) {
        ASSERT_EQ(cluster.change(change::SplitShards{shards}), std::nullopt);
        ASSERT_TRUE(cluster.run_until([&] { return cluster.map().shard_count() == shards; }));
    }
    void step_clocks(Duration step) {
        for (BoxId box = 0; box < cluster.box_count(); ++box) cluster.machine(box).clock_error += step;
    }
    void restore(Office& from) {
        const Streams backup = from.read(from.take(Kind::backup)).value_or(Streams());
        ASSERT_FALSE(backup.empty());
        ASSERT_TRUE(all_take(RestoreStep::begin));
        load(backup, from.cluster.map().layout());
        ASSERT_TRUE(all_take(RestoreStep::finish) && all_take(RestoreStep::release));
    }
};

TEST(Keeping, NoReplyExpiresWhileTheNetworkIsOut) {
    Office office(8);
    office.ask_all(Chore::count, "producer", 1);
    office.ask_all(Chore::count, "producer", 2);
    for (BoxId box = 0; box < office.cluster.box_count(); ++box) office.cluster.partition({box});
    office.cluster.run_for(70s);
    office.settle();
    EXPECT_THAT(office.ask_all(Chore::count, "producer", 1), Each(1));

    office.cluster.run_for(70s);
    EXPECT_THAT(office.ask_all(Chore::count, "producer", 1), Each(-1)) << "the outage has not ended";
}

TEST(Keeping, NoReplyExpiresWhileFullDisksTurnInputsAwayAndReadsGoOn) {
    Office office(2);
    office.ask_all(Chore::count, "producer", 1);
    office.ask_all(Chore::count, "producer", 2);
    const auto fill_disks = [&](bool are_full) {
        for (BoxId box = 0; box < office.cluster.box_count(); ++box)
            office.cluster.machine(box).disk.is_full = are_full;
    };
    fill_disks(true);
    for (int second = 0; second < 70; ++second) {
        for (const ShardId shard : {0, 1})
            office.client.call(shard, request::WhichModules{}, [](const answer::Any&) {});
        office.cluster.run_for(1s);
    }
    fill_disks(false);
    EXPECT_THAT(office.ask_all(Chore::count, "producer", 1), Each(1));
}

TEST(Keeping, TimeRunsOnFullDisksForAWhileAfterAKill) {
    Office office(1);
    Cluster& cluster = office.cluster;
    const auto read_for = [&](Duration length) {
        for (Duration done{}; done < length; done += 5s) {
            office.client.call(0, request::WhichModules{}, [](const answer::Any&) {});
            cluster.run_for(5s);
        }
    };
    office.ask_all(Chore::count, "producer", 1);
    office.ask_all(Chore::count, "producer", 2);
    for (BoxId box = 0; box < cluster.box_count(); ++box) cluster.machine(box).disk.is_full = true;
    read_for(10s);
    office.client.call(0, request::Kill{"clerk/other"}, [](const answer::Any&) {});
    read_for(70s);
    for (BoxId box = 0; box < cluster.box_count(); ++box) cluster.machine(box).disk.is_full = false;
    EXPECT_THAT(office.ask_all(Chore::count, "producer", 1), Each(-1)) << "records age by the same clock";
}

TEST(Keeping, NoReplyExpiresWhileAShardCommitsAmongTooFewBoxesToTakeClients) {
    Office office(1);
    Cluster& cluster = office.cluster;
    while (cluster.box_count() < 10) cluster.add_box();
    office.settle();
    office.ask_all(Chore::beat, "timers", 1);
    office.ask_all(Chore::count, "producer", 1);
    office.ask_all(Chore::count, "producer", 2);
    for (BoxId box = 0; box < cluster.box_count(); ++box) {
        if (cluster.plan_of(clerk(0)).find(box) == nullptr) cluster.pause(box, 70s);
    }
    cluster.run_for(70s);
    office.settle();
    EXPECT_THAT(office.ask_all(Chore::count, "producer", 1), Each(1));
}

TEST(Keeping, NoKeyExpiresInABlackoutThatCatchesASeedOnItsWay) {
    for (Duration delay{}; delay < 20ms; delay += 3ms) {
        Office office(1);
        office.ask_all(Chore::count, "key");
        office.split_to(2);
        office.cluster.run_for(delay);
        for (BoxId box = 0; box < office.cluster.box_count(); ++box) office.cluster.power_off(box);
        office.step_clocks(25h);
        office.settle();
        EXPECT_THAT(office.ask_all(Chore::count, "key"), Each(1)) << delay.count();
    }
}

TEST(Keeping, ShardsSplitToMakeRoomForKeysAndEachKeyOutlastsThatAndARestore) {
    constexpr int rounds = 30;
    Office office(1, World::first_day, {.key_bytes = 8000});
    for (int round = 1; round <= rounds; ++round) {
        ASSERT_THAT(office.ask_all(Chore::count, std::to_string(round)), Each(round));
        office.cluster.run_for(1s);
    }
    office.settle();
    EXPECT_GE(office.cluster.map().shard_count(), 4);
    EXPECT_LE(office.cluster.map().shard_count(), 16);
    Office restored(3);
    restored.restore(office);
    for (Office* const each : {&office, &restored}) {
        for (int round = 1; round <= rounds; ++round)
            EXPECT_THAT(each->ask_all(Chore::count, std::to_string(round)), Each(round));
    }
}

TEST(Keeping, AProcessThatFillsAShardWithKeysHasItToItselfAndRaisesAnAlert) {
    Office office(1, World::first_day, {.key_bytes = 8000});
    bool is_full = false;
    for (int key = 0; !is_full; ++key) {
        ASSERT_LT(key, 2000);
        office.client.call({},
                           request::Input{"clerk/busy", producer_id(std::to_string(key)), 0, encode_message(Errand{})},
                           [&](const answer::Any& answer) { is_full = std::holds_alternative<answer::Full>(answer); });
        office.await(office.client);
        office.cluster.run_for(25ms);
    }
    office.cluster.run_for(2s);
    EXPECT_THAT(office.cluster.alerts(), testing::Contains(testing::HasSubstr("full of idempotency keys")));
    EXPECT_EQ(office.cluster.map().shard_count(), 3);
    EXPECT_THAT(office.ask_all(Chore::count, "key"), Each(1));
}

TEST(Keeping, TimersRunOnThroughASplitWhileTheClocksAreBehind) {
    Office office(1);
    office.ask_all(Chore::beat, "start");
    office.step_clocks(-10min);
    office.cluster.run_for(1s);
    office.split_to(2);
    office.cluster.run_for(5s);
    EXPECT_THAT(office.ask_all(Chore::count, "key", 0, &Tally::beats), Each(Gt(40)));
}

TEST(Keeping, TimeGoesOnFromABackupInAClusterWhoseClockIsBehind) {
    Office old(2, World::first_day + 1h);
    old.ask_all(Chore::beat, "start");
    const std::int64_t latest = std::ranges::max(old.ask_all(Chore::count, "before", 0, &Tally::now));
    Office fresh(3);
    fresh.restore(old);
    fresh.cluster.run_for(5s);
    EXPECT_THAT(fresh.ask_all(Chore::count, "after", 0, &Tally::now), Each(Gt(latest)));
    EXPECT_THAT(fresh.ask_all(Chore::count, "after", 0, &Tally::beats), Each(Gt(40)));
}

TEST(Keeping, AStepOfTheClocksPutsATimerOffOnceThroughASplitAndARestore) {
    Office old(1);
    old.step_clocks(1h);
    old.cluster.run_for(1s);
    old.ask_all(Chore::beat_in_a_minute, "start");
    old.step_clocks(1h);
    old.cluster.run_for(1s);
    old.split_to(2);
    old.settle();
    Office fresh(3, World::first_day);
    fresh.step_clocks(2h + 10s);
    fresh.cluster.run_for(1s);
    fresh.restore(old);
    fresh.cluster.run_for(40s);
    EXPECT_THAT(fresh.ask_all(Chore::count, "early", 0, &Tally::beats), Each(0));
    fresh.cluster.run_for(15s);
    EXPECT_THAT(fresh.ask_all(Chore::count, "due", 0, &Tally::beats), Each(Gt(0)));
}

TEST(Keeping, ARestoreHasTheRepliesThatCameAfterASplit) {
    Office old(1);
    for (int number = 0; number < clerks; ++number) {
        old.client.call({}, request::Input{clerk(number), producer_id("key"), 0, encode_message(Errand{Chore::defer})},
                        [](const answer::Any& /*reply*/) {});
    }
    old.cluster.run_for(1s);
    old.split_to(2);
    old.settle();
    old.ask_all(Chore::reply, "reply");
    Office fresh(1);
    fresh.restore(old);
    EXPECT_THAT(fresh.ask_all(Chore::defer, "key"), Each(1));
}

TEST(Keeping, ARestoreHasTheEndingsThatCameAfterASplit) {
    const auto watch_all = [](Office& office, std::string_view producer) {
        Client& client = office.cluster.add_client(producer);
        for (int number = 0; number < clerks; ++number)
            client.send("clerk/watcher", encode_message(Errand{Chore::watch, clerk(number)}));
        office.cluster.run_for(1s);
        std::int64_t exits = 0;
        office.client.call(office.cluster.shard_of("clerk/watcher"), request::Read{"clerk/watcher"},
                           [&](const answer::Any& answer) {
                               Clerk watcher;
                               EXPECT_TRUE(decode_value(std::get<answer::State>(answer).state, watcher));
                               exits = watcher.tally.exits;
                           });
        office.await(office.client);
        return exits;
    };
    Office old(1);
    old.ask_all(Chore::end, "first life");
    ASSERT_EQ(watch_all(old, "before"), clerks);
    old.split_to(2);
    old.settle();
    old.ask_all(Chore::end, "second life");
    Office fresh(1);
    fresh.restore(old);
    EXPECT_EQ(watch_all(fresh, "after"), 2 * clerks);
}

}  // namespace
}  // namespace tandem::sim
