// A waiting handler keeps its past: a deploy that would change what it has done, or read, is refused.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { buildEdited, buildFile, buildText, TestCluster, type Cluster, type Edit } from "./support.js";

const module = await buildFile("pasts.ts");
const notes = ["7", "2031-04-0017, second reminder", "a".repeat(300)];

/** Three handlers of one process then sleep, with messages of different lengths. */
async function startWaiting(): Promise<Cluster> {
    const cluster = await TestCluster.start(module);
    await cluster.serve("bank", () => ({ id: "1" }));
    await cluster.submit("account/1", "Reading", { wattHours: 5000 });
    for (const note of notes) await cluster.submit("account/1", "TopUp", { cents: 100, note });
    await cluster.runFor(5000);
    return cluster;
}

async function expectInvoices(cluster: Cluster, cents: number): Promise<void> {
    await cluster.skip(3_600_000);
    assert.deepEqual(await cluster.output("account/1", "Invoice"), [{ cents }, { cents }, { cents }]);
    const { balance, tries } = await cluster.state<{ balance: number; tries: number }>("account/1");
    assert.deepEqual([balance, tries], [785, 3]);
    await cluster.close();
}

function withHook(body: string): Edit {
    const earlier = "interface Earlier { balance: Int; tries: Int; total: Int; tariff: { name: string } }";
    return ["export class Account {", `${earlier} $& isNew = true; upgrade(old: Earlier) { ${body} }`];
}

const [tariff, kwh] = [
    "const tariff = ctx.state((account) => account.tariff);",
    "const kwh = ctx.state((account) => account.total) / 1000;",
];
const otherCode = /a ctx\.state that it has passed now runs other code, at text\d+\.ts:\d+/;
const otherValue = /a ctx\.state that it has passed now uses a variable with another value/;

const refused: Record<string, [RegExp, ...Edit[]]> = {
    "swaps two reads": [otherCode, [tariff, ""], [kwh, kwh + tariff]],
    "reads another field": [otherCode, ["account.total)", "account.tries)"]],
    "changes a method": [otherCode, ["balance -= round", "balance += round"]],
    "changes what implements a method": [otherCode, ["Math.floor", "Math.ceil"]],
    "changes a helper": [otherCode, ["Math.min", "Math.max"]],
    "changes a constant": [otherCode, ["fee: 5", "fee: 6"]],
    "changes a variable": [otherValue, ["held = { cents }", "held = { cents: 1 }"]],
    "changes a callback": [otherValue, ["account.tries++", "account.balance++"]],
    "changes a body": [
        /"ask bank\/pay .*" with another value of the message\.cents/,
        ["{ cents, way", "{ cents: 1000, way"],
    ],
    "changes an item": [/message\.lines\[\]\.text/, ['"top-up"', '"refund"']],
    "changes an enumerator": [/message\.way/, ["Way.card", "Way.cash"]],
    "changes a sleep": [/"sleep" with another value/, ["3_600_000", "7_200_000"]],
    "converts what was read": [
        /the hook may change what total means/,
        withHook("Object.assign(this, old); this.total /= 1000;"),
        ["total) / 1000", "total)"],
    ],
    "converts what was read, and then hands it over": [
        /what total means/,
        withHook("old.total /= 1000; Object.assign(this, old);"),
    ],
    "changes in place what was read": [
        /what tariff means/,
        withHook("Object.assign(this, old); old.tariff.name = '';"),
    ],
    "converts the message": [
        /it holds a TopUp, which would miss its hook/,
        ["import {", "import { upgradeMessage,"],
        [
            "interface TopUp { cents: Int; note?: string }",
            `interface TopUp { cents: Int; note?: string; by?: string }
            interface TopUpV1 { cents: Int; note?: string }
            upgradeMessage((old: TopUpV1): TopUp => ({ ...old, by: "nobody" }));`,
        ],
    ],
};

const accepted: Record<string, Edit[]> = {
    "adds a field to the process": [["tries: Int = 0;", "$& remark = '';"]],
    "renames, retypes and lays out": [
        [
            "(account) => account.charge(feeOf(held.cents))",
            "(it: Account) =>\n// The fee.\nit.charge(fee((kept as Invoice).cents))",
        ],
        ["const held", "const kept"],
        [
            "function feeOf(cents: Int): Int { return Math.min(cents,",
            "function fee(most: number) { return Math.min(most,",
        ],
        ["(account) => account.tries++", "(it) => it.tries++"],
    ],
    "adds fields to what was given": [
        ["way: Way;", "$& currency: string;"],
        ["{ cents, way", "{ currency: 'EUR', cents, way"],
        ["held = { cents }", "held = { more: 1, cents }"],
        ["{ card, cash }", "{ cheque, card, cash }"],
    ],
    "converts only what was not read": [
        withHook(
            "this.total = old.total; this.tariff = old.tariff; this.tries = old.tries; this.balance = old.balance + old.total * 0;",
        ),
    ],
};

await describe("a deploy", { concurrency: 4 }, () => {
    for (const [what, [why, ...edits]] of Object.entries(refused)) {
        test(`is refused if it ${what}`, async () => {
            const [cluster, next] = await Promise.all([startWaiting(), buildEdited("pasts.ts", ...edits)]);
            await assert.rejects(cluster.deploy(next), why);
            await expectInvoices(cluster, 153);
        });
    }
    for (const [what, edits] of Object.entries(accepted)) {
        test(`passes if it ${what}`, async () => {
            const [cluster, next] = await Promise.all([
                startWaiting(),
                buildEdited("pasts.ts", ["perKwh: 30", "perKwh: 40"], ...edits),
            ]);
            await cluster.deploy(next);
            await expectInvoices(cluster, 203);
        });
    }
});

test("a deploy is refused if it changes how a constant that was used is computed", async () => {
    const program = (terms: string, fee = 1): Promise<string> =>
        buildText(`import type { Flow } from "tandem";
            interface Hold {}
            const termsOf = (euros: number) => ({ deposit: euros * 100 });
            const terms = ${terms};
            const plans = [{ fee: ${fee} }];
            export class Account {
                balance = 1000;
                static async onHold(ctx: Flow<Account>, _: Hold): Promise<void> {
                    const plan = plans[0];
                    ctx.state((account) => { account.balance -= terms.deposit + plan!.fee; });
                    await ctx.sleep(3_600_000);
                }
            }`);
    const cluster = await TestCluster.start(await program("termsOf(1)"));
    await cluster.submit("account/1", "Hold");
    await cluster.runUntilSaved();
    await assert.rejects(cluster.deploy(await program("termsOf(9)")), otherCode);
    await assert.rejects(cluster.deploy(await program("termsOf(1)", 2)), otherCode);
    await cluster.close();
});

test("a deploy is refused if a hook converts what a handler has caught, or has held through an earlier deploy", async () => {
    const program = (declarations: string, members = "debt: Int = 150;"): Promise<string> =>
        buildText(`import { upgradeMessage, type Flow, type Int } from "tandem";
            ${declarations}
            export class Account {
                ${members}
                static async onBill(ctx: Flow<Account>, _: Bill): Promise<void> {
                    try { ctx.state((account) => { throw account.debt; }); } catch { await ctx.sleep(3_600_000); }
                }
            }`);
    const wider = "interface Bill { energy: Int; note?: string }";
    const [first, second, ofMessage, ofState] = await Promise.all([
        program("interface Bill { energy: Int }"),
        program(wider),
        program(
            `${wider.replace("Bill", "Old")} ${wider.replace("Int", "number")} upgradeMessage((old: Old): Bill => old);`,
        ),
        program(
            `${wider} interface Old { debt: Int }`,
            "debt = 1.5; upgrade(old: Old) { this.debt = old.debt / 100; }",
        ),
    ]);
    const cluster = await TestCluster.start(first);
    await cluster.submit("account/1", "Bill", { energy: 5000 });
    await cluster.runUntilSaved();
    await cluster.deploy(second);
    await assert.rejects(cluster.deploy(ofMessage), /it holds a Bill, which would miss its hook/);
    await assert.rejects(cluster.deploy(ofState), /the hook may change what debt means/);
    await cluster.close();
});

test("a handler may store one list after each step, and leave a later order in its place", async () => {
    const cluster = await TestCluster.start(
        await buildText(`import type { Flow } from "tandem";
            interface Buy { id: number }
            interface Collect {}
            interface Order { id: number; isPaid: boolean }
            export class Shop {
                latest?: Order;
                all: Order[] = [];
                static async onBuy(ctx: Flow<Shop>, { id }: Buy): Promise<void> {
                    const order: Order = { id, isPaid: false };
                    ctx.state((shop) => { shop.latest = order; });
                    await ctx.sleep(1000 * id);
                    order.isPaid = true;
                    ctx.state((shop) => { if (shop.latest?.id === id) shop.latest = order; });
                }
                static async onCollect(ctx: Flow<Shop>, _: Collect): Promise<void> {
                    const all: Order[] = [];
                    for (let id = 0; id < 100; id++) {
                        for (let count = 0; count < 30; count++) all.push({ id, isPaid: true });
                        ctx.state((shop) => { shop.all = all; });
                        await ctx.sleep(1);
                    }
                }
            }`),
    );
    for (const id of [1, 2]) await cluster.submit("shop/1", "Buy", { id });
    await cluster.submit("shop/2", "Collect");
    await cluster.runFor(10_000);
    assert.deepEqual(await cluster.state("shop/1"), { latest: { id: 2, isPaid: true }, all: [], flows: {} });
    assert.equal((await cluster.state<{ all: unknown[] }>("shop/2")).all.length, 3000);
    await cluster.close();
});

test("a narrowed result can be stored as its type, and a deploy may come to use all of it", async () => {
    const program = (ending: string): Promise<string> =>
        buildText(`import type { Context, Flow } from "tandem";
            interface Copy {}
            interface Fill {}
            interface Peek {}
            interface Head { id: string }
            export class Shop {
                order = { id: "a", lines: [] as Head[] };
                heads: Head[] = [];
                onFill(ctx: Context, _: Fill) { for (let n = 0; n < 20_000; n++) this.order.lines.push({ id: "" }); }
                static async onCopy(ctx: Flow<Shop>, _: Copy): Promise<void> {
                    const head = ctx.state((shop): Head => shop.order);
                    await ctx.sleep(1);
                    ctx.state((shop) => { shop.heads = [head, { ...head, id: "b" }]; });
                }
                static async onPeek(ctx: Flow<Shop>, _: Peek): Promise<void> {
                    const head = ctx.state((shop): Head => shop.order);
                    await ctx.sleep(3_600_000);
                    ${ending};
                }
            }`);
    const cluster = await TestCluster.start(await program("ctx.log(head.id)"));
    await cluster.submit("shop/1", "Copy");
    for (const message of ["Fill", "Peek"]) await cluster.submit("shop/2", message);
    await cluster.runFor(5000);
    assert.deepEqual((await cluster.state<{ heads: unknown }>("shop/1")).heads, [{ id: "a" }, { id: "b" }]);
    await cluster.deploy(await program("ctx.log(Object.keys({ ...head }).join())"));
    await cluster.skip(3_600_000);
    assert.deepEqual(await cluster.logs("shop/2"), ["id,lines"]);
    await cluster.close();
});

test("a result need not fit the type that was inferred for it, which a deploy must then keep", async () => {
    const program = (more: string): Promise<string> =>
        buildText(`import type { Flow, Int } from "tandem";
            interface Find {}
            export class Shop {
                orders: Record<string, { cents: Int }> = {};
                usual = { cents: 3 as Int, ${more} };
                static async onFind(ctx: Flow<Shop>, _: Find): Promise<void> {
                    const order = ctx.state((shop) => shop.orders.none);
                    const gross = ctx.state((shop) => { const price = { ...shop.usual }; price.cents *= 1.5; return price; });
                    await ctx.sleep(3_600_000);
                    ctx.log(order, gross);
                }
            }`);
    const [first, same, wider] = await Promise.all([program(""), program("/* The same. */"), program("tax: 1")]);
    const cluster = await TestCluster.start(first);
    await cluster.submit("shop/1", "Find");
    await cluster.runUntilSaved();
    await assert.rejects(cluster.deploy(wider), /that type has changed/);
    await cluster.deploy(same);
    await cluster.skip(3_700_000);
    assert.deepEqual(await cluster.logs("shop/1"), ['undefined {"cents":4.5}']);
    await cluster.close();
});

test("a journal has the hashes that earlier releases gave it, or no rebuild could be deployed over them", async () => {
    const cluster = await startWaiting();
    const { flows } = await cluster.state<{ flows: Record<string, { journal: string }> }>("account/1");
    const { calls, forms } = JSON.parse(Object.values(flows)[0]?.journal ?? "") as {
        calls: { given: unknown[] }[];
        forms: string[];
    };
    assert.deepEqual(
        [...calls.map(({ given }) => given[1]), ...forms].join(" "),
        "DpbUsP 3aSx2T w3omt2nrbZkimtkT8i _WV9G2tP7SGk t1-C7gFJ2a5gmtkT8i10f-BGt1-C7gCsgD9StBKUpT BDEU23 TopUp vOx_VX Receipt --N7Zm",
    );
    await cluster.close();
});
