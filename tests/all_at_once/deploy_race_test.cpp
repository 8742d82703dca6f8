// A table that is set in the midst of a deploy, on a simulated cluster whose deploy is stepped by hand.
#include <gmock/gmock.h>

#include "module/module.hpp"
#include "module/schema/json.hpp"
#include "tools/sim/cluster.hpp"

namespace tandem::sim {
namespace {

struct DeployRace : testing::Test {
    DeployRace() {
        EXPECT_TRUE(cluster.run_until([&] { return cluster.healthy(); }));
    }

    void await() {
        EXPECT_TRUE(cluster.run_until([&] { return client.unanswered() == 0; }));
    }
    void ask_first(ShardId shards, const request::Any& request) {
        for (ShardId shard = 0; shard < shards; ++shard) {
            client.call(shard, request, [](const answer::Any& answer) {
                EXPECT_TRUE(std::holds_alternative<answer::Modules>(answer));
            });
        }
        await();
    }
    std::optional<std::string> set(const Module& module, std::string_view json) {
        Buffer message;
        EXPECT_EQ(message_from_json(module.schema(), module.schema().tables().at(0).value, json, message),
                  std::nullopt);
        return cluster.set_table("prices", message.view());
    }
    // What the shop sees, or why it has parked.
    std::string look(const Module& module, const std::string& shop) {
        Buffer look;
        Buffer seen;
        const schema::Schema& schema = module.schema();
        std::ignore = message_from_json(schema, schema.processes().at(0).accepts.at(0), "", look);
        client.send(shop, look.view(), [&](const answer::Any& answer) {
            std::ignore = message_to_json(schema, std::get<answer::Saved>(answer).reply, seen);
        });
        await();
        client.call(cluster.shard_of(shop), request::Read{shop}, [&](const answer::Any& answer) {
            if (const auto& parked = std::get<answer::State>(answer).process.parked) seen.append(parked->reason);
        });
        await();
        return std::string(seen.view());
    }

    static constexpr ShardId shards = 4;
    const std::shared_ptr<const Module> first = Module::load(SHOP_1);
    Cluster cluster{{.boxes = 3, .shards = shards, .module = first}};
    Client& client = cluster.add_client("customer");
};

TEST_F(DeployRace, AValueOfTheNextModuleSwitchesTheShardsThatAreOnlyPrepared) {
    const std::shared_ptr<const Module> next = Module::load(SHOP_2);
    const ModuleHash hash = cluster.add_module(next);
    ask_first(shards, request::Prepare{hash, 1});
    ask_first(1, request::Switch{hash, 1});
    ASSERT_EQ(set(*next, R"({"eggs":7})"), std::nullopt);
    for (int shop = 0; shop < 12; ++shop)
        EXPECT_THAT(look(*next, "shop/" + std::to_string(shop)), testing::HasSubstr(R"("eggs":7)"));
}

TEST_F(DeployRace, AValueThatWasSetAfterTheCheckIsNeverMisread) {
    const std::shared_ptr<const Module> next = Module::load(SHOP_3);
    const ModuleHash hash = cluster.add_module(next);
    ask_first(shards, request::Check{hash});
    ASSERT_EQ(set(*first, R"({"milk":5})"), std::nullopt);
    ask_first(shards, request::Prepare{hash, 1});
    ask_first(shards, request::Switch{hash, 1});
    EXPECT_THAT(look(*next, "shop/early"), testing::HasSubstr("was set for another module"));
    ASSERT_EQ(set(*next, R"({"bread":9})"), std::nullopt);
    EXPECT_THAT(look(*next, "shop/late"), testing::HasSubstr(R"("bread":9)"));
}

}  // namespace
}  // namespace tandem::sim
