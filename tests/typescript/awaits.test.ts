import assert from "node:assert/strict";
import { test } from "node:test";
import { buildEdited, buildFile, buildText, killPrimaryOf, TestCluster, type Cluster, type Edit } from "./support.js";

interface Price {
    number: number;
    cents: number;
    missing: number;
    waitedMs: number;
    isSteady: boolean;
}

const module = await buildFile("awaits.ts");
const hour = 3_600_000;

/** The desk then sleeps for an hour, with two totals and a timeout in its journal. */
async function startWaiting(): Promise<Cluster> {
    const cluster = await TestCluster.start(module);
    await cluster.submit("meter/a", "Add", { watts: 100 });
    await cluster.submit("meter/b", "Add", { watts: 11 });
    await cluster.runUntilSaved();
    const quote = { meters: ["meter/a", "meter/mute", "meter/b"], waitMs: hour, speed: "fast", note: "urgent" };
    await cluster.submit("desk/1", "Quote", quote);
    await cluster.runFor(8000);
    return cluster;
}

async function expectPrice(cluster: Cluster, cents: number): Promise<void> {
    await cluster.skip(hour);
    const [price, ...others] = await cluster.output<Price>("desk/1", "Price");
    assert.deepEqual({ ...price, waitedMs: 0 }, { number: 1, cents, missing: 1, waitedMs: 0, isSteady: true });
    assert.ok(price && price.waitedMs >= hour + 6000 && others.length === 0);
    assert.deepEqual((await cluster.state<{ flows: object }>("desk/1")).flows, {});
    await cluster.close();
}

test("a handler waits through two deaths, and does nothing twice", async () => {
    const cluster = await startWaiting();
    await killPrimaryOf(cluster, "desk/1");
    await cluster.runFor(10_000);
    await killPrimaryOf(cluster, "desk/1");
    await cluster.submit("meter/a", "Add", { watts: 1000 });
    assert.deepEqual(await cluster.logs("desk/1"), ["quote 1"]);
    await expectPrice(cluster, 222);
});

test("handlers of one process wait side by side, and each answers its own client", async () => {
    const cluster = await startWaiting();
    const price = await cluster.call<Price>("desk/1", "Quote", { meters: ["meter/b"], waitMs: 100 });
    assert.deepEqual([price.number, price.cents], [2, 22]);
    assert.equal(await cluster.whyRefused("desk/1", "Quote"), "name a meter");
    assert.equal(Object.keys((await cluster.state<{ flows: object }>("desk/1")).flows).length, 1);
    await cluster.close();
});

test("promises behave as in JavaScript, and a race's loser still ends", async () => {
    const cluster = await TestCluster.start(module);
    assert.deepEqual(await cluster.call("desk/1", "Race"), { text: "quick TypeError unexpected" });
    await cluster.skip(70_000);
    assert.deepEqual(await cluster.output("desk/1", "Outcome"), [{ text: "the loser ended" }]);
    assert.deepEqual(await cluster.state("desk/1"), { quotes: 0, lucky: 0, flows: {} });
    await cluster.close();
});

test("a handler awaits a service, which may fail at first, refuse or stay silent", async () => {
    const cluster = await TestCluster.start(module);
    const keys: string[] = [];
    await cluster.serve<{ cents: number }>("bank", ({ cents }, { path, key }) => {
        if (cents === 0) throw new Error("nothing to pay");
        return cents === 1 || keys.push(key) === 1 ? undefined : { id: `${path} ${cents}` };
    });
    const pay = async (cents: number): Promise<string> =>
        (await cluster.call<{ text: string }>("desk/1", "Payment", { cents })).text;
    assert.equal(await pay(5), "/pay 5");
    assert.deepEqual(keys, [keys[0], keys[0]]);
    assert.match(await pay(0), /^refused true ask bank\/pay Payment for Receipt: .*nothing to pay/);
    assert.match(await pay(1), /^timeout true/);
    await cluster.close();
});

test("a handler ends once an operator has skipped what it waited for, and the others go on", async () => {
    const cluster = await TestCluster.start(
        await buildText(`import type { Context, Flow } from "tandem";
            interface Nap { ms: number; asks: boolean; throws: boolean }
            interface Ping {}
            export class Echo {
                onPing(_: Context, ping: Ping): Ping { return ping; }
            }
            export class Sleeper {
                woken = 0;
                static async onNap(ctx: Flow<Sleeper>, nap: Nap): Promise<void> {
                    await (nap.asks ? ctx.ask<Ping, Ping>("echo/1", {}, nap.ms) : ctx.sleep(nap.ms));
                    if (nap.throws) throw new Error("a bad dream");
                    ctx.state((sleeper) => void sleeper.woken++);
                }
            }`),
    );
    await cluster.submit("sleeper/1", "Nap", { ms: hour });
    await cluster.submit("sleeper/1", "Nap", { ms: 100, throws: true });
    await cluster.submit("sleeper/1", "Nap", { ms: 100, throws: true, asks: true });
    // The reply, the end of the sleep, and the ask's timeout.
    for (let skips = 0; skips < 3; skips++) {
        await cluster.runFor(10_000);
        await cluster.resume("sleeper/1", { skip: true });
    }
    await cluster.skip(hour);
    assert.deepEqual(await cluster.state("sleeper/1"), { woken: 1, flows: {} });
    await cluster.close();
});

test("a deploy may change what comes after the await, and add fields and log lines", async () => {
    const [cluster, dearer] = await Promise.all([
        startWaiting(),
        buildEdited(
            "awaits.ts",
            ["0) * 2;", "0) * ctx.state((desk) => desk.rate);"],
            ["lucky = 0;", "lucky = 0; rate: Int = 3;"],
            ["note?: string", "note?: string; customer?: string"],
            ["slow, fast", "slow, fast, rushed"],
            ["const answers", "console.log('asking'); const answers"],
        ),
    ]);
    await cluster.deploy(dearer);
    await expectPrice(cluster, 333);
});

test("a hook carries a waiting handler over", async () => {
    const hook = "interface Earlier { quotes: Int; lucky: number }\nexport class Desk {\n label = '';";
    const upgrade = "upgrade(old: Earlier) { this.quotes = old.quotes; this.lucky = old.lucky; this.label = 'new'; }";
    const [cluster, hooked] = await Promise.all([
        startWaiting(),
        buildEdited("awaits.ts", ["export class Desk {", hook + upgrade]),
    ]);
    await cluster.deploy(hooked);
    assert.equal((await cluster.state<{ label: string }>("desk/1")).label, "new");
    await expectPrice(cluster, 222);
});

test("a deploy that would strand a waiting handler is refused, and changes nothing", async () => {
    const cases: [Edit, RegExp][] = [
        [
            ["const answers", "await ctx.sleep(1); const answers"],
            /now calls "sleep" where it had called "ask meter\/a GetTotal for Total", at text\d+\.ts:\d+/,
        ],
        [["await ctx.sleep(quote", "void ctx.sleep(quote"], /now calls "state" where it had made no call/],
        [["static async onQuote", "static async onOffer"], /onQuote would be stranded: its class lacks it/],
        [["note?: string", "note?: string; customer: string"], /Quote\.customer must be a string/],
        [["note?: string", "remark?: string"], /a value with the field note, which its type no longer has/],
        [["ctx.state((desk) => (desk.lucky = lucky))", "const old = ctx.state(() => quote.note)"], /runs other code/],
        [["ctx.state((desk) => (desk.lucky = lucky))", "const old = $&"], /was not recorded/],
        [["slow, fast", "fast, slow"], /its journal needs Speed\./],
    ];
    const cluster = await startWaiting();
    for (const [edit, why] of cases) await assert.rejects(cluster.deploy(await buildEdited("awaits.ts", edit)), why);
    await expectPrice(cluster, 222);
});

test("a reply that comes after its timeout goes to the handler for late ones, and to no other", async () => {
    const late = await TestCluster.start(
        await buildText(`import type { Context, Flow } from "tandem";
            interface Go {}
            interface Ping { text: string }
            interface Pong { text: string }
            export class Echo {
                static async onPing(ctx: Flow<Echo>, { text }: Ping): Promise<Pong> { await ctx.sleep(500); return { text }; }
            }
            export class Deaf {
                static options = { ignoresLate: ["Pong"] };
                heard: string[] = [];
                static async onGo(ctx: Flow<Deaf>, _: Go): Promise<void> {
                    await ctx.ask<Ping, Pong>("echo/1", { text: "asked" }, 1).catch(() => undefined);
                    ctx.send<Ping>("echo/1", { text: "sent" });
                }
                onPong(ctx: Context, { text }: Pong) { this.heard.push(text); }
            }
            export class Keen extends Deaf {
                onLatePong(ctx: Context, { text }: Pong) { this.heard.push("late: " + text); }
            }`),
    );
    for (const name of ["deaf/1", "keen/1"]) await late.submit(name, "Go");
    await late.runFor(3000);
    assert.deepEqual(await late.state("deaf/1"), { heard: ["sent"], flows: {} });
    assert.deepEqual(await late.state("keen/1"), { heard: ["late: asked", "sent"], flows: {} });
    assert.match((await late.logs("deaf/1")).join(), /Pong from echo\/1 came after its ask had ended.*onLatePong/);
    assert.deepEqual(await late.logs("keen/1"), []);
    await late.close();
});

test("a message may be sent to a handler whose reply the sender has no use for", async () => {
    const banks = await TestCluster.start(
        await buildText(`import type { Context, Flow } from "tandem";
            interface Go {}
            interface Credit {}
            interface SlowCredit {}
            interface Total { cents: number }
            export class Bank {
                cents = 0;
                onCredit(ctx: Context, _: Credit): Total { return { cents: ++this.cents }; }
                static async onSlowCredit(ctx: Flow<Bank>, _: SlowCredit): Promise<Total> {
                    return await ctx.ask<Credit, Total>(ctx.self(), {}, 9000);
                }
            }
            export class Payer {
                onGo(ctx: Context, _: Go) { ctx.send<Credit>("bank/1", {}); ctx.send<SlowCredit>("bank/1", {}); }
            }
            export class Waiter extends Payer { static async onCredit(ctx: Flow<Waiter>, _: Credit) {} }
            export class Keen extends Payer { heard = 0; onTotal(ctx: Context, _: Total) { this.heard++; } }`),
    );
    const senders = ["payer/1", "waiter/1", "keen/1"];
    for (const name of senders) await banks.submit(name, "Go");
    await banks.runFor(3000);
    for (const name of [...senders, "bank/1"]) assert.equal(await banks.whyParked(name), null);
    assert.deepEqual(
        [await banks.state("bank/1"), await banks.state("keen/1")],
        [{ cents: 6, flows: {} }, { heard: 2 }],
    );
    await banks.close();
});

test("a reply to a handler that an operator has ended is a late one", async () => {
    const shops = await TestCluster.start(
        await buildText(`import type { Context, Flow } from "tandem";
            interface Go {}
            interface Pay {}
            interface Receipt {}
            export class Shop {
                late = 0;
                static async onPay(ctx: Flow<Shop>, _: Pay): Promise<Receipt> { await ctx.sleep(5000); return {}; }
                static async onGo(ctx: Flow<Shop>, _: Go): Promise<void> {
                    void ctx.ask<Pay, Receipt>("shop/bank", {}, 60_000);
                    await ctx.sleep(1);
                    throw new Error("a bug");
                }
                onLateReceipt(ctx: Context, _: Receipt) { this.late++; }
            }`),
    );
    await shops.submit("shop/1", "Go");
    await shops.runFor(2000);
    await shops.resume("shop/1", { skip: true });
    await shops.runFor(6000);
    assert.deepEqual(await shops.state("shop/1"), { late: 1, flows: {} });
    await shops.close();
});

test("a late reply that nothing provides for is refused by the build, or else parks its process", async () => {
    const program = (ask: string): string => `import type { Flow } from "tandem";
        interface Go {} interface Pay {} interface Receipt {}
        export class Bank { static async onPay(ctx: Flow<Bank>, _: Pay): Promise<Receipt> { await ctx.sleep(5000); return {}; } }
        export class Shop { static async onGo(ctx: Flow<Shop>, _: Go): Promise<void> { ${ask}; } }`;
    const ask = `await ctx.ask<Pay, Receipt>("bank/1", {}, 1)`;
    for (const goesOn of [`try { ${ask}; } catch {}`, `${ask}.catch(() => undefined)`])
        await assert.rejects(buildText(program(goesOn)), /:4: Shop asks for Receipt, .*onLateReceipt.*ignoresLate/);
    // This one goes on after its timeout only because an operator skips that.
    const shops = await TestCluster.start(await buildText(program(ask)));
    await shops.submit("shop/1", "Go");
    await shops.runFor(2000);
    await shops.resume("shop/1", { skip: true });
    await shops.runFor(6000);
    assert.match((await shops.whyParked("shop/1")) ?? "", /Receipt came after its ask had ended.*onLateReceipt/);
    await shops.close();
});
