// What passes between an async handler and its process is as in JavaScript, or else it is an error.
import assert from "node:assert/strict";
import { test } from "node:test";
import { buildEdited, buildFile, TestCluster } from "./support.js";

const module = await buildFile("exact.ts");
const cluster = await TestCluster.start(module);

async function attempt(what: string): Promise<string> {
    return (await cluster.call<{ text: string }>(`shop/${what}`, "Try", { what })).text;
}

for (const what of [
    "stored again",
    "stored again after waits",
    "changed in both, a wait apart",
    "added to both lists, of which one has grown",
    "counted in both, of which one was ahead",
    "stored again, and then changed in the process",
    "many items stored again",
    "stored in bulk",
    "changed in both",
    "taken out first",
    "stored as a copy",
    "made to hold itself",
    "exited",
])
    test(`a handler may change its object: ${what}`, async () => assert.equal(await attempt(what), "sent"));

test("a result keeps the fields that its type lacks, also through a deploy", async () => {
    await cluster.submit("shop/wider", "Try", { what: "wider" });
    await cluster.runUntilSaved();
    await cluster.deploy(await buildFile("exact.ts"));
    await cluster.skip(3_700_000);
    const { settings } = await cluster.state<{ settings: object }>("shop/wider");
    assert.deepEqual(settings, { floor: -5, onLifeSupport: true, contacts: [{ name: "a", phone: "1" }] });
});

test("an error's stack that a waiting handler has used does not stop a deploy that moves its lines", async () => {
    await cluster.submit("shop/stack", "Try", { what: "stack" });
    await cluster.runUntilSaved();
    await cluster.deploy(await buildEdited("exact.ts", ["const rules", "export const added = [1];\n$&"]));
});

test("a result that TypeScript takes for undefined, and a date that is invalid, outlast a wait", async () => {
    assert.equal(await attempt("inferred"), "7,NaN");
});

test("a field that a table lacks is absent", async () => {
    await cluster.setTable("rules", { fee: 20 });
    assert.equal(await attempt("table"), '{"floor":0,"fee":20}');
});

test("a handler catches what ctx.state throws, and each replay catches the like", async () => {
    assert.equal(await attempt("caught"), "true,RangeError: 5 too little,5,10,TypeError: why,7,2");
});

test("a client is told at once that a handler has ended without a reply", async () => {
    const began = await cluster.now();
    await assert.rejects(cluster.call("clerk/quiet", "Settings", { floor: 0 }));
    assert.ok((await cluster.now()) - began < 5000);
});

test("a refusal stands though its handler returns a reply", async () => {
    assert.match((await cluster.whyRefused("clerk/strict", "Order")) ?? "", /not today/);
});

test("a refusal that was cut inside a character parks nobody", async () => {
    await cluster.submit("clerk/1", "Try", { what: `a${"ż".repeat(5000)}` });
    await cluster.runFor(3000);
    assert.match((await cluster.state<{ told: string }>("clerk/1")).told, /^aż{2000,}\uFFFD?$/);
});

test("a service that has succeeded has not refused, even if its answer does not fit", async () => {
    await cluster.serve("bank", () => ({ tries: 2n ** 60n }));
    assert.equal(await attempt("misfit"), "unexpected");
});

test("a rejection that nothing has handled is an error when its handler exits", () =>
    assert.rejects(attempt("exit"), /nobody sees me/));
