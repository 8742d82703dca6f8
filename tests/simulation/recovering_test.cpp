// An operator who accepts the loss of some disks loses no more than those held, and every shard serves again.
#include "cluster/health.hpp"
#include "cluster/map/map_codec.hpp"
#include "gateway/dispatch/deployer.hpp"
#include "protocol/plain_ids.hpp"
#include "simulation/bank_cluster.hpp"
#include "support/known_bug.hpp"

namespace tandem::sim {
namespace {

struct Prices {
    std::int64_t cents = 0;
};
TANDEM_FIELDS(Prices, cents)

struct Idler {
    void on(Context& /*ctx*/, const Start& /*start*/) {}
};
TANDEM_FIELDS(Idler)

void define_idler(Types& types) {
    types.table<Prices>("prices");
    types.process<Idler, Start>("cell");
}

void define_tableless_idler(Types& types) {
    types.process<Idler, Start>("cell");
}

constexpr ModuleHash second_idler{0x22};
constexpr ModuleHash third_idler{0x33};
constexpr ModuleHash tableless_idler{0x44};

struct Disaster {
    explicit Disaster(BoxId boxes, std::uint32_t shards = 1) : story(shaped(boxes, shards)) { story.expect_loss(); }

    static Options shaped(BoxId boxes, std::uint32_t shards) {
        Options options = with_boxes(boxes);
        options.shards = shards;
        options.module = Module::linked(&module_entry<&define_idler>);
        for (const ModuleHash later : {second_idler, third_idler}) options.modules_to_deploy[later] = options.module;
        options.modules_to_deploy[tableless_idler] = Module::linked(&module_entry<&define_tableless_idler>);
        return options;
    }

    template <class Expected>
    bool is_answered(const std::string& process, const request::Any& request) {
        const auto is_expected = std::make_shared<bool>();
        client.call(cluster.shard_of(process), request, [is_expected](const answer::Any& answer) {
            *is_expected = std::holds_alternative<Expected>(answer);
        });
        return cluster.run_until([&] { return client.unanswered() == 0; }) && *is_expected;
    }
    bool starts(const std::string& process) {
        return is_answered<answer::Saved>(process,
                                          request::Input{process, producer_id("key"), 0, encode_message(Start{})});
    }
    bool runs(const std::string& process) { return is_answered<answer::State>(process, request::Read{process}); }

    std::uint64_t version_of_prices(ShardId shard) {
        const auto version = std::make_shared<std::uint64_t>();
        client.call(shard, request::ReadTable{"prices"},
                    [version](const answer::Any& answer) { *version = std::get<answer::Table>(answer).version; });
        EXPECT_TRUE(cluster.run_until([&] { return client.unanswered() == 0; }));
        return *version;
    }

    answer::Modules modules_after(ShardId shard, const request::Any& request) {
        const auto modules = std::make_shared<answer::Modules>();
        client.call(shard, request,
                    [modules](const answer::Any& answer) { *modules = std::get<answer::Modules>(answer); });
        EXPECT_TRUE(cluster.run_until([&] { return client.unanswered() == 0; }));
        return *modules;
    }

    // Every shard is prepared, and so many of them switch.
    void deploy(ModuleHash module, ShardId switching, const std::vector<std::string>& drops = {}) {
        ASSERT_EQ(cluster.change(change::BeginDeploy{name_of_module(module), drops}), std::nullopt);
        const std::uint64_t version = cluster.map().version;
        for (ShardId shard = 0; shard < cluster.map().shard_count(); ++shard)
            modules_after(shard, request::Prepare{module, version, drops});
        for (ShardId shard = 0; shard < switching; ++shard) modules_after(shard, request::Switch{module, version});
        if (switching < cluster.map().shard_count()) return;
        ASSERT_EQ(cluster.change(change::EndDeploy{name_of_module(module)}), std::nullopt);
    }

    // After a blackout no disk has anything of the shard, but for one that has its earlier files, if those are given.
    void lose(ShardId shard, const std::vector<Disk>& earlier = {}) {
        for (BoxId box = 0; box < cluster.box_count(); ++box) {
            cluster.power_off(box);
            cluster.machine(box).disk.shards.erase(shard);
        }
        if (const BoxId box = cluster.map().shards[shard].members()[0].box; !earlier.empty())
            cluster.machine(box).disk.shards[shard] = earlier[box].shards.at(shard);
        cluster.end_faults();
        cluster.run_for(5s);
    }

    std::vector<Disk> copy_disks() {
        cluster.run_for(1s);
        std::vector<Disk> disks(cluster.box_count());
        for (BoxId box = 0; box < cluster.box_count(); ++box) disks[box] = cluster.machine(box).disk;
        return disks;
    }

    void recover() {
        ASSERT_EQ(cluster.change(change::Recover{}), std::nullopt);
        cluster.run_for(30s);
    }

    void begin_to_set_prices() {
        client.call(0, request::SetTable{"prices", 1, encode_message(Prices{1})}, [](const answer::Any& /*done*/) {});
        cluster.run_for(1s);
    }

    void begin_split(std::uint32_t shards) {
        ASSERT_EQ(cluster.change(change::SplitShards{shards}), std::nullopt);
        ASSERT_TRUE(cluster.run_until([&] { return cluster.map().shard_count() == shards; }));
    }

    void destroy(const Members& members) {
        change::Recover recover;
        for (const Member& member : members) {
            cluster.power_off(member.box);
            recover.gone.push_back(cluster.map().boxes[member.box].name);
        }
        cluster.run_for(3s);
        ASSERT_EQ(cluster.change(recover), std::nullopt);
        cluster.run_for(5s);
    }

    Story story;
    Cluster& cluster = story.cluster;
    Client& client = cluster.add_client("operator");
};

PlainId next_plain_id(Disaster& disaster) {
    const auto id = std::make_shared<PlainId>();
    disaster.client.call(0, request::Subscribe{"cell/a"}, [id](const answer::Any& answer) {
        *id = PlainIds(std::get<answer::Subscribed>(answer).eras).id_of(1);
    });
    EXPECT_TRUE(disaster.cluster.run_until([&] { return disaster.client.unanswered() == 0; }));
    return *id;
}

TEST(Recovering, MakesPlainIdsJumpOnce) {
    Disaster disaster(11);
    EXPECT_EQ(next_plain_id(disaster), 1);
    disaster.cluster.run_for(1s);
    disaster.destroy(Members(disaster.cluster.map().shards[0].members()));
    const PlainId recovered = next_plain_id(disaster);
    EXPECT_GT(recovered, 1'000'000);
    disaster.cluster.power_off(disaster.story.member(0));
    EXPECT_EQ(next_plain_id(disaster), recovered);
}

// The two clusters are the two sides of one cut. The operator recovers the first, and later returns to the second.
TEST(KeptMajority, GivesHigherPlainIdsThanTheClusterThatWasGivenUpOnTheOperatorsWord) {
    Disaster given_up(11);
    Disaster kept(11);
    const Members members = given_up.cluster.map().shards[0].members();
    given_up.destroy(members);
    kept.cluster.partition({kept.story.outsider()});
    kept.cluster.run_for(10s);
    kept.cluster.end_faults();
    kept.cluster.run_for(3s);
    const PlainId taken = next_plain_id(given_up);
    ASSERT_EQ(kept.cluster.change(change::KeepIdsAbove{taken}), std::nullopt);
    kept.cluster.run_for(100ms);
    const PlainId raised = next_plain_id(kept);
    EXPECT_GT(raised, taken);
    kept.cluster.power_off(kept.story.member(0));
    EXPECT_EQ(next_plain_id(kept), raised);
}

// No survivor's disk is harmed.
void harry_survivors(Cluster& cluster, const std::vector<BoxId>& survivors) {
    World& world = cluster.world();
    for (int fault = 0; fault < 8; ++fault) {
        cluster.run_for(world.random().between(0ms, world.random().one_of<Duration>({20ms, 500ms})));
        const BoxId box = world.random().among(survivors);
        const Duration length = world.random().between(10ms, 1500ms);
        if (const std::uint64_t kind = world.random().below(3); kind == 0) {
            cluster.pause(box, length);
        } else if (kind == 1) {
            cluster.partition({box});
            world.after(length, [&cluster, box] { cluster.reconnect(box); });
        } else if (cluster.host(box) != nullptr) {
            cluster.power_off(box);
            world.after(length, [&cluster, box] { cluster.start(box); });
        }
    }
    cluster.run_for(2s);
}

TEST(Recovering, AmidRandomFaultsEndsWithEveryShardServingAndTheSoundOnesWhole) {
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
        SCOPED_TRACE(seed);
        Disaster disaster(11, 8);
        Cluster& cluster = disaster.cluster;
        cluster.world().random() = Random(seed);
        const ShardPlan doomed = cluster.map().shards[0];
        const auto is_doomed = [&](BoxId box) { return doomed.find(box) != nullptr; };
        std::vector<std::string> must_last;
        for (std::size_t cell = 0; cell < 40; ++cell) {
            ASSERT_TRUE(disaster.starts(cell_name(cell)));
            if (std::ranges::count_if(cluster.plan_of(cell_name(cell)).members(), is_doomed, &Member::box) <= 2)
                must_last.push_back(cell_name(cell));
        }
        change::Recover recover;
        std::vector<BoxId> survivors;
        for (BoxId box = 0; box < cluster.box_count(); ++box) {
            is_doomed(box) ? recover.gone.push_back(cluster.map().boxes[box].name) : survivors.push_back(box);
            if (is_doomed(box)) cluster.power_off(box);
        }
        cluster.run_for(3s);
        ASSERT_EQ(cluster.change(recover), std::nullopt);
        harry_survivors(cluster, survivors);
        // Each box that returns begins the recovery anew, so the operator may be asked again.
        if (!cluster.run_until([&] { return cluster.healthy(); }, 20s)) disaster.recover();
        ASSERT_TRUE(cluster.healthy());
        for (const std::string& cell : must_last) EXPECT_TRUE(disaster.runs(cell)) << cell;
        for (std::size_t cell = 40; cell < 80; ++cell) ASSERT_TRUE(disaster.starts(cell_name(cell)));
    }
}

TEST(Recovering, WaitsForAFormerMemberThatHasTheLastCopy) {
    Disaster disaster(9);
    Cluster& cluster = disaster.cluster;
    ASSERT_TRUE(disaster.starts("cell/kept"));
    cluster.run_for(1s);
    const BoxId former = disaster.story.member(0);
    cluster.power_off(former);
    ASSERT_TRUE(cluster.run_until([&] { return !cluster.map().shards[0].lists(former); }));
    disaster.destroy(Members(cluster.map().shards[0].members()));
    EXPECT_THAT(health_of(cluster.map()).awaited, testing::ElementsAre(former));
    cluster.start(former);
    EXPECT_TRUE(disaster.runs("cell/kept"));
}

TEST(Recovering, AShardThatStartsEmptyAsItSplitsStillSeedsItsChild) {
    Disaster disaster(9);
    Cluster& cluster = disaster.cluster;
    disaster.begin_split(3);
    disaster.story.settle();
    ASSERT_EQ(cluster.set_table("prices", encode_message(Prices{1})), std::nullopt);
    disaster.begin_split(4);
    ASSERT_EQ(cluster.map().splits.back().parent, 1);
    disaster.destroy(Members(cluster.map().shards[1].members()));
    std::string name = "cell/new";
    while (cluster.shard_of(name) != 3) name += 'w';
    EXPECT_TRUE(disaster.starts(name));
    EXPECT_EQ(disaster.version_of_prices(3), 1);
}

TEST(Recovering, AShardThatIsLostWhileATableSpreadsGetsTheNewValue) {
    Disaster disaster(5, 3);
    disaster.lose(2);  // It holds the change up.
    disaster.begin_to_set_prices();
    disaster.lose(1);
    ASSERT_THAT(disaster.cluster.map().lost, testing::ElementsAre(1, 2));
    disaster.recover();
    ASSERT_EQ(disaster.version_of_prices(0), 1);
    EXPECT_EQ(disaster.version_of_prices(1), 1);
}

TEST(Recovering, AChangeOfATableEndsThoughTheShardThatLedItIsLost) {
    Disaster disaster(5, 3);
    disaster.lose(2);
    disaster.begin_to_set_prices();
    disaster.lose(0);
    disaster.recover();
    for (const ShardId shard : {0, 1, 2}) EXPECT_EQ(disaster.version_of_prices(shard), 1) << shard;
}

TEST(Recovering, ARequestThatWaitedForAShardFindsItCaughtUp) {
    Disaster disaster(5, 3);
    for (const int cents : {1, 2, 3})
        ASSERT_EQ(disaster.cluster.set_table("prices", encode_message(Prices{cents})), std::nullopt);
    disaster.lose(0);
    std::uint64_t version = 0;
    disaster.client.call(0, request::ReadTable{"prices"},
                         [&](const answer::Any& answer) { version = std::get<answer::Table>(answer).version; });
    disaster.recover();
    EXPECT_EQ(version, 3);
}

TEST(Recovering, ATableThatADeployDroppedStaysDropped) {
    Disaster disaster(5, 2);
    ASSERT_EQ(disaster.cluster.set_table("prices", encode_message(Prices{1})), std::nullopt);
    const std::vector<Disk> earlier = disaster.copy_disks();
    disaster.deploy(tableless_idler, 2, {"prices"});
    disaster.lose(1, earlier);
    disaster.recover();
    EXPECT_EQ(disaster.modules_after(1, request::WhichModules{}).current, tableless_idler);
    EXPECT_EQ(disaster.version_of_prices(1), 0);
}

struct StartCounter {
    std::int64_t starts = 0;
    void on(Context& /*ctx*/, const Start& /*start*/) { ++starts; }
};
TANDEM_FIELDS(StartCounter, starts)

void define_start_counter(Types& types) {
    types.process<StartCounter, Start>("cell");
}

// As the map is if the deploy ended before the cluster ran 0.6.1.
void forget_past_drops(Cluster& cluster) {
    Map map = cluster.map();
    map.since_10().past_drops.clear();
    const BoxId leader = cluster.map_store().leader().value();
    const std::uint64_t version = map.version++;
    cluster.map_store().try_swap(leader, *cluster.host(leader), version,
                                 std::make_shared<std::string>(encode_map(map)));
    ASSERT_TRUE(cluster.run_until([&] { return cluster.map().since_10().past_drops.empty(); }));
    cluster.run_for(1s);  // A blackout goes on from the boxes' disks.
}

void set_back_past_a_dropped_field(bool is_remembered, bool& is_parked) {
    Disaster disaster(5);
    disaster.deploy(disaster.cluster.add_module(Module::linked(&module_entry<&define_start_counter>)), 1);
    ASSERT_TRUE(disaster.starts("cell/a"));
    const std::vector<Disk> earlier = disaster.copy_disks();
    disaster.deploy(second_idler, 1, {"StartCounter.starts"});
    if (!is_remembered) forget_past_drops(disaster.cluster);
    disaster.lose(0, earlier);
    disaster.recover();
    ASSERT_EQ(disaster.cluster.map().since_10().past_drops.empty(), !is_remembered);
    disaster.client.call(0, request::Read{"cell/a"}, [&](const answer::Any& answer) {
        is_parked = static_cast<bool>(std::get<answer::State>(answer).process.parked);
    });
    EXPECT_TRUE(disaster.cluster.run_until([&] { return disaster.client.unanswered() == 0; }));
}

TEST(Recovering, AShardThatIsSetBackPastADroppedFieldParksNothing) {
    bool is_parked = true;
    set_back_past_a_dropped_field(/*is_remembered=*/true, is_parked);
    EXPECT_FALSE(is_parked);
}

TEST(KnownBugEarlierDrops, ParkNothingInAShardThatIsSetBackPastThem) {
    bool is_parked = true;
    set_back_past_a_dropped_field(/*is_remembered=*/false, is_parked);
    KNOWN_BUG(EXPECT_FALSE(is_parked));
}

TEST(Recovering, AShardThatIsSetBackIntoADeployWhichWasTurnedBackNeitherRunsNorAwaitsIt) {
    Disaster disaster(5);
    disaster.deploy(second_idler, 0);
    const std::vector<Disk> earlier = disaster.copy_disks();
    ASSERT_EQ(disaster.cluster.change(change::TurnDeployBack{disaster.cluster.map().modules.began}), std::nullopt);
    disaster.deploy(Options::first_module, 1);
    disaster.lose(0, earlier);
    disaster.recover();
    EXPECT_THAT(disaster.modules_after(0, request::WhichModules{}).known, testing::ElementsAre(Options::first_module));
}

TEST(Recovering, AnEmptiedShardOfARestoredClusterIsHeldIfTheOthersAre) {
    for (const bool is_released : {false, true}) {
        Disaster disaster(5, 2);
        const auto take_step = [&](RestoreStep step) {
            for (const ShardId shard : {0, 1})
                disaster.client.call(shard, request::Restore{step}, [](const answer::Any& /*any*/) {});
            EXPECT_TRUE(disaster.cluster.run_until([&] { return disaster.client.unanswered() == 0; }));
        };
        ASSERT_EQ(disaster.cluster.change(change::AdvanceRestore{RestoreStage::loaded}), std::nullopt);
        take_step(RestoreStep::hold_again);
        if (is_released) take_step(RestoreStep::release);
        disaster.lose(disaster.cluster.shard_of("cell/a"));
        disaster.recover();
        EXPECT_EQ(disaster.starts("cell/a"), is_released);
        take_step(RestoreStep::release);
        EXPECT_TRUE(is_released || disaster.starts("cell/a"));
    }
}

TEST(Recovering, AShardThatIsEmptiedDuringADeploySkipsNoModule) {
    for (const ShardId switched : {0, 1}) {
        Disaster disaster(5, 3);
        disaster.deploy(second_idler, 3);
        disaster.deploy(third_idler, switched);
        const change::EndDeploy late_end{name_of_module(third_idler), disaster.cluster.map().version};
        disaster.lose(2);
        disaster.recover();
        const answer::Modules modules = disaster.modules_after(2, request::WhichModules{});
        EXPECT_THAT(modules.known, testing::ElementsAre(Options::first_module, second_idler, third_idler));
        EXPECT_EQ(modules.current, switched == 0 ? second_idler : third_idler);
        EXPECT_NE(disaster.cluster.change(late_end), std::nullopt);
    }
}

// The shard goes on from a copy that had seen so many deploys.
void expect_recovery_during_rollback(ModuleHash target, ShardId switched, std::size_t deploys_seen) {
    SCOPED_TRACE(fmt::format("to {}, {} switched, {} seen", name_of_module(target), switched, deploys_seen));
    Disaster disaster(5, 3);
    ASSERT_EQ(disaster.cluster.set_table("prices", encode_message(Prices{1})), std::nullopt);
    std::vector<std::vector<Disk>> copies{disaster.copy_disks()};
    for (const ModuleHash module : {second_idler, third_idler, target}) {
        disaster.deploy(module, copies.size() < 3 ? 3 : switched);
        copies.push_back(disaster.copy_disks());
    }
    disaster.lose(2, copies.at(deploys_seen));
    disaster.recover();
    ASSERT_THAT(disaster.cluster.map().later.set_back, testing::IsEmpty());
    const answer::Modules modules = disaster.modules_after(2, request::WhichModules{});
    EXPECT_EQ(modules.current, switched == 0 ? third_idler : target);
    EXPECT_THAT(modules.known, testing::UnorderedElementsAre(Options::first_module, second_idler, third_idler));
    EXPECT_EQ(disaster.version_of_prices(2), 1);
}

TEST(Recovering, AShardThatIsSetBackDuringOrAfterARollbackMissesNoModule) {
    for (const ModuleHash target : {Options::first_module, second_idler}) {
        for (const ShardId switched : {0, 1, 3}) {
            for (const std::size_t seen : {0, 1, 2}) expect_recovery_during_rollback(target, switched, seen);
        }
    }
}

TEST(Recovering, AReviverThatWakesLateUndoesNothing) {
    for (Duration delay = 2ms; delay < 1s; delay = delay * 3 / 2) {
        Disaster disaster(5, 3);
        Cluster& cluster = disaster.cluster;
        ASSERT_EQ(cluster.set_table("prices", encode_message(Prices{1})), std::nullopt);
        disaster.deploy(second_idler, 3);
        disaster.lose(2);
        ASSERT_EQ(cluster.change(change::Recover{}), std::nullopt);
        ASSERT_TRUE(cluster.run_until([&] { return cluster.map().is_set_back(2); }));
        cluster.run_for(delay);
        cluster.pause(0, 5s);
        ASSERT_TRUE(cluster.run_until([&] { return !cluster.map().is_set_back(2); }));
        disaster.deploy(tableless_idler, 3, {"prices"});
        cluster.run_for(10s);
        EXPECT_EQ(disaster.modules_after(2, request::WhichModules{}).current, tableless_idler) << delay.count();
        EXPECT_EQ(disaster.version_of_prices(2), 0) << delay.count();
    }
}

TEST(Recovering, KeepsTheHalfThatASoundParentStillHolds) {
    Disaster disaster(15);
    Cluster& cluster = disaster.cluster;
    constexpr int cells = 20;
    for (int cell = 0; cell < cells; ++cell) ASSERT_TRUE(disaster.starts(fmt::format("cell/kept{}", cell)));
    disaster.begin_split(2);
    Members gone = cluster.map().shards[1].members();
    std::ranges::stable_partition(gone, [&](Member member) { return !cluster.map().shards[0].lists(member.box); });
    gone.resize(copies_per_shard);
    disaster.destroy(gone);
    for (int cell = 0; cell < cells; ++cell) EXPECT_TRUE(disaster.runs(fmt::format("cell/kept{}", cell))) << cell;
}

TEST(Recovering, AChildServesWheneverInItsSplitItIsDestroyed) {
    for (Duration delay{}; delay < 100ms; delay += 10ms) {
        Disaster disaster(15);
        Cluster& cluster = disaster.cluster;
        disaster.begin_split(2);
        cluster.run_for(delay);
        disaster.destroy(Members(cluster.map().shards[1].members()));
        std::string name = "cell/new";
        while (cluster.shard_of(name) != 1) name += 'w';
        EXPECT_TRUE(disaster.starts(name)) << delay.count();
        EXPECT_TRUE(cluster.run_until([&] { return cluster.map().shards[1].birth == Birth::whole; })) << delay.count();
    }
}

TEST(Recovering, AChildThatStartsEmptyDeliversItsOwnMessagesAndCanBeCut) {
    for (const Protocol protocol : {oldest_protocol, newest_protocol}) {
        Options options = bank_options(5, 1, 1);
        options.protocol = protocol;
        Bank bank(options);
        Cluster& cluster = bank.cluster;
        ASSERT_EQ(cluster.change(change::SplitShards{2}), std::nullopt);
        cluster.run_for(1s);
        bank.settle();
        for (BoxId box = 0; box < cluster.box_count(); ++box) {
            cluster.power_off(box);
            cluster.machine(box).disk.shards.erase(1);
        }
        cluster.end_faults();
        ASSERT_TRUE(cluster.run_until([&] { return !cluster.map().lost.empty(); }));
        ASSERT_EQ(cluster.change(change::Recover{}), std::nullopt);
        bank.settle();
        bank.tell_all(bank.client, bank::Pay{accounts, 5});
        cluster.run_for(2s);
        const bank::Books books = bank.scan();
        books.expect_balanced();
        EXPECT_TRUE(books.is_at_rest()) << protocol;
    }
}

}  // namespace
}  // namespace tandem::sim
