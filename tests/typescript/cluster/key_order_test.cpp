// A stored object's keys come in the order in which they were added, as in Node. A message's come in its type's.
#include "support/known_bug.hpp"
#include "typescript/cluster/building.hpp"

namespace tandem::support {
namespace {

// The process has these further members, and the expression `keys` lists the keys of its debt.
void expect_written_order(const std::string& members, const std::string& keys) {
    const TempFolder folder;
    const std::string source = R"(
        import type { Context } from "tandem";
        interface Debt { principal: number; fees: number }
        interface List {}
        interface Listed { keys: string }
        const keysOfAll = <Row extends object>(rows: Row[]) => rows.map((row) => Object.keys(row));
        export class Loan {
            owed: Debt[] = [{ fees: 1, principal: 2 }];
            onList(_: Context, __: List): Listed { return { keys: )" +
                               keys + ".join() }; }" + members + "}";
    TestCluster cluster({.module = build(folder, "loan", source), .boxes = 3});
    EXPECT_EQ(cluster.send("loan/1", "List", "{}").at_pointer("/reply/keys"), "fees,principal");
}

TEST(KeyOrder, IsKeptForAGenericFunction) {
    expect_written_order("", "keysOfAll(this.owed)");
}

TEST(KeyOrder, IsKeptThoughItsJsonIsComparedWithAMessages) {
    expect_written_order(
        "onDebt(ctx: Context, debt: Debt) { if (JSON.stringify(debt) === JSON.stringify(this.owed[0])) ctx.exit(); }",
        "Object.keys(this.owed[0]!)");
}

TEST(KeyOrder, IsKeptInJsonThoughAMessageHasTheSameFields) {
    const std::string body = R"(
        ctx.state((shop) => { shop.last = { price: 1, seat: "" }; });
        ctx.state((shop) => { shop.outcome = "starts with " + JSON.stringify(shop.last).slice(2, 7); });)";
    const std::string members = R"(last = { seat: "", price: 0 }; outcome = "";
        onSell(_: Context, __: Sell) {})";
    EXPECT_THAT(inspect_shop_after(members, body, "interface Sell { seat: string; price: number }"),
                prints("starts with price"));
}

TEST(KeyOrder, OfAMessageIsItsTypesWhateverTheClientWrote) {
    const TempFolder folder;
    const std::string source = R"(
        import type { Context } from "tandem";
        interface Slot { day: number; room: string; note?: string }
        interface Book { day: number; room: string } interface Booked { keys: string }
        export class Hotel {
            slots: Slot[] = [];
            onBook(_: Context, book: Book): Booked {
                this.slots.push({ room: book.room, day: book.day }, book);
                return { keys: this.slots.slice(0, 2).map((slot) => Object.keys(slot)).join(" ") };
            }
        })";
    TestCluster cluster({.module = build(folder, "hotel", source), .boxes = 3});
    for (int event = 0; event < 2; ++event) {
        EXPECT_EQ(cluster.send("hotel/1", "Book", R"({"room":"a","day":1})").at_pointer("/reply/keys"),
                  "room,day day,room");
    }
}

TEST(KeyOrder, OfAnEchoIsItsTypes) {
    const TempFolder folder;
    const std::string source = R"(
        import type { Context, Flow } from "tandem";
        interface Debt { principal: number; fees: number }
        interface Compare {} interface Compared { keys: string }
        export class Loan {
            owed: Debt = { fees: 1, principal: 2 };
            onDebt(_: Context, echo: Debt): Compared {
                return { keys: Object.keys(echo) + " " + Object.keys(this.owed) };
            }
            static async onCompare(ctx: Flow<Loan>, _: Compare): Promise<Compared> {
                return ctx.ask<Debt, Compared>(ctx.self(), ctx.state((loan) => loan.owed), 60_000);
            }
        })";
    TestCluster cluster({.module = build(folder, "loan", source), .boxes = 3});
    EXPECT_EQ(cluster.send("loan/1", "Compare", "{}").at_pointer("/reply/keys"), "principal,fees fees,principal");
}

TEST(KnownBugEcho, HasTheJsonOfTheStoredObject) {
    const std::string body = R"(
        const owed = ctx.state((shop) => (shop.owed = { fees: 1, principal: 2 }));
        const isSame = JSON.stringify(await ctx.ask<Debt, Debt>(ctx.self(), owed, 60_000)) === JSON.stringify(owed);
        ctx.state((shop) => { shop.outcome = "compared as " + isSame; });)";
    const std::string members = R"(owed?: Debt; outcome = ""; onDebt(_: Context, echo: Debt): Debt { return echo; })";
    const auto view =
        inspect_shop_after(members, body, "interface Debt { principal: number; fees: number }", "compared as");
    KNOWN_BUG(EXPECT_THAT(view, prints("compared as true")));
}

TEST(KeyOrder, OfAnEntryGoesWithThatEntry) {
    const TempFolder folder;
    const std::string source = R"(
        import { Store, type Context } from "tandem";
        interface Add { site: string } interface Forget { site?: string }
        export class Ledger {
            sites = new Store<string, { gas?: number; water?: number }>();
            onAdd(_: Context, { site }: Add) { this.sites.set(site, Object.fromEntries([["water", 1], ["gas", 2]])); }
            onForget(_: Context, { site }: Forget) { if (site) this.sites.delete(site); else this.sites.clear(); }
        })";
    TestCluster cluster({.module = build(folder, "ledger", source), .boxes = 3});
    const auto size_after = [&](const std::string& message, const std::string& body) {
        cluster.send("ledger/1", message, body);
        return cluster.inspect("ledger/1").at("memory_bytes");
    };
    const auto with_none = size_after("Forget", "{}");
    const auto with_one = size_after("Add", R"({"site": "a"})");
    ASSERT_NE(size_after("Add", R"({"site": "b"})"), with_one);
    EXPECT_EQ(size_after("Forget", R"({"site": "b"})"), with_one);
    EXPECT_EQ(size_after("Forget", "{}"), with_none);
}

TEST(KeyOrder, OutlastsADeployThatReordersTheFields) {
    const TempFolder folder;
    const auto build_loan = [&](const std::string& first, const std::string& second) {
        return build(folder, first, "interface Debt { " + first + ": number; " + second + R"(: number }
            import type { Context } from "tandem";
            interface List {} interface Listed { keys: string }
            export class Loan {
                owed: Debt[] = [];
                onList(_: Context, __: List): Listed {
                    this.owed.push({ fees: 1, principal: 2 });
                    return { keys: Object.keys(this.owed[0]!).join() };
                }
            })");
    };
    TestCluster cluster({.module = build_loan("fees", "principal"), .boxes = 3});
    cluster.send("loan/1", "List", "{}");
    ASSERT_THAT(cluster.tandem({"deploy", build_loan("principal", "fees")}), prints());
    EXPECT_EQ(cluster.send("loan/1", "List", "{}").at_pointer("/reply/keys"), "fees,principal");
}

}  // namespace
}  // namespace tandem::support
