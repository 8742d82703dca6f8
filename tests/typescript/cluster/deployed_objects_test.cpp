// What a deploy does to objects. journal/bugs/objects-after-a-deploy.md has the bugs that these guard against.
#include "typescript/cluster/building.hpp"

namespace tandem::support {
namespace {

struct ShopVersion {
    std::string types;
    std::string members;
    std::string prepare;  // The body of an event before the deploy.
    std::string check;    // A condition that an event after it tests.
};

std::filesystem::path build_shop_version(const TempFolder& folder, const std::string& name, const ShopVersion& shop) {
    const std::string start = R"(
        import { Store, type Asker, type Context, type Flow, type Int } from "tandem";
        interface Prepare {} interface Check {})";
    const std::string prepare = "onPrepare(ctx: Context, _: Prepare) {" + shop.prepare + "}";
    const std::string check = "onCheck(ctx: Context, _: Check) { this.verdict = (" + shop.check + ") ? 'yes' : 'no'; }";
    return build(folder, name,
                 start + shop.types + "\nexport class Shop { verdict = '';" + shop.members + prepare + check + "}");
}

void deploy_shop_version(TestCluster& cluster, const std::filesystem::path& module, const std::string& drop) {
    EXPECT_THAT(drop.empty() ? cluster.tandem({"deploy", module}) : cluster.tandem({"deploy", module, "--drop", drop}),
                prints());
}

void expect_check_after_deploy(const ShopVersion& earlier, const ShopVersion& later, const std::string& drop = "") {
    const TempFolder folder;
    TestCluster cluster({.module = build_shop_version(folder, "earlier", earlier), .boxes = 3});
    cluster.send("shop/1", "Prepare", "{}");
    deploy_shop_version(cluster, build_shop_version(folder, "later", later), drop);
    cluster.send("shop/1", "Check", "{}");
    EXPECT_THAT(cluster.tandem({"inspect", "shop/1"}), prints("yes"));
}

// The deploy is refused, and the hook that the refusal advises gives Node's answer.
void expect_check_only_with_hook(ShopVersion later, const std::string& refusal) {
    const TempFolder folder;
    const ShopVersion earlier{"", "", "", "true"};
    TestCluster cluster({.module = build_shop_version(folder, "earlier", earlier), .boxes = 3});
    cluster.send("shop/1", "Prepare", "{}");
    EXPECT_THAT(cluster.tandem({"deploy", build_shop_version(folder, "later", later)}), fails_with(refusal));
    later.members += "upgrade(old: Earlier) { this.verdict = old.verdict; }";
    later.types += "interface Earlier { verdict: string }";
    deploy_shop_version(cluster, build_shop_version(folder, "hooked", later), "");
    cluster.send("shop/1", "Check", "{}");
    EXPECT_THAT(cluster.tandem({"inspect", "shop/1"}), prints("yes"));
}

TEST(AddedField, SharesWhatItsInitialiserShares) {
    expect_check_only_with_hook({"", "main = { n: 0 }; all = [this.main];", "", "this.all[0] === this.main"},
                                "the added field Shop.all starts with");
}

TEST(AddedField, HoldsTheConstantThatItsInitialiserNames) {
    expect_check_only_with_hook({"const nobody = { id: '' };", "owner = nobody;", "", "this.owner === nobody"},
                                "the added field Shop.owner starts with");
}

TEST(RenamedConstant, IsStillTheObjectThatAFieldHolds) {
    const auto shop = [](const std::string& name) {
        return ShopVersion{"const " + name + " = { id: '' };", "owner = " + name + ";", "", "this.owner === " + name};
    };
    expect_check_after_deploy(shop("none"), shop("nobody"));
}

// Its order lies in a Store, and in a field whose type has only the id.
ShopVersion shop_with_narrow_field(const std::string& field, const std::string& value, const std::string& check) {
    return {"interface Order { id: string; " + field + " }",
            "latest?: { id: string }; orders = new Store<Int, Order>();",
            "const order = { id: 'a', " + value + " }; this.orders.set(1, order); this.latest = order;", check};
}

TEST(NarrowerPlace, LetsADeployConvertAField) {
    expect_check_after_deploy(shop_with_narrow_field("cents: Int", "cents: 5", "true"),
                              shop_with_narrow_field("cents: bigint", "cents: 5n", "this.orders.get(1)!.cents === 5n"));
}

TEST(NarrowerPlace, LetsADeployDropAField) {
    expect_check_after_deploy(shop_with_narrow_field("card: string", "card: '4111'", "true"),
                              shop_with_narrow_field("", "", "!('card' in this.orders.get(1)!)"), "Order.card");
}

// Its handler makes `order`, stores it and waits, while `meanwhile` runs. It then tests `check`.
ShopVersion shop_that_waits(const std::string& fields, const std::string& making, const std::string& meanwhile,
                            const std::string& check) {
    const std::string members = R"(
        orders: { n: Int }[] = [];
        gate?: Asker;
        onOpen(ctx: Context, _: Open) { ctx.replyTo<Done>(this.gate!, {}); }
        onHold(ctx: Context, _: Hold) { this.gate = ctx.defer(); )" +
                                meanwhile + R"( }
        static async onBuy(ctx: Flow<Shop>, _: Buy): Promise<void> { )" +
                                making + R"(;
            ctx.state((shop) => { shop.orders.push(order); });
            await ctx.ask<Hold, Done>(ctx.self(), {}, 600_000);
            ctx.state((shop) => { shop.verdict = "ended " + ()" +
                                check + R"(); });
        })";
    return {"interface Buy {} interface Hold {} interface Open {} interface Done {}", fields + members, "", "true"};
}

void expect_check_after_wait(const ShopVersion& earlier, const ShopVersion& later, const std::string& drop = "") {
    const TempFolder folder;
    TestCluster cluster({.module = build_shop_version(folder, "earlier", earlier), .boxes = 3});
    cluster.send("shop/1", "Buy", "{}");
    deploy_shop_version(cluster, build_shop_version(folder, "later", later), drop);
    cluster.send("shop/1", "Open", "{}");
    ASSERT_TRUE(eventually([&] { return testing::Value(cluster.tandem({"inspect", "shop/1"}), prints("ended ")); }));
    EXPECT_EQ(cluster.state("shop/1").at("verdict"), "ended true");
}

TEST(WaitingHandler, KeepsItsObjectInARequiredFieldThatADeployAdds) {
    ShopVersion later =
        shop_that_waits("", "const tally = { n: 0 }, order = { n: 1, tally }", "", "shop.orders[0]!.tally === tally");
    const std::string type = "orders: { n: Int";
    later.members.insert(type.size() + later.members.find(type), "; tally: { n: Int }");
    expect_check_after_wait(shop_that_waits("", "const order = { n: 1 }", "", "true"), later);
}

TEST(WaitingHandler, KeepsADeployFromDroppingTheOnlyPlaceOfItsObject) {
    const TempFolder folder;
    const std::string making = "const order = { n: 1 }";
    const std::string moving = "const it = this.orders.pop()!; it.n = 9; this.done.push(it);";
    const ShopVersion earlier = shop_that_waits("done: { n: Int }[] = [];", making, moving, "order.n === 9");
    TestCluster cluster({.module = build_shop_version(folder, "earlier", earlier), .boxes = 3});
    cluster.send("shop/1", "Buy", "{}");
    const auto later = build_shop_version(folder, "later", shop_that_waits("", making, "", "order.n === 9"));
    EXPECT_THAT(cluster.tandem({"deploy", later, "--drop", "Shop.done"}), fails_with("drops the only place"));
    cluster.send("shop/1", "Open", "{}");
    EXPECT_TRUE(eventually([&] { return cluster.state("shop/1").at("verdict") == "ended true"; }));
    deploy_shop_version(cluster, later, "Shop.done");
}

// Its order lies in `heads`, whose type has only the id, and in whichever `stores` it has.
ShopVersion shop_with_heads(const std::string& field, const std::vector<std::string>& stores,
                            const std::string& check) {
    ShopVersion shop{"interface Order { id: string; " + field + " }", "heads = new Store<Int, { id: string }>();",
                     "const it = { id: 'a', card: '4111' }; this.heads.set(1, it);", check};
    for (const std::string& store : stores) {
        shop.members += store + " = new Store<Int, Order>();";
        shop.prepare += "this." + store + ".set(1, it);";
    }
    return shop;
}

constexpr const char* head_lacks_card = "!('card' in this.heads.get(1)!)";

// The second deploy drops the card, and the third would drop the only copy that shows this. `way_out` runs between.
void expect_wider_place_to_stay_until(const std::string& way_out) {
    const TempFolder folder;
    const auto first = build_shop_version(folder, "first", shop_with_heads("card: string", {"orders"}, "true"));
    TestCluster cluster({.module = first, .boxes = 3});
    cluster.send("shop/1", "Prepare", "{}");
    ShopVersion second = shop_with_heads("", {"orders"}, "true");
    second.prepare = way_out;
    deploy_shop_version(cluster, build_shop_version(folder, "second", second), "Order.card");
    const auto third = build_shop_version(folder, "third", shop_with_heads("", {}, head_lacks_card));
    EXPECT_THAT(cluster.tandem({"deploy", third, "--drop", "Shop.orders"}), fails_with("a narrower type"));
    cluster.send("shop/1", "Prepare", "{}");
    deploy_shop_version(cluster, third, "Shop.orders");
    cluster.send("shop/1", "Check", "{}");
    EXPECT_THAT(cluster.tandem({"inspect", "shop/1"}), prints("yes"));
}

TEST(NarrowerPlace, KeepsASecondDeployFromDroppingTheWiderPlaceUntilThatIsEmptied) {
    expect_wider_place_to_stay_until("this.orders.clear();");
}

TEST(NarrowerPlace, KeepsASecondDeployFromDroppingTheWiderPlaceUntilItIsRead) {
    expect_wider_place_to_stay_until("this.heads.get(1);");
}

TEST(NarrowerPlace, LetsASecondDeployDropOneOfTwoWiderPlaces) {
    const TempFolder folder;
    const auto version = [&](const std::string& name, const std::string& field,
                             const std::vector<std::string>& stores) {
        return build_shop_version(folder, name, shop_with_heads(field, stores, head_lacks_card));
    };
    TestCluster cluster({.module = version("first", "card: string", {"orders", "open"}), .boxes = 3});
    cluster.send("shop/1", "Prepare", "{}");
    deploy_shop_version(cluster, version("second", "", {"orders", "open"}), "Order.card");
    deploy_shop_version(cluster, version("third", "", {"orders"}), "Shop.open");
    cluster.send("shop/1", "Check", "{}");
    EXPECT_THAT(cluster.tandem({"inspect", "shop/1"}), prints("yes"));
}

}  // namespace
}  // namespace tandem::support
