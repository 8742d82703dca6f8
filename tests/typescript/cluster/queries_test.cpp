// Queries of processes in TypeScript, whose states have shared objects, stores and notes that no client sees.
#include "typescript/cluster/building.hpp"

namespace tandem::support {
namespace {

TEST(TypeScriptQueries, SeeSharedObjectsInEachPlaceAndNoNotes) {
    const TempFolder folder;
    TestCluster cluster({.module = build(folder, "shop", R"(
        import { Store, type Context, type Int } from "tandem";
        enum Size { Small, Large }
        interface Stock { count: Int; town: string }
        export class Shop {
            main = { count: 0 as Int };
            best: { count: Int } | null = null;
            byTown = new Store<string, { count: Int }>();
            size = Size.Small;
            state: "open" | "shut" = "shut";
            darkSince?: Date;
            onStock(ctx: Context, { count, town }: Stock) {
                if (count > 5) [this.best, this.size, this.state, this.darkSince] = [this.main, Size.Large, "open", new Date(count)];
                this.main.count += count;
                this.byTown.set(town, { count });
            }
        })"),
                         .boxes = 3});
    cluster.send("shop/1", "Stock", R"({"count":7,"town":"Aue"})");
    cluster.send("shop/1", "Stock", R"({"count":1,"town":"Zell"})");
    cluster.send("shop/2", "Stock", R"({"count":2,"town":"Aue"})");
    const auto ask = [&](const std::string& sql) { return cluster.tandem({"query", "--json", sql}).out; };
    EXPECT_EQ(ask("select best.count, darkSince, state from shop where size = 'Large'"),
              "{\"best.count\":8,\"darkSince\":7,\"state\":\"open\"}\n");
    EXPECT_EQ(ask("select sum(main.count) as m, count(best) as b, sum(byTown.Aue.count) as a from shop"),
              "{\"m\":10,\"b\":1,\"a\":9}\n");
    boost::json::object whole = cluster.state("shop/1").as_object();
    whole["_name"] = "shop/1";
    EXPECT_EQ(rest::parse_json(ask("select * from shop where _name = 'shop/1'")), whole);
    EXPECT_THAT(cluster.tandem({"query", "select keyOrders from shop"}), fails_with("has no field"));
}

}  // namespace
}  // namespace tandem::support
