import assert from "node:assert/strict";
import { test } from "node:test";
import { buildEdited, buildFile, buildText, read, TestCluster, write, type Edit } from "./support.js";

test("hooks carry a state, its Store and a waiting timer over, and a loss is refused", async () => {
    const cluster = await TestCluster.start(await buildFile("versions.ts"));
    await cluster.submit("meter/1", "Reading", { wattHours: 1500 });
    await cluster.submit("meter/1", "Delay", { wattHours: 250 });

    const renamed = await buildEdited("versions.ts", ["total: Int", "sum: Int"], ["this.total", "this.sum"]);
    await assert.rejects(cluster.deploy(renamed), /total/);
    const narrowed = await buildEdited("versions.ts", ['"new" | "used"', '"new" | "old"'], ['= "used"', '= "old"']);
    await assert.rejects(cluster.deploy(narrowed), /Meter\.status must be "new" or "old", but is "used"/);

    const hooks = `
        interface ReadingV1 { wattHours: Int }
        interface MeterV1 { total: Int; status: string; days: Store<string, Int> }
        upgradeMessage((old: ReadingV1): Reading => ({ kwh: old.wattHours / 1000 }));
        export class Meter {
            upgrade(old: MeterV1) { this.kwh = old.total / 1000; this.days = old.days; }`;
    const hooked = await buildEdited(
        "versions.ts",
        ["interface Reading { wattHours: Int }", "interface Reading { kwh: number }"],
        ["total: Int = 0", "kwh = 0"],
        ["60_000, { wattHours }", "60_000, { kwh: wattHours / 1000 }"],
        ["this.total += reading.wattHours", "this.kwh += reading.kwh"],
        ['"monday"', '"tuesday"'],
        ["export class Meter {", hooks],
    );
    await cluster.deploy(hooked);
    await cluster.skip(70_000);
    assert.deepEqual(await cluster.state("meter/1"), { kwh: 1.75, status: "used", days: { monday: 1, tuesday: 1 } });
    await cluster.close();
});

test("both languages share a module, and a deploy moves a type from C++ to TypeScript", async () => {
    write("feeder.cpp", read("native.cpp").replace(/.*"meter".*/, ""));
    const [before, after] = await Promise.all([
        buildFile("mixed.ts", "--with", "native.cpp"),
        buildText(read("mixed.ts").replace("class Meter", "export class Meter"), "--with", "feeder.cpp"),
    ]);
    const cluster = await TestCluster.start(before);
    assert.deepEqual(await cluster.call("desk/1", "Reading", { watts: 7 }), { watts: 7 });
    await cluster.submit("meter/cancels", "Reading", { watts: 5 });
    await cluster.submit("meter/fires", "Reading", { watts: 5 });
    await cluster.skip(30_000);

    await cluster.deploy(after);
    await cluster.submit("meter/cancels", "Reading", { watts: 6 });
    await cluster.skip(40_000);
    assert.equal((await cluster.state<{ total: number }>("meter/cancels")).total, 11);
    assert.deepEqual(
        [await cluster.output("meter/cancels", "Silence"), await cluster.output("meter/fires", "Silence")],
        [[], [{}]],
    );
    assert.deepEqual(await cluster.call("desk/1", "Reading", { watts: 1 }), { watts: 8 });
    await cluster.close();

    const unlike = buildText(
        read("mixed.ts").replace("Sum { watts: Int }", "Sum { watts: number }"),
        "--with",
        "feeder.cpp",
    );
    await assert.rejects(unlike, /Sum differs between C\+\+ and TypeScript/);
});

test("a deploy moves a type from TypeScript to C++, and drops its waiting handlers only if told to", async () => {
    const waits = "export class Meter { static async onSum(ctx: Flow<Meter>, _: Sum) { await ctx.sleep(20_000); }";
    write("feeder.cpp", read("native.cpp").replace(/.*"meter".*/, ""));
    const alike = read("native.cpp")
        .replace("int32_t total", "int64_t total")
        .replace("tandem::TimerId", "std::optional<tandem::TimerId>")
        .replace("ctx.cancel(watchdog)", "if (watchdog) ctx.cancel(*watchdog)");
    write("alike.cpp", alike);
    const [before, after] = await Promise.all([
        buildText(read("mixed.ts").replace("class Meter {", waits), "--with", "feeder.cpp"),
        buildFile("mixed.ts", "--with", "alike.cpp"),
    ]);
    const cluster = await TestCluster.start(before);
    await cluster.submit("meter/1", "Reading", { watts: 5 });
    await cluster.submit("meter/1", "Sum", { watts: 0 });
    await cluster.runUntilSaved();
    await assert.rejects(cluster.deploy(after, ["Sum", "AwaitEnded"]), /Meter\.flows/);
    await cluster.skip(30_000);

    await cluster.deploy(after, ["Sum", "AwaitEnded", "Meter.flows"]);
    await cluster.skip(40_000);
    assert.equal((await cluster.state<{ total: number }>("meter/1")).total, 5);
    assert.deepEqual(await cluster.output("meter/1", "Silence"), [{}]);
    await cluster.close();
});

const renumberings: [field: string, from: string, to: string, why: RegExp][] = [
    ["", "Day, Night", "Peak, Day, Night", /Meter\.used holds Band\.Day by its number, which was 0 and is now 1/],
    ["", "Day, Night", "Day, Peak", /Meter\.used holds Band\.Night by its number, 1, which is now Band\.Peak/],
    ["alarms = [{ [Alarm.Low]: 0 }];", "Low = 10", "Low = 9", /Meter\.alarms holds Alarm\.Low/],
    ["last: Alarm | -1 = -1;", "Low = 10, High", "High = 10, Low", /Meter\.last holds Alarm\.Low/],
    ["either?: Band | Alarm;", "Low = 10", "Low = 9", /Meter\.either holds Alarm\.Low/],
    ["bits: Bits = Bits.One;", "1 << 0", "1 << 2", /Meter\.bits holds Bits\.One/],
];

for (const [field, from, to, why] of renumberings) {
    test(`a deploy cannot move members that are stored by number: ${field} ${to}`, async () => {
        const build = (...edits: Edit[]): Promise<string> =>
            buildEdited("bands.ts", ["used:", `${field} used:`], ...edits);
        const [first, moved, longer] = await Promise.all([build(), build([from, to]), build(["Night", "Night, Peak"])]);
        const cluster = await TestCluster.start(first);
        await cluster.submit("meter/1", "Use", { band: "Day" });
        await assert.rejects(cluster.deploy(moved), why);
        await cluster.deploy(longer);
        assert.equal((await cluster.state<{ used: number[] }>("meter/1")).used[0], 7);
        await cluster.close();
    });
}

test("a deploy is refused if a Store would become a Map that is too large for the engine", async () => {
    const program = (kind: string): Promise<string> =>
        buildText(`import { Store, type Context, type Int } from "tandem";
            interface Fill { from: Int }
            export class Meter {
                days = new ${kind}<Int, { low: number[] }>();
                onFill(_: Context, { from }: Fill) { for (let day = from; day < from + 20_000; day++) this.days.set(day, { low: [] }); }
            }`);
    const [stored, mapped] = await Promise.all([program("Store"), program("Map")]);
    const cluster = await TestCluster.start(stored, { boxes: 3 });
    await cluster.submit("meter/1", "Fill", { from: 0 });
    await cluster.deploy(mapped);
    await cluster.deploy(stored);
    for (let from = 0; from < 300_000; from += 20_000) await cluster.submit("meter/1", "Fill", { from });
    await cluster.runUntilSaved();
    await assert.rejects(cluster.deploy(mapped), /Keep a large collection in a Store/);
    await cluster.close();
});

test("a deploy cannot move the keys of a record that is emitted, or keys whose members were not described", async () => {
    const program = (members: string, stored: string): Promise<string> =>
        buildText(`import type { Context, Int } from "tandem";
            enum Band { ${members} }
            interface Go {}
            interface Used { bands: Partial<Record<Band, Int>> }
            export class Meter {
                used: Partial<Record<${stored}, Int>> = {};
                onGo(ctx: Context, _: Go) { ctx.emit<Used>({ bands: {} }); }
            }`);
    const [first, emitted, stored, described] = await Promise.all([
        program("Day, Night", "0 | 1"), // As 0.6.0 describes a Record of Band.
        program("Night, Day", "0 | 1"),
        program("Peak, Day, Night", "Band"),
        program("Day, Night", "Band"),
    ]);
    const cluster = await TestCluster.start(first, { boxes: 3 });
    await assert.rejects(cluster.deploy(stored), /the keys of Meter\.used change/);
    await assert.rejects(cluster.deploy(emitted), /Used\.bands holds Band\.Day/);
    await cluster.deploy(described);
    await cluster.close();
});

test("a hook can hand over a Store whose type it has spelled out again", async () => {
    const program = (members: string, cents = "Int"): Promise<string> =>
        buildText(`import { Store, type Context, type Int } from "tandem";
            interface Use {}
            interface Old { days: Store<Int, { cents: Int }> }
            export class History {
                ${members}
                days = new Store<Int, { cents: ${cents} }>();
                onUse(ctx: Context, _: Use) { this.days.set(1, { cents: 5 }); }
            }`);
    const hook = "kwh = 0; upgrade(old: Old) { this.days = old.days; }";
    const [first, same, other] = await Promise.all([program(""), program(hook), program(hook, "number")]);
    const cluster = await TestCluster.start(first, { boxes: 3 });
    await cluster.submit("history/1", "Use");
    await cluster.runUntilSaved();
    await assert.rejects(cluster.deploy(other), /was given another Store/);
    await cluster.deploy(same);
    assert.deepEqual(await cluster.state("history/1"), { kwh: 0, days: { 1: { cents: 5 } } });
    await cluster.close();
});

test("a field that is added within a field takes the value of its initialiser, unless others share its type", async () => {
    const program = (type: string, value: string): Promise<string> =>
        buildText(`import type { Context } from "tandem";
            interface Buy { cents: number; ${type} }
            export class Card {
                limits = { abroad: { daily: 100, ${value} } };
                latest: Buy = { cents: 1, ${value} };
                onBuy(ctx: Context, buy: Buy) { this.latest = buy; }
            }`);
    const [first, second] = await Promise.all([program("", ""), program("monthly: number", "monthly: 3000")]);
    const cluster = await TestCluster.start(first, { boxes: 3 });
    await cluster.submit("card/1", "Buy", { cents: 5 });
    await cluster.runUntilSaved();
    await cluster.deploy(second);
    assert.deepEqual(await cluster.state("card/1"), {
        limits: { abroad: { daily: 100, monthly: 3000 } },
        latest: { cents: 5, monthly: 0 },
    });
    await cluster.close();
});

test("a deploy cannot move the members that name a union's alternatives", async () => {
    const build = (members: string): Promise<string> =>
        buildText(`import type { Context } from "tandem";
            enum Way { ${members} }
            interface Move { step: { way: Way.up; by: number } | { way: Way.down; by: number } }
            export class Lift { onMove(ctx: Context, _: Move) {} }`);
    const lifts = await TestCluster.start(await build("up, down"));
    await assert.rejects(lifts.deploy(await build("down, up")), /Way\.up by its number/);
    await lifts.deploy(await build("up, down, sideways"));
    await lifts.close();
});

test("a union of objects has no default, and keeps the meaning of its tag", async () => {
    const build = (claim: string, tag = "ok"): Promise<string> =>
        buildText(`import type { Context } from "tandem";
            type Review = { kind: "pending" } | { kind: "approved" };
            interface Claim { ${claim} }
            interface Decide { review: Review }
            export class Desk {
                tries: ({ ${tag}: true } | { ${tag}: false })[] = [];
                onClaim(ctx: Context, claim: Claim) { ctx.after<Claim>(1e6, claim); }
                onDecide(ctx: Context, _: Decide) {}
            }`);
    const desks = await TestCluster.start(await build(""));
    assert.match((await desks.whyRefused("desk/1", "Decide")) ?? "", /review.kind .*not given/);
    await assert.rejects(desks.deploy(await build("review: Review")), /review has no default/);
    await assert.rejects(desks.deploy(await build("", "failed")), /loses its tag ok/);
    await desks.close();
});

test("a field that is added within an optional one takes its initialiser's value", async () => {
    const build = (limits: string): Promise<string> =>
        buildText(`import type { Context } from "tandem";
            interface Go {}
            const usual = () => ({ ${limits} });
            export class Card { limits: ReturnType<typeof usual> | null = usual(); onGo(ctx: Context, _: Go) {} }`);
    const cards = await TestCluster.start(await build("daily: 100"));
    await cards.submit("card/1", "Go");
    await cards.runUntilSaved();
    await cards.deploy(await build("daily: 100, monthly: 3000"));
    assert.deepEqual(await cards.state("card/1"), { limits: { daily: 100, monthly: 3000 } });
    await cards.close();
});
