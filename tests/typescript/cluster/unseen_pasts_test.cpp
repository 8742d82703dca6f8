// A deploy that changes a waiting handler's past must be refused, or else leave that handler right.
#include "typescript/cluster/building.hpp"

namespace tandem::support {
namespace {

std::filesystem::path build_shop(const TempFolder& folder, const std::string& name, const std::string& postage) {
    return build(folder, name,
                 R"(
        import type { Flow } from "tandem";
        interface Buy {}
        interface Refund {}
        export class Shop {
            cart = { cents: 0 };
            owed = 0;
            static async onBuy(ctx: Flow<Shop>, _: Buy): Promise<void> {
                const cart = { cents: 100 };
                ctx.state((shop) => { shop.cart = cart; });)" +
                     postage + R"(
                ctx.state((shop) => { shop.owed += shop.cart.cents; shop.cart = { cents: 0 }; });
                await ctx.receive<Refund>(86_400_000);
                ctx.state((shop) => { shop.owed -= cart.cents; });
            }
        })");
}

TEST(UnseenPast, NoWriteCanBeAddedToAnObjectThatTheProcessHadBriefly) {
    const TempFolder folder;
    TestCluster cluster({.module = build_shop(folder, "first", ""), .boxes = 3});
    cluster.send("shop/1", "Buy", "{}");
    EXPECT_THAT(cluster.tandem({"deploy", build_shop(folder, "second", "cart.cents += 20;")}),
                fails_with("writes otherwise"));
    EXPECT_THAT(cluster.tandem({"deploy", build_shop(folder, "third", R"(ctx.log("later");)")}), prints());
    cluster.send("shop/1", "Refund", "{}");
    EXPECT_EQ(cluster.state("shop/1").at("owed").to_number<double>(), 0);
}

}  // namespace
}  // namespace tandem::support
