// The deploys and changes of operators, carried out by the production code while boxes race and die.
#include "base/box_ids.hpp"
#include "gateway/dispatch/deployer.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

const std::string next_module = fmt::format("{:016x}", static_cast<std::uint64_t>(Workload::next_module));

// Gives a box's first gateway a Deployer, as a real host does.
class Deploying {
public:
    Deploying(Cluster& cluster, BoxId box)
        : world_(cluster.world()),
          host_(*cluster.host(box)),
          gateway_(host_.lane(0).gateway()),
          box_(box),
          deployer_(
              gateway_.dispatcher(),
              [this](const auto& change, const auto& done, const auto& /*is_wanted*/) { request(change, done); },
              [this] { return gateway_.dispatcher().calls().now(); }) {
        tend();
    }

    void deploy() {
        gateway_.post_soon([this] { deployer_.deploy({next_module}, [this](const auto& ended) { result = ended; }); });
    }

    std::optional<DeployResult> result;

private:
    void request(const change::Any& change, const std::function<void(const ChangeResult&)>& done) {
        host_.request(change, [this, done](const std::optional<std::string>& refusal) {
            gateway_.post_soon([done, ended = ChangeResult::of(refusal, host_.agent().newest())] { done(ended); });
        });
    }

    void tend() {
        gateway_.post(world_.now() + 250ms, [this] {
            if (gateway_.dispatcher().map()) deployer_.tend(box_);
            tend();
        });
    }

    World& world_;
    Host& host_;
    GatewayThread& gateway_;
    BoxId box_;
    Deployer deployer_;
};

std::set<ModuleHash> running_modules(Story& story) {
    std::set<ModuleHash> running;
    Client& client = story.cluster.add_client("inspector", 1);
    for (ShardId shard = 0; shard < story.cluster.map().shard_count(); ++shard) {
        client.call(shard, request::WhichModules{},
                    [&](const answer::Any& answer) { running.insert(std::get<answer::Modules>(answer).current); });
    }
    EXPECT_TRUE(story.cluster.run_until([&] { return client.unanswered() == 0; }));
    return running;
}

TEST(Deploy, WhoseGatewayDiesAtAnyMomentSwitchesEveryShardOrNone) {
    const ExpectRarePath rare_path("a deploy is finished by another gateway");
    std::set<std::string> outcomes;
    for (std::uint64_t seed = 0;; ++seed) {
        Story story(with_boxes(5, seed));
        std::deque<Deploying> boxes;
        for (const BoxId box : box_ids(5)) boxes.emplace_back(story.cluster, box);
        boxes[0].deploy();
        story.cluster.run_for(static_cast<int>(seed) * 10ms);
        story.cluster.power_off(0);
        story.cluster.run_for(2s);
        const Modules modules = story.cluster.map().modules;
        ASSERT_TRUE(story.cluster.run_until([&] { return story.cluster.map().modules.deploying.empty(); }));

        const std::string current = story.cluster.map().modules.current;
        EXPECT_THAT(running_modules(story), testing::ElementsAre(hash_of_module(current))) << "seed " << seed;
        story.finish();
        outcomes.insert(current != next_module ? "never begun" : modules.deploying.empty() ? "done" : "taken over");
        if (boxes[0].result) break;
    }
    EXPECT_THAT(outcomes, testing::ElementsAre("done", "never begun", "taken over"));
}

TEST(Deploy, SwitchesBothHalvesOfAShardThatSplitsAtAnyMoment) {
    const ExpectRarePath rare_path("dispatch: both halves of a shard are asked again");
    for (std::uint64_t seed = 0; seed < 30; ++seed) {
        Story story(with_boxes(5, seed));
        Deploying box(story.cluster, 0);
        story.workload.start();
        ASSERT_EQ(story.cluster.change(change::SplitShards{40}), std::nullopt);
        story.cluster.run_for(static_cast<int>(seed) * 10ms);
        box.deploy();
        ASSERT_TRUE(story.cluster.run_until([&] { return box.result.has_value(); }));
        EXPECT_EQ(box.result.value_or(DeployResult{}).detail, "");
        ASSERT_TRUE(story.cluster.run_until([&] { return story.cluster.at_rest(); }));
        EXPECT_THAT(running_modules(story), testing::ElementsAre(Workload::next_module)) << "seed " << seed;
        story.finish();
    }
}

// Each shard needs several slices for its check, and again for its switch.
struct DeployInSlices {
    static constexpr Load load{.cells = 60, .gap = 20ms, .ballast = 70'000};

    explicit DeployInSlices(std::uint64_t seed) : story(with_two_shards(seed), load) {
        for (std::size_t cell = 0; cell < load.cells; ++cell) {
            story.workload.send(story.workload.client(0), cell_name(cell));
            story.cluster.run_for(5ms);
        }
        story.workload.start();
        for (const BoxId box : box_ids(5)) boxes.emplace_back(story.cluster, box);
    }

    static Options with_two_shards(std::uint64_t seed) {
        Options options = with_boxes(5, seed);
        options.shards = 2;
        return options;
    }

    // A read converts nothing, so it shows whether a walk has missed the cell.
    void expect_every_state_to_be_of(ModuleHash module) {
        Client& client = story.cluster.add_client("reader", 1);
        for (std::size_t cell = 0; cell < load.cells; ++cell) {
            const std::string name = cell_name(cell);
            client.call(story.cluster.shard_of(name), request::Read{name, false}, [=](const answer::Any& answer) {
                EXPECT_EQ(std::get<answer::State>(answer).module, module) << name;
            });
        }
        EXPECT_TRUE(story.cluster.run_until([&] { return client.unanswered() == 0; }));
    }

    Story story;
    std::deque<Deploying> boxes;
};

TEST(Deploy, InSlicesConvertsEveryStateThoughItsShardSplitsAtAnyMoment) {
    const ExpectRarePath rare_path("a deploy's walk begins again after a split");
    for (std::uint64_t seed = 0; seed < 12; ++seed) {
        SCOPED_TRACE(seed);
        DeployInSlices sliced(seed);
        Cluster& cluster = sliced.story.cluster;
        cluster.host(1)->request(change::SplitShards{4}, [](const auto& /*refusal*/) {});
        cluster.run_for(static_cast<int>(seed) * 15ms);
        sliced.boxes[0].deploy();
        ASSERT_TRUE(cluster.run_until([&] { return sliced.boxes[0].result.has_value(); }));
        EXPECT_EQ(sliced.boxes[0].result.value_or(DeployResult{}).detail, "");
        ASSERT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
        sliced.expect_every_state_to_be_of(Workload::next_module);
        sliced.story.finish();
    }
}

TEST(Deploy, InSlicesIsFinishedByAnotherGatewayAndAnotherPrimary) {
    for (std::uint64_t seed = 0; seed < 4; ++seed) {
        SCOPED_TRACE(seed);
        DeployInSlices sliced(seed);
        Cluster& cluster = sliced.story.cluster;
        const BoxId primary = sliced.story.member(0) == 1 ? 0 : sliced.story.member(0);
        sliced.boxes[primary].deploy();
        ASSERT_TRUE(cluster.run_until([&] { return !cluster.map().modules.deploying.empty(); }));
        cluster.run_for(static_cast<int>(seed) * 5ms);
        cluster.power_off(primary);
        ASSERT_TRUE(cluster.run_until([&] { return cluster.map().modules.deploying.empty(); }));
        sliced.expect_every_state_to_be_of(Workload::next_module);
        sliced.story.finish();
    }
}

TEST(ConfirmedChange, IsNotUndoneByOneThatWasGivenUpAtABoxThatWasCutOff) {
    Story story(with_boxes(5));
    Cluster& cluster = story.cluster;
    const change::AddToken add_token{{.name = "console", .hash = "0123"}};
    const change::RevokeToken revoke{"console"};
    ASSERT_EQ(cluster.change(add_token), std::nullopt);
    cluster.partition({4});
    bool operator_waits = true;
    cluster.host(4)->request(
        revoke, [](const auto& /*refusal*/) {}, [&] { return operator_waits; });
    cluster.run_for(1s);
    operator_waits = false;
    ASSERT_EQ(cluster.change(revoke), std::nullopt);
    ASSERT_EQ(cluster.change(add_token), std::nullopt);
    cluster.reconnect(4);
    cluster.run_for(10s);
    EXPECT_EQ(cluster.map().tokens.size(), 1);
}

TEST(RefusedChange, IsNeverMade) {
    for (std::uint64_t seed = 0; seed < 40; ++seed) {
        Story story(with_boxes(5, seed));
        story.cluster.run_for(1s);  // So that the first request is proposed at once, and alone.
        std::map<std::string, std::optional<std::string>> refusals;  // By the token's secret.
        for (const BoxId box : {3, 4}) {
            const std::string secret = std::to_string(box);
            story.cluster.host(box)->request(change::AddToken{{.name = "console", .hash = secret}},
                                             [&, secret](const auto& refusal) { refusals[secret] = refusal; });
            story.cluster.run_for(static_cast<int>(seed % 5) * 1ms);
        }
        ASSERT_TRUE(story.cluster.run_until([&] { return refusals.size() == 2; }));
        ASSERT_EQ(story.cluster.map().tokens.size(), 1);
        for (const auto& [secret, refusal] : refusals) {
            EXPECT_EQ(!refusal, story.cluster.map().tokens[0].hash == secret) << "seed " << seed;
        }
    }
}

}  // namespace
}  // namespace tandem::sim
