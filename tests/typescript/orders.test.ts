// A stored object's keys come in the order in which they were added, as in Node.
import assert from "node:assert/strict";
import { test } from "node:test";
import { buildEdited, buildFile, killPrimaryOf, TestCluster } from "./support.js";

const cluster = await TestCluster.start(await buildFile("orders.ts"));
const owed = '[{"fees":1,"principal":2},{"principal":3,"fees":4},{"fees":5,"principal":6}]';
const all = `${owed} power,gas,water power,gas water,gas`;

async function ask(message: string, process = "ledger/1"): Promise<string> {
    return (await cluster.call<{ text: string }>(process, message)).text;
}

test("in fields, arrays, Stores and results of ctx.state, and after a failover", async () => {
    for (const [site, kind] of ["a power", "a gas", "b water", "b gas"].map((count) => count.split(" ")))
        await cluster.submit("ledger/1", "Count", { site, kind });
    assert.equal(await ask("List"), all);
    await killPrimaryOf(cluster, "ledger/1");
    assert.deepEqual([await ask("List"), await ask("Peek")], [all, "power,gas,water"]);
});

test("through a deploy that adds a key, and one whose hook hands a Store over", async () => {
    const added: [string, string] = ['"gas" |', '"heat" | "gas" |'];
    await cluster.deploy(await buildEdited("orders.ts", added));
    assert.equal(await ask("List"), all);
    const hooked = `interface Earlier { owed: Debt[]; total: Counts; sites: Store<string, { counts: Counts }> }
        export class Ledger { age = 0; upgrade(old: Earlier) { Object.assign(this, old); this.age = 1; }`;
    await cluster.deploy(await buildEdited("orders.ts", added, ["export class Ledger {", hooked]));
    assert.deepEqual([await ask("List"), (await cluster.state<{ age: number }>("ledger/1")).age], [all, 1]);
});

test("clients do not see the notes", async () => {
    assert.equal(await ask("List", "plain/1"), "low,high");
    assert.deepEqual(Object.keys(await cluster.state("plain/1")), ["range", "unseen"]);
});
