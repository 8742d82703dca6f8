import assert from "node:assert/strict";
import { test } from "node:test";
import { buildFile, killPrimaryOf, TestCluster } from "./support.js";

const module = await buildFile("values.ts");

const number = (value: number): object => ({ number: { op: "number", value } });
const all = {
    ...{
        flag: true,
        whole: -(2 ** 53 - 1),
        byte: 255,
        ratio: 0.1,
        single: 0.5,
        big: -(2n ** 63n),
        huge: 2n ** 64n - 1n,
    },
    ...{ text: "é\0😀", status: "in progress", mode: 5, colour: "green", at: 86_400_001, maybe: 0, nullable: null },
    ...{
        list: [1, -2],
        samples: [-32768, 7],
        set: ["b", "a"],
        map: { 3: { name: "c" } },
        record: { x: true, ["__proto__"]: false },
    },
    tariff: { Tiered: { kind: "tiered", steps: [[10, 1.5]] } },
    either: { list: ["a"] },
    sum: { add: { op: "add", left: number(1), right: number(2) } },
    tree: { children: [{ children: [] }] },
};
const seen = { text: "1970-01-02T00:00:00.001Z -9223372036854775807 Int16Array true 3 true true 4" };

test("every kind of value comes back as it went, also after a failover", async () => {
    const cluster = await TestCluster.start(module);
    assert.deepEqual(await cluster.call("keeper/a", "All", all), all);
    await killPrimaryOf(cluster, "keeper/a");
    assert.deepEqual(await cluster.state("keeper/a"), { kept: all, greeting: "hello world" });
    assert.deepEqual(await cluster.call("keeper/a", "Look"), seen);
    await cluster.close();
});

test("every kind of value outlasts an await", async () => {
    const cluster = await TestCluster.start(module);
    assert.deepEqual(await cluster.call("waiter/a", "All", all), all);
    assert.deepEqual(await cluster.output("waiter/a", "Seen"), [seen]);
    await cluster.close();
});

test("an input that JavaScript would change, or that its type does not allow, is refused and parks nothing", async () => {
    const cluster = await TestCluster.start(module);
    const cases: [object, RegExp][] = [
        [{ whole: 2n ** 53n + 1n }, /All\.whole must be a whole number from .* but is 9007199254740993/],
        [{ status: "shut" }, /All\.status must be "in progress" or "open", but is "shut"/],
        [{ set: ["a", "a"] }, /All\.set\[1\]: this repeats/],
        [{ at: 9e15 }, /All\.at must be a valid Date/],
    ];
    for (const [change, why] of cases)
        assert.match((await cluster.whyRefused("keeper/a", "All", { ...all, ...change })) ?? "", why);
    assert.equal(await cluster.whyRefused("keeper/a", "All", { ...all, tariff: { Flat: { cents: 3 } } }), null);
    await cluster.close();
});

test("a large Store saves changes in place, and iterates in order", async () => {
    const cluster = await TestCluster.start(module);
    for (let from = 0; from < 60_000; from += 10_000) await cluster.submit("ledger/a", "Fill", { from, count: 10_000 });
    await cluster.submit("ledger/a", "Spend", { account: 10, cents: 4 });
    await cluster.submit("ledger/a", "Spend", { account: 11, cents: 11 });
    await killPrimaryOf(cluster, "ledger/a");
    const list = async (range: object): Promise<unknown> => cluster.call("ledger/a", "List", { limit: 3, ...range });
    assert.deepEqual(await list({ from: 9 }), { size: 59_999, entries: ["9=9", "10=6", "12=12"] });
    assert.deepEqual(await list({ from: 11, reverse: true }), { size: 59_999, entries: ["10=6", "9=9", "8=8"] });
    assert.deepEqual(await list({ reverse: true, limit: 1 }), { size: 59_999, entries: ["59999=59999"] });
    assert.deepEqual(await list({ from: 60_000 }), { size: 59_999, entries: [] });
    await cluster.close();
});

test("a table is empty until it is set, and cannot be written", async () => {
    const cluster = await TestCluster.start(module);
    assert.deepEqual(await cluster.call("ledger/a", "Rate", { name: "night" }), { cents: 0 });
    await cluster.setTable("rates", { base: 100, byName: { night: { cents: 7 } } });
    assert.deepEqual(await cluster.call("ledger/a", "Rate", { name: "night" }), { cents: 107 });
    await assert.rejects(cluster.setTable("rates", { base: 2n ** 60n }), /Rates\.base must be a whole number/);
    await assert.rejects(cluster.call("ledger/a", "Rate", { name: "write" }), /'cents' is read-only, at values\.ts/);
    await cluster.close();
});
