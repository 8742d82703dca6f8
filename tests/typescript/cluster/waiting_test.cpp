// TypeScript processes on a real cluster, where a node times each step.
#include <dlfcn.h>

#include <tandem/encoding.hpp>

#include "module/module.hpp"
#include "module/schema/numbered_members.hpp"
#include "typescript/cluster/building.hpp"

namespace tandem::support {
namespace {

std::filesystem::path build_planner(const TempFolder& folder, const std::string& version) {
    return build(folder, version,
                 R"(
        import type { Flow } from "tandem";
        interface Forecast {}
        export class Planner {
            static async onForecast(ctx: Flow<Planner>, _: Forecast): Promise<void> {
                let sum = 0;
                for (let step = 0; step < 600_000; step++) sum += step;
                await ctx.sleep(86_400_000);
                ctx.log(sum, ")" +
                     version + R"(");
            }
        })");
}

// Together they take several times as long as a step may.
TEST(WaitingHandlers, OfOneProcessAreRehearsedInSlices) {
    constexpr int handlers = 120;
    const TempFolder folder;
    TestCluster cluster({.module = build_planner(folder, "first"), .boxes = 3});
    for (int count = 0; count < handlers; ++count) cluster.send("planner/1", "Forecast", "{}");
    EXPECT_THAT(cluster.tandem({"deploy", build_planner(folder, "second"), "--timeout", "20"}), prints());
}

// A stored object has no identity, so one that has no id and was moved looks like another one.
TEST(KnownBugStoredObject, ThatWasMovedLosesNoChangeInSilence) {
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
    EXPECT_THAT(cluster.tandem({"inspect", "shop/1"}), AnyOf(prints("paid"), prints("an object was changed")));
}

// Two additions, one on each side, look like one that was made on both.
TEST(KnownBugStoredObject, ThatHappensToEqualItsCopyLosesNoChangeInSilence) {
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
    EXPECT_THAT(cluster.tandem({"inspect", "shop/1"}), AnyOf(prints("tried twice"), prints("an object was changed")));
}

// The copy has the bytes of a successor with another id.
TEST(KnownBugStoredObject, ThatGetsItsIdByASpreadLosesNoChangeInSilence) {
    const std::string body = R"(
        const order = { id: "draft", lines: ["tea"] };
        ctx.state((shop) => { shop.order = order; });
        ctx.state((shop) => { shop.order = { ...shop.order, id: "a" }; });
        order.lines.push("coffee");)";
    EXPECT_THAT(inspect_shop_after("order = { id: '', lines: [''] };", body),
                AnyOf(prints("coffee"), prints("an object was changed")));
}

TEST(KnownBugStoredObject, ThatHasATwinForAWhileLosesNoChangeInSilence) {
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
    EXPECT_THAT(cluster.tandem({"inspect", "shop/1"}), AnyOf(prints("ended as paid"), prints("an object was changed")));
}

// An item with no id is told by its other fields, and the copy's has been rounded.
TEST(KnownBugStoredObject, ThatHasARoundedFloatLosesNoChangeInSilence) {
    const std::string body = R"(
        const order = { kilos: 229.9, status: "new" };
        ctx.state((shop) => { shop.orders.push(order); });
        order.status = "paid";)";
    EXPECT_THAT(inspect_shop_after("orders: { kilos: Float32; status: string }[] = [];", body),
                AnyOf(prints("paid"), prints("an object was changed")));
}

// Each copy is read back, to see that it has the change.
TEST(KnownBugWorkLimit, AllowsOneLargeObjectToBeChangedUnderManyKeys) {
    const std::string body = R"(
        const terms = { rates: Array.from({ length: 200 }, (_, cents) => ({ zone: "z", cents })) };
        for (const cents of [1, 2]) {
            terms.rates[0]!.cents = cents;
            ctx.state((shop) => { for (let n = 0; n < 1200; n++) shop.terms.set(n, terms); });
        })";
    EXPECT_THAT(inspect_shop_after("terms = new Store<Int, { rates: { zone: string; cents: Int }[] }>();", body),
                prints("handled 1 event"));
}

// The result has fields that its type does not declare, and their copies are not known to be stored elsewhere.
TEST(KnownBugNarrowedResult, MayBeCopiedAndStored) {
    const std::string body = R"(
        const picked = JSON.parse(JSON.stringify(ctx.state((shop): { id: string }[] => shop.all)));
        ctx.state((shop) => { shop.picked = picked; });)";
    EXPECT_THAT(inspect_shop_after("all = [{ id: 'a', tags: ['new'] }]; picked: { id: string }[] = [];", body),
                prints("handled 1 event"));
}

// The copy looks like an object of the handler's own, whose undeclared field must not be dropped.
TEST(KnownBugNarrowedResult, MayBeCopiedAndChangedAndStored) {
    const std::string body = R"(
        const picked = JSON.parse(JSON.stringify(ctx.state((shop): { id: string }[] => shop.all)));
        picked[0].id = "b";
        ctx.state((shop) => { shop.picked = picked; });)";
    EXPECT_THAT(inspect_shop_after("all = [{ id: 'a', tags: ['new'] }]; picked: { id: string }[] = [];", body),
                prints("handled 1 event"));
}

// A plain value has no identity, so the handler's own passes for the result's.
TEST(KnownBugNarrowedResult, ExcusesNoEqualFieldOfTheHandlersOwn) {
    const std::string body = R"(
        const head = ctx.state((shop): { id: string } => shop.order);
        const own = { id: "b", cents: 5 };
        ctx.state((shop) => { shop.heads.push(head, own); });)";
    EXPECT_THAT(inspect_shop_after("order = { id: 'a', cents: 5 }; heads: { id: string }[] = [];", body),
                prints("the field cents"));
}

// The build cannot tell this from a helper that leaves an object out of a list.
TEST(KnownBugIdentity, MayBeAShortWayToAnEmptyList) {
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

// The successor has the bytes that the copy would have, had an event changed it in place.
TEST(KnownBugReplacedObject, MayBeChangedThoughItsSuccessorHasItsId) {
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
    EXPECT_THAT(cluster.tandem({"inspect", "shop/1"}), AllOf(prints("tries"), Not(prints("an object was changed"))));
}

// The build sees such a comparison only where it can tell whose the two objects are.
TEST(KnownBugStoredObject, IsFoundInASetOfItsHandler) {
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

// The build takes the early return for a short way to the same answer.
TEST(KnownBugStoredObject, IsFoundByAFilterThatReturnsEarly) {
    const std::string body = R"(
        const order = { id: "a" };
        ctx.state((shop) => { shop.orders.push(order); });
        ctx.state((shop) => {
            const others = shop.orders.filter((each) => { if (each === order) return false; return true; });
            shop.outcome = others.length + " others";
        });)";
    EXPECT_THAT(inspect_shop_after("orders: { id: string }[] = []; outcome = '';", body), prints("0 others"));
}

// The build takes the first half for a short way to the second.
TEST(KnownBugStoredObject, IsFoundByOneOfTwoConditions) {
    const std::string body = R"(
        const order = { isPaid: false };
        ctx.state((shop) => { shop.orders.push(order); });
        ctx.state((shop) => { shop.outcome = "at " + shop.orders.findIndex((it) => it.isPaid || it === order); });)";
    EXPECT_THAT(inspect_shop_after("orders: { isPaid: boolean }[] = []; outcome = '';", body), prints("at 0"));
}

// The build does not see that the constant itself can be the parameter.
TEST(KnownBugIdentity, OfAParameterAndItsDefaultMayBeCompared) {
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

// Each call works out the way to every row.
TEST(KnownBugWorkLimit, AllowsAGrowingListToBeStoredAgainAndAgain) {
    expect_enough_fuel(R"(
        const rows: { n: number }[] = [];
        while (rows.push({ n: 1 }) < 400) ctx.state((clerk) => { clerk.rows = [...rows]; });)");
}

// Each call notes every row in the journal, and each event replays all those notes.
TEST(KnownBugWorkLimit, AllowsALargeListToBeStoredAfterEachWait) {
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

std::filesystem::path build_tariff(const TempFolder& folder, const std::string& first, const std::string& second) {
    const std::string source = "enum Band { " + first + ", " + second + R"( }
        import type { Context } from "tandem";
        interface Use {}
        export class Meter {
            used: Record<Band, number> = { [Band.day]: 0, [Band.night]: 0 };
            onUse(ctx: Context, _: Use) { this.used[Band.day]++; }
        })";
    return build(folder, first, source);
}

// It made no remark on the members that a module stores by number.
schema::Schema describe_as_0_6_0(const std::filesystem::path& module) {
    const std::unique_ptr<void, int (*)(void*)> library(dlopen(module.c_str(), RTLD_NOW), &dlclose);
    description::Module described;
    EXPECT_TRUE(decode_value(
        from_abi(reinterpret_cast<abi::Entry>(dlsym(library.get(), "tandem_module"))()->description), described));
    std::erase_if(described.types.back().parts,
                  [](const description::Part& remark) { return remark.name == schema::numbered_member_remark; });
    return schema::Schema(encode_value(described));
}

TEST(KnownBugOldEnum, CannotSwapTheKeysOfARecord) {
    const TempFolder folder;
    const schema::Schema running = describe_as_0_6_0(build_tariff(folder, "day", "night"));
    const auto next = Module::load(build_tariff(folder, "night", "day"));
    EXPECT_TRUE(schema::check_numbered_members(running, next->schema(), {}));
}

// A program that asks again after a timeout would count twice if its usual handler got the late reply.
TEST(KnownBugLateReply, ReachesAProcessThatHasNoHandlerForLateOnes) {
    const TempFolder folder;
    const std::string source = R"(
        import type { Asker, Context, Flow } from "tandem";
        interface Buy {} interface Pay {} interface Paid {} interface Settle {} interface Settled {}
        interface Bought { isPaid: boolean }
        export class Bank {
            payer?: Asker;
            onPay(ctx: Context, _: Pay) { this.payer = ctx.defer(); }
            onSettle(ctx: Context, _: Settle): Settled { ctx.replyTo<Paid>(this.payer!, {}); return {}; }
        }
        export class Shop {
            isPaid = false;
            onPaid(_: Context, __: Paid) { this.isPaid = true; }
            static async onBuy(ctx: Flow<Shop>, _: Buy): Promise<Bought> {
                await ctx.ask<Pay, Paid>("bank/1", {}, 1).catch(() => undefined);
                await ctx.ask<Settle, Settled>("bank/1", {}, 60_000);
                return { isPaid: ctx.state((shop) => shop.isPaid) };
            }
        })";
    TestCluster cluster({.module = build(folder, "shop", source), .boxes = 3});
    EXPECT_EQ(cluster.send("shop/1", "Buy", "{}").at_pointer("/reply/isPaid"), true);
}

// A cache, which may be forgotten, looks like a counter, which may not.
TEST(KnownBugPackage, ThatFillsACacheWorksUndeclared) {
    const TempFolder folder;
    const std::filesystem::path package = folder / "node_modules/shouting";
    std::filesystem::create_directories(package);
    std::ofstream(package / "index.d.ts") << "export function shout(text: string): string;";
    std::ofstream(package / "index.js") << "const seen = {}; exports.shout = (s) => (seen[s] ||= s.toUpperCase());";
    const std::string source = R"(
        import type { Context } from "tandem";
        import { shout } from "shouting";
        interface Say { text: string }
        export class Crier {
            said = "";
            onSay(ctx: Context, say: Say) { this.said = shout(say.text); }
        })";
    TestCluster cluster({.module = build(folder, "crier", source), .boxes = 3});
    cluster.send("crier/1", "Say", R"({"text":"news"})");
    EXPECT_EQ(cluster.state("crier/1").at("said"), "NEWS");
}

}  // namespace
}  // namespace tandem::support
