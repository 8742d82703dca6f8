// A shard that loses every disk, in a simulated cluster that has had deploys, a table and a consumer.
#include <gmock/gmock.h>

#include "module/module.hpp"
#include "module/schema/json.hpp"
#include "protocol/refusal_queue.hpp"
#include "tools/sim/cluster.hpp"

namespace tandem::sim {
namespace {

using namespace std::chrono_literals;

struct EmptiedShard : testing::Test {
    EmptiedShard() {
        EXPECT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
        deploy(Module::load(SHOP_2));
        deploy(latest);
        Buffer prices;
        EXPECT_EQ(message_from_json(schema, schema.tables().at(0).value, R"({"eggs":7})", prices), std::nullopt);
        EXPECT_EQ(cluster.set_table("prices", prices.view()), std::nullopt);
        ask_all(request::PutConsumer{{.name = "historian", .prefix = "shop/", .quota_bytes = 4000}});
    }

    void ask_all(
        const request::Any& request, const Client::OnAnswer& check = [](const answer::Any&) {}) {
        for (ShardId shard = 0; shard < shards; ++shard) client.call(shard, request, check);
        EXPECT_TRUE(cluster.run_until([&] { return client.unanswered() == 0; }));
    }

    void deploy(const std::shared_ptr<const Module>& module) {
        const ModuleHash hash = ran.emplace_back(cluster.add_module(module));
        EXPECT_EQ(cluster.change(change::BeginDeploy{name_of_module(hash)}), std::nullopt);
        ask_all(request::Prepare{hash, cluster.map().version});
        ask_all(request::Switch{hash, cluster.map().version});
        EXPECT_EQ(cluster.change(change::EndDeploy{name_of_module(hash)}), std::nullopt);
    }

    void expect_to_catch_up(ShardId emptied) {
        for (BoxId box = 0; box < cluster.box_count(); ++box) {
            cluster.power_off(box);
            cluster.machine(box).disk.shards.erase(emptied);
        }
        cluster.end_faults();
        ASSERT_TRUE(cluster.run_until([&] { return !cluster.map().lost.empty(); }));

        // This input is waiting as the shard starts.
        std::string shop = "shop/a";
        while (cluster.shard_of(shop) != emptied) shop += 'a';
        Buffer look;
        Buffer seen;
        std::ignore = message_from_json(schema, schema.processes().at(0).accepts.at(0), "", look);
        client.send(shop, look.view(), [&](const answer::Any& answer) {
            std::ignore = message_to_json(schema, std::get<answer::Saved>(answer).reply, seen);
        });
        cluster.run_for(1s);
        ASSERT_EQ(cluster.change(change::Recover{}), std::nullopt);
        ASSERT_TRUE(cluster.run_until([&] { return client.unanswered() == 0 && cluster.healthy(); }));

        EXPECT_THAT(std::string(seen.view()), testing::HasSubstr(R"({"bread":2,"eggs":7})"));
        ask_all(request::WhichModules{},
                [&](const answer::Any& answer) { EXPECT_EQ(std::get<answer::Modules>(answer).known, ran); });
        ask_all(request::ListConsumers{}, [](const answer::Any& answer) {
            const std::vector<BacklogSummary>& backlogs = std::get<answer::Backlogs>(answer).backlogs;
            ASSERT_EQ(backlogs.size(), 1);
            EXPECT_EQ(backlogs[0].spec.quota_bytes, 4000);
        });
        EXPECT_EQ(cluster.divergences(), 0);
    }

    static constexpr ShardId shards = 3;
    const std::shared_ptr<const Module> latest = Module::load(SHOP_3);
    const schema::Schema& schema = latest->schema();
    Cluster cluster{{.boxes = 5, .shards = shards, .module = Module::load(SHOP_1)}};
    Client& client = cluster.add_client("customer");
    std::vector<ModuleHash> ran{Options::first_module};
};

TEST_F(EmptiedShard, GetsTheModulesTablesAndConsumersBeforeItTakesAnInput) {
    expect_to_catch_up(1);
}

TEST_F(EmptiedShard, GetsTheQueuesOfRefusalsAndTheCountOfRestores) {
    const auto keep_refusals_of = [&](std::string_view producer) {
        std::string queue = name_of_refusal_queue(producer_id(producer));
        ask_all(request::PutConsumer{{queue, mark_of_queue_owner(owner_id("head-end")), {}, 1000}});
        return queue;
    };
    ask_all(request::RaiseStamps{2 * stamps_per_restore});
    const std::string earlier = keep_refusals_of("earlier");
    expect_to_catch_up(1);
    for (const std::string& queue : {earlier, keep_refusals_of("later"), std::string("historian")}) {
        ask_all(request::ReadBacklog{.consumer = queue}, [](const answer::Any& answer) {
            ASSERT_TRUE(std::holds_alternative<answer::Backlog>(answer));
            EXPECT_EQ(std::get<answer::Backlog>(answer).latest / stamps_per_restore, 2);
        });
    }
}

TEST_F(EmptiedShard, ThatLeadsTheChangesOfTablesDoesToo) {
    expect_to_catch_up(0);
}

}  // namespace
}  // namespace tandem::sim
