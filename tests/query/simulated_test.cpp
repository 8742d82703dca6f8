// Queries of purses whose money never stops moving, while boxes die, shards split and modules are deployed.
#include "gateway/dispatch/query_runner.hpp"
#include "query/purses.hpp"
#include "query/sql/planner.hpp"
#include "tools/sim/cluster.hpp"

namespace tandem::oracle {
namespace {

using namespace std::chrono_literals;

// Box 0 asks, and never fails.
class Simulated : public testing::TestWithParam<int> {
protected:
    Simulated() {
        settle();
        for (std::uint32_t number = 0; number < estate::purses; ++number)
            client.send(estate::purse_name(number), encode_message(estate::Open{number}));
        await_client();
    }
    ~Simulated() override {
        EXPECT_THAT(cluster.problems(), testing::IsEmpty());
        EXPECT_EQ(cluster.divergences(), 0);
    }

    void settle() {
        cluster.end_faults();
        EXPECT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }, 300s));
    }
    void await_client() {
        EXPECT_TRUE(cluster.run_until([&] { return client.unanswered() == 0; }));
    }
    // Within the time that a query takes.
    void soon(sim::Job fault) {
        cluster.world().after(Duration(cluster.world().random().below(25'000)), std::move(fault));
    }
    BoxId any_other_box() { return static_cast<BoxId>(1 + cluster.world().random().below(4)); }

    // All at once. Each is attempted until it is answered.
    std::vector<JsonRows> ask(const std::vector<std::string>& queries) {
        std::vector<JsonRows> answers(queries.size());
        std::size_t left = queries.size();
        sim::GatewayThread& thread = cluster.host(0)->lane(0).gateway();
        std::function<void(std::size_t)> attempt = [&](std::size_t place) {
            const auto answer =
                std::make_shared<query::Answer>(query::sql::plan_query(queries[place], *schema, module), held_);
            const auto done = [&, place, answer](const std::optional<query::Failure>& failure) {
                EXPECT_TRUE(!failure || failure->fault() == query::Fault::passing) << failure->what();
                if (failure) return thread.post(cluster.world().now() + 10ms, [&, place] { attempt(place); });
                Buffer lines;
                answer->write_lines(0, SIZE_MAX, true, lines);
                answers[place] = rows_in(lines.view());
                --left;
            };
            const auto aside = [&thread](const auto& work, const auto& then) {
                work();
                thread.post_soon(then);
            };
            gateway::attempt_query(thread.dispatcher(),
                                   {.cut = CutId{++attempts << 40U}, .answer = answer, .aside = aside, .done = done});
        };
        for (std::size_t place = 0; place < queries.size(); ++place) thread.post_soon([&, place] { attempt(place); });
        if (!cluster.run_until([&] { return left == 0; })) throw std::runtime_error("a query was not answered");
        return answers;
    }

    void expect_exact(std::size_t pairs = 1) {
        std::vector<std::string> queries;
        while (queries.size() < 2 * pairs) {
            queries.emplace_back("select count(*) as n, sum(books.coins) as coins from purse where leather = 'pig'");
            queries.emplace_back(all_greetings);
        }
        const std::vector<JsonRows> answers = ask(queries);
        const boost::json::value exact{{"n", estate::purses}, {"coins", estate::purses * estate::first_coins}};
        const std::int64_t before = greetings;
        for (std::size_t place = 0; place < answers.size(); place += 2) {
            EXPECT_THAT(answers[place], testing::ElementsAre(exact));
            EXPECT_GE(greetings = expect_no_effect_without_cause(answers[place + 1]), before);
        }
    }

    sim::Cluster cluster{{.seed = static_cast<std::uint64_t>(GetParam()),
                          .shards = 6,
                          .module = estate_module(),
                          .cold_boxes = static_cast<std::uint8_t>(GetParam() % 2 * 0b10110)}};
    sim::Client& client = cluster.add_client("teller");
    const schema::Schema* schema = &estate_module()->schema();
    ModuleHash module = sim::Options::first_module;
    std::int64_t greetings = 0;
    std::uint64_t attempts = 0;

private:
    query::SharedBytes held_ = std::make_shared<std::atomic<std::size_t>>();
};

TEST_P(Simulated, TwelveAtOnceAreExactThroughDeaths) {
    const std::vector<std::function<void(BoxId)>> faults{
        [&](BoxId box) { cluster.power_off(box); },
        [&](BoxId box) { cluster.crash(box); },
        [&](BoxId box) { cluster.pause(box, 300ms); },
        [&](BoxId box) { cluster.host(box)->lane(0).kill_node(0); },
    };
    for (const auto& fault : faults) {
        soon([&, box = any_other_box()] { fault(box); });
        expect_exact(6);
        cluster.run_for(400ms);
        settle();
    }
    EXPECT_GT(greetings, 1000);
}

// With an attempt for each change of a primary, a cluster whose primaries keep moving would answer no query.
TEST_P(Simulated, OneAttemptOutlastsADeath) {
    for (Duration delay{}; delay < 20ms; delay += 4ms) {
        cluster.world().after(delay, [&, box = any_other_box()] { cluster.crash(box); });
        const std::uint64_t before = attempts;
        expect_exact();
        EXPECT_EQ(attempts, before + 2);
        cluster.run_for(100ms);
        settle();
    }
}

TEST_P(Simulated, EachIsExactThroughSplitsAndADeath) {
    ASSERT_EQ(cluster.change(change::SplitShards{12}), std::nullopt);
    soon([&, box = any_other_box()] { cluster.crash(box); });
    for (int round = 0; round < 200 && cluster.map().shard_count() < 12; ++round) expect_exact();
    settle();
    expect_exact();
    EXPECT_EQ(cluster.map().shard_count(), 12);
}

TEST_P(Simulated, EachIsExactWhileShardsRunTwoModules) {
    schema = &estate_module<estate::v2::Purse>()->schema();
    module = cluster.add_module(estate_module<estate::v2::Purse>());
    for (ShardId shard = 0; shard < 6; ++shard)
        client.call(shard, request::Prepare{module, 1}, [](const auto& /*any*/) {});
    await_client();
    for (ShardId shard = 0; shard < 6; ++shard) {
        soon([&, shard] { client.call(shard, request::Switch{module, 1}, [](const auto& /*any*/) {}); });
        if (shard == 3) soon([&, box = any_other_box()] { cluster.crash(box); });
        expect_exact();
        const boost::json::value clasps{{"n", 3 * estate::purses}};
        EXPECT_THAT(ask({"select sum(clasps) as n from purse"})[0], testing::ElementsAre(clasps));
    }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Simulated, testing::Range(1, 4));

}  // namespace
}  // namespace tandem::oracle
