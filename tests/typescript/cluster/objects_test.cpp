// Programs for which 0.6.1 lost a change, parked, or refused to build, since it kept copies of objects.
#include "support/known_bug.hpp"
#include "typescript/cluster/building.hpp"

namespace tandem::support {
namespace {

TEST(StoredObject, ThatWasMovedLosesNoChangeInSilence) {
    const TempFolder folder;
    const std::string source = R"(
        import type { Flow } from "tandem";
        interface Buy {}
        export class Shop {
            open: { status: string }[] = [];
            packed: { status: string }[] = [];
            static async onBuy(ctx: Flow<Shop>, _: Buy): Promise<void> {
                const order = { status: "new" };
                ctx.state((shop) => { shop.open.push(order); });
                ctx.state((shop) => { shop.packed.push(shop.open.pop()!); });
                order.status = "paid";
            }
        })";
    TestCluster cluster({.module = build(folder, "shop", source), .boxes = 3});
    cluster.send("shop/1", "Buy", "{}");
    EXPECT_THAT(cluster.tandem({"inspect", "shop/1"}), prints("paid"));
}

TEST(StoredObject, ThatHappensToEqualItsCopyLosesNoChangeInSilence) {
    const TempFolder folder;
    const std::string source = R"(
        import type { Flow } from "tandem";
        interface Buy {}
        export class Shop {
            order = { id: "a", tries: 0 };
            static async onBuy(ctx: Flow<Shop>, _: Buy): Promise<void> {
                const order = { id: "a", tries: 0 };
                ctx.state((shop) => { shop.order = order; });
                ctx.state((shop) => { shop.order.tries++; });
                order.tries++;
                ctx.state((shop) => { if (shop.order.tries === 2) shop.order.id = "tried twice"; });
            }
        })";
    TestCluster cluster({.module = build(folder, "shop", source), .boxes = 3});
    cluster.send("shop/1", "Buy", "{}");
    EXPECT_THAT(cluster.tandem({"inspect", "shop/1"}), prints("tried twice"));
}

TEST(StoredObject, ThatGetsItsIdByASpreadLosesNoChangeInSilence) {
    const std::string body = R"(
        const order = { id: "draft", lines: ["tea"] };
        ctx.state((shop) => { shop.order = order; });
        ctx.state((shop) => { shop.order = { ...shop.order, id: "a" }; });
        order.lines.push("coffee");)";
    EXPECT_THAT(inspect_shop_after("order = { id: '', lines: [''] };", body), prints("coffee"));
}

TEST(StoredObject, ThatHasATwinForAWhileLosesNoChangeInSilence) {
    const TempFolder folder;
    const std::string source = R"(
        import type { Context, Flow } from "tandem";
        interface Buy {} interface Retry {} interface Sweep {} interface Done {}
        export class Shop {
            orders = [{ name: "a", status: "paid", tries: 0 }];
            outcome = "";
            onRetry(_: Context, __: Retry): Done { this.orders[1]!.tries++; return {}; }
            onSweep(_: Context, __: Sweep): Done { this.orders.shift(); return {}; }
            static async onBuy(ctx: Flow<Shop>, _: Buy): Promise<Done> {
                const order = { name: "a", status: "new", tries: 0 };
                ctx.state((shop) => { shop.orders.push(order); });
                await ctx.ask<Retry, Done>(ctx.self(), {}, 60_000);
                order.status = "paid";
                ctx.state((shop) => { shop.outcome = "ended as "; });
                await ctx.ask<Sweep, Done>(ctx.self(), {}, 60_000);
                ctx.state((shop) => { shop.outcome += shop.orders[0]!.status; });
                return {};
            }
        })";
    TestCluster cluster({.module = build(folder, "shop", source), .boxes = 3});
    cluster.send("shop/1", "Buy", "{}");
    EXPECT_THAT(cluster.tandem({"inspect", "shop/1"}), prints("ended as paid"));
}

TEST(StoredObject, ThatHasARoundedFloatLosesNoChangeInSilence) {
    const std::string body = R"(
        const order = { kilos: 229.9, status: "new" };
        ctx.state((shop) => { shop.orders.push(order); });
        order.status = "paid";)";
    EXPECT_THAT(inspect_shop_after("orders: { kilos: Float32; status: string }[] = [];", body), prints("paid"));
}

TEST(WorkLimit, AllowsOneLargeObjectToBeChangedUnderManyKeys) {
    const std::string body = R"(
        const terms = { rates: Array.from({ length: 200 }, (_, cents) => ({ zone: "z", cents })) };
        for (const cents of [1, 2]) {
            terms.rates[0]!.cents = cents;
            ctx.state((shop) => { for (let n = 0; n < 1200; n++) shop.terms.set(n, terms); });
        })";
    EXPECT_THAT(inspect_shop_after("terms = new Store<Int, { rates: { zone: string; cents: Int }[] }>();", body),
                prints("handled 1 event"));
}

TEST(NarrowedResult, MayBeCopiedAndStored) {
    const std::string body = R"(
        const picked = JSON.parse(JSON.stringify(ctx.state((shop): { id: string }[] => shop.all)));
        ctx.state((shop) => { shop.picked = picked; });)";
    EXPECT_THAT(inspect_shop_after("all = [{ id: 'a', tags: ['new'] }]; picked: { id: string }[] = [];", body),
                prints("handled 1 event"));
}

TEST(NarrowedResult, MayBeCopiedAndChangedAndStored) {
    const std::string body = R"(
        const picked = JSON.parse(JSON.stringify(ctx.state((shop): { id: string }[] => shop.all)));
        picked[0].id = "b";
        ctx.state((shop) => { shop.picked = picked; });)";
    EXPECT_THAT(inspect_shop_after("all = [{ id: 'a', tags: ['new'] }]; picked: { id: string }[] = [];", body),
                prints("handled 1 event"));
}

TEST(NarrowedResult, ExcusesNoEqualFieldOfTheHandlersOwn) {
    const std::string body = R"(
        const head = ctx.state((shop): { id: string } => shop.order);
        const own = { id: "b", cents: 5 };
        ctx.state((shop) => { shop.heads.push(head, own); });
        ctx.send<Count>(ctx.self(), {});)";
    const std::string members = R"(order = { id: "a", cents: 5 }; heads: { id: string }[] = []; outcome = "";
        onCount(_: Context, __: Count) { this.outcome = "with " + this.heads.map((it) => Object.keys(it)).join(" and "); })";
    EXPECT_THAT(inspect_shop_after(members, body, "interface Count {}", "with "), prints("with id,cents and id,cents"));
}

TEST(Identity, MayBeAShortWayToAnEmptyList) {
    const TempFolder folder;
    EXPECT_TRUE(exists(build(folder, "meter", R"(
        import type { Context } from "tandem";
        interface Tariff { cents: number }
        const standard: Tariff = { cents: 5 };
        function changes(a: Tariff, b: Tariff) { if (a === b) return []; return a.cents === b.cents ? [] : ["cents"]; }
        export class Meter {
            tariff: Tariff = { cents: 5 };
            onTariff(_: Context, tariff: Tariff) { if (!changes(this.tariff, standard).length) this.tariff = tariff; }
        })")));
}

TEST(ReplacedObject, MayBeChangedThoughItsSuccessorHasItsId) {
    const TempFolder folder;
    const std::string source = R"(
        import type { Flow } from "tandem";
        interface Buy {}
        export class Shop {
            orders: { id: string; status: string; tries: number }[] = [];
            static async onBuy(ctx: Flow<Shop>, _: Buy): Promise<void> {
                const order = { id: "a", status: "new", tries: 0 };
                ctx.state((shop) => { shop.orders.push(order); });
                ctx.state((shop) => { shop.orders = [{ id: "a", status: "new", tries: 1 }]; });
                order.status = "given up";
            }
        })";
    TestCluster cluster({.module = build(folder, "shop", source), .boxes = 3});
    cluster.send("shop/1", "Buy", "{}");
    EXPECT_THAT(cluster.tandem({"inspect", "shop/1"}),
                AllOf(prints("new"), Not(prints("given up")), prints("handled 1 event")));
}

TEST(StoredObject, IsFoundInASetOfItsHandler) {
    const TempFolder folder;
    const std::string source = R"(
        import type { Flow, Int } from "tandem";
        interface Job { id: string }
        interface Queued { place: Int }
        const placeOf = (job: Job, jobs: Job[]) => jobs.findIndex((each) => new Set([job]).has(each));
        export class Yard {
            jobs: Job[] = [];
            static async onJob(ctx: Flow<Yard>, job: Job): Promise<Queued> {
                ctx.state((yard) => { yard.jobs.push(job); });
                return { place: ctx.state((yard) => placeOf(job, yard.jobs)) };
            }
        })";
    TestCluster cluster({.module = build(folder, "yard", source), .boxes = 3});
    EXPECT_EQ(cluster.send("yard/1", "Job", R"({"id":"a"})").at_pointer("/reply/place"), 0);
}

TEST(StoredObject, IsFoundByAFilterThatReturnsEarly) {
    const std::string body = R"(
        const order = { id: "a" };
        ctx.state((shop) => { shop.orders.push(order); });
        ctx.state((shop) => {
            const others = shop.orders.filter((each) => { if (each === order) return false; return true; });
            shop.outcome = others.length + " others";
        });)";
    EXPECT_THAT(inspect_shop_after("orders: { id: string }[] = []; outcome = '';", body), prints("0 others"));
}

TEST(StoredObject, IsFoundByOneOfTwoConditions) {
    const std::string body = R"(
        const order = { isPaid: false };
        ctx.state((shop) => { shop.orders.push(order); });
        ctx.state((shop) => { shop.outcome = "at " + shop.orders.findIndex((it) => it.isPaid || it === order); });)";
    EXPECT_THAT(inspect_shop_after("orders: { isPaid: boolean }[] = []; outcome = '';", body), prints("at 0"));
}

TEST(Identity, OfAParameterAndItsDefaultMayBeCompared) {
    const TempFolder folder;
    EXPECT_TRUE(exists(build(folder, "meter", R"(
        import type { Context } from "tandem";
        interface Tariff { cents: number }
        const standard: Tariff = { cents: 5 };
        function isStandard(tariff: Tariff = standard) { return tariff === standard; }
        export class Meter {
            tariff?: Tariff;
            onTariff(_: Context, tariff: Tariff) { if (isStandard(this.tariff)) this.tariff = tariff; }
        })")));
}

// 0.6.0 ran this body of an async handler in one event.
void expect_enough_fuel(const std::string& body) {
    const TempFolder folder;
    const std::string head = R"(
        import type { Flow } from "tandem";
        interface Work {}
        export class Clerk {
            rows: { n: number }[] = [];
            static async onWork(ctx: Flow<Clerk>, _: Work): Promise<void> {)";
    TestCluster cluster({.module = build(folder, "clerk", head + body + "}}"), .boxes = 3});
    cluster.send("clerk/1", "Work", "{}");
    EXPECT_THAT(cluster.tandem({"inspect", "clerk/1"}), prints("handled 1 event"));
}

TEST(WorkLimit, AllowsAGrowingListToBeStoredAgainAndAgain) {
    expect_enough_fuel(R"(
        const rows: { n: number }[] = [];
        while (rows.push({ n: 1 }) < 400) ctx.state((clerk) => { clerk.rows = [...rows]; });)");
}

TEST(WorkLimit, AllowsALargeListToBeStoredAfterEachWait) {
    const TempFolder folder;
    const std::string source = R"(
        import type { Flow } from "tandem";
        interface Work {}
        export class Clerk {
            rows: { n: number }[] = [];
            outcome = "";
            static async onWork(ctx: Flow<Clerk>, _: Work): Promise<void> {
                const rows = Array.from({ length: 1000 }, (_, n) => ({ n }));
                for (let round = 0; round < 40; round++) {
                    ctx.state((clerk) => { clerk.rows = [...rows]; });
                    await ctx.sleep(1);
                }
                ctx.state((clerk) => { clerk.outcome = "all stored"; });
            }
        })";
    TestCluster cluster({.module = build(folder, "clerk", source), .boxes = 3});
    cluster.send("clerk/1", "Work", "{}");
    const auto inspect = [&] { return cluster.tandem({"inspect", "clerk/1"}); };
    ASSERT_TRUE(
        eventually([&] { return testing::Value(inspect(), AnyOf(prints("all stored"), prints("more work"))); }));
    EXPECT_THAT(inspect(), prints("all stored"));
}

// Each typed array is stored with bytes of its own.
TEST(TypedArray, ThatIsAViewOfAnotherIsNoCopyInSilence) {
    const TempFolder folder;
    const std::string source = R"(
        import type { Context } from "tandem";
        interface Buy {}
        export class Shop {
            whole = new Uint8Array(4);
            head = new Uint8Array(0);
            onBuy(ctx: Context, _: Buy) { this.head = this.whole.subarray(0, 2); }
        })";
    TestCluster cluster({.module = build(folder, "shop", source), .boxes = 3});
    std::ignore = cluster.tandem({"send", "shop/1", "Buy", "{}"});  // It may hear that the process has parked.
    EXPECT_TRUE(eventually([&] {
        return testing::Value(cluster.tandem({"inspect", "shop/1"}), prints("share their bytes"));
    }));
}

TEST(KnownBugFloat32, IsNotRoundedWhereItsObjectAlsoLiesAsANumber) {
    const std::string body = R"(
        ctx.state((shop) => { shop.rough = shop.exact = { share: 0.1 }; });
        await ctx.sleep(1);
        ctx.state((shop) => { shop.outcome = `read as ${shop.exact?.share}.`; });)";
    const std::string members = R"(rough?: { share: Float32 }; exact?: { share: number }; outcome = "";)";
    const auto view = inspect_shop_after(members, body, "", "read as");
    KNOWN_BUG(EXPECT_THAT(view, prints("read as 0.1.")));
}

}  // namespace
}  // namespace tandem::support
