// An operator who accepts the loss of some disks loses no more than those held, and every shard serves again.
#include "cluster/health.hpp"
#include "simulation/story.hpp"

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

struct Disaster {
    explicit Disaster(BoxId boxes, std::uint32_t shards = 1) : story(shaped(boxes, shards)) { story.expect_loss(); }

    static Options shaped(BoxId boxes, std::uint32_t shards) {
        Options options = with_boxes(boxes);
        options.shards = shards;
        options.module = Module::linked(&module_entry<&define_idler>);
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

TEST(KnownBugRecovering, AShardThatIsLostWhileATableSpreadsGetsTheNewValue) {
    Disaster disaster(5, 3);
    Cluster& cluster = disaster.cluster;
    const auto lose = [&](ShardId shard) {
        for (BoxId box = 0; box < cluster.box_count(); ++box) {
            cluster.power_off(box);
            cluster.machine(box).disk.shards.erase(shard);
        }
        cluster.end_faults();
        cluster.run_for(5s);
    };
    lose(2);  // It holds the change up.
    disaster.client.call(0, request::SetTable{"prices", 1, encode_message(Prices{1})},
                         [](const answer::Any& /*done*/) {});
    cluster.run_for(1s);
    lose(1);
    ASSERT_THAT(cluster.map().lost, testing::ElementsAre(1, 2));
    ASSERT_EQ(cluster.change(change::Recover{}), std::nullopt);
    cluster.run_for(30s);
    ASSERT_EQ(disaster.version_of_prices(0), 1);
    EXPECT_EQ(disaster.version_of_prices(1), 1);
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

}  // namespace
}  // namespace tandem::sim
