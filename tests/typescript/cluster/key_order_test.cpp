// Where a stored object's keys come in another order than in Node.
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

// The compiler does not see which types a type parameter stands for.
TEST(KnownBugKeyOrder, IsKeptForAGenericFunction) {
    expect_written_order("", "keysOfAll(this.owed)");
}

// A message has its type's order, and a stored object must equal its echo.
TEST(KnownBugKeyOrder, IsKeptThoughItsJsonIsComparedWithAMessages) {
    expect_written_order(
        "onDebt(ctx: Context, debt: Debt) { if (JSON.stringify(debt) === JSON.stringify(this.owed[0])) ctx.exit(); }",
        "Object.keys(this.owed[0]!)");
}

// The compiler cannot tell that the message never becomes a text.
TEST(KnownBugKeyOrder, IsKeptInJsonThoughAMessageHasTheSameFields) {
    const std::string body = R"(
        ctx.state((shop) => { shop.last = { price: 1, seat: "" }; });
        ctx.state((shop) => { shop.outcome = "starts with " + JSON.stringify(shop.last).slice(2, 7); });)";
    const std::string members = R"(last = { seat: "", price: 0 }; outcome = "";
        onSell(_: Context, __: Sell) {})";
    EXPECT_THAT(inspect_shop_after(members, body, "interface Sell { seat: string; price: number }"),
                prints("starts with price"));
}

// Their fields differ, so the message is not taken for an echo.
TEST(KnownBugKeyOrder, OfAStoredObjectIsThatOfAMessageWithoutItsOptionalField) {
    const TempFolder folder;
    const std::string source = R"(
        import type { Context } from "tandem";
        interface Slot { day: number; room: string; note?: string }
        interface Book { day: number; room: string } interface Booked { isTaken: boolean }
        const key = (slot: Slot) => JSON.stringify(slot);
        export class Hotel {
            slots: Slot[] = [];
            onBook(_: Context, book: Book): Booked {
                const isTaken = this.slots.map(key).includes(key(book));
                this.slots.push({ room: book.room, day: book.day });
                return { isTaken };
            }
        })";
    TestCluster cluster({.module = build(folder, "hotel", source), .boxes = 3});
    cluster.send("hotel/1", "Book", R"({"room":"a","day":1})");
    EXPECT_EQ(cluster.send("hotel/1", "Book", R"({"room":"a","day":1})").at_pointer("/reply/isTaken"), true);
}

// The echo has its type's order, and the stored object its own.
TEST(KnownBugKeyOrder, OfAStoredObjectIsThatOfItsEcho) {
    const TempFolder folder;
    const std::string source = R"(
        import type { Context, Flow } from "tandem";
        interface Debt { principal: number; fees: number }
        interface Compare {} interface Compared { agrees: boolean }
        export class Loan {
            owed: Debt = { fees: 1, principal: 2 };
            onDebt(_: Context, echo: Debt): Compared {
                return { agrees: Object.values(echo).join() === Object.values(this.owed).join() };
            }
            static async onCompare(ctx: Flow<Loan>, _: Compare): Promise<Compared> {
                return ctx.ask<Debt, Compared>(ctx.self(), ctx.state((loan) => loan.owed), 60_000);
            }
        })";
    TestCluster cluster({.module = build(folder, "loan", source), .boxes = 3});
    EXPECT_EQ(cluster.send("loan/1", "Compare", "{}").at_pointer("/reply/agrees"), true);
}

// Nothing is noted for an object that has its type's order.
TEST(KnownBugKeyOrder, OutlastsADeployThatReordersTheFields) {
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
