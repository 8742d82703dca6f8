import assert from "node:assert/strict";
import { test } from "node:test";
import { buildFile, killPrimaryOf, TestCluster } from "./support.js";

const module = await buildFile("context.ts");

test("timers fire as they were set, also after a failover", async () => {
    const cluster = await TestCluster.start(module);
    await cluster.submit("desk/a", "Start");
    await cluster.runFor(2500);
    await killPrimaryOf(cluster, "desk/a");
    await cluster.runFor(5000);
    const { ticks } = await cluster.state<{ ticks: string[] }>("desk/a");
    assert.deepEqual(ticks.slice(0, 3), ["after", "at", "every"]);
    assert.deepEqual(ticks.slice(3).sort(), ["delivered", "every", "every"]);
    await cluster.close();
});

test("a type's options and its handlers turn inputs down", async () => {
    const cluster = await TestCluster.start(module);
    assert.notEqual(await cluster.whyRefused("meter/1", "Note", { text: "early" }), null);
    assert.equal(await cluster.whyRefused("meter/1", "Install"), null);
    assert.match((await cluster.whyRefused("meter/1", "Retire")) ?? "", /Retire is internal/);
    assert.match((await cluster.whyRefused("desk/1", "Undelivered")) ?? "", /Undelivered is internal/);
    assert.equal(await cluster.whyRefused("meter/1", "Note"), "say something");
    assert.deepEqual(await cluster.logs("meter/1"), ['installed 1 {"big":"1","set":[2]}']);
    await cluster.close();
});

test("processes broadcast, watch and hear of what was not delivered", async () => {
    const cluster = await TestCluster.start(module);
    await cluster.whyRefused("meter/1", "Install");
    await cluster.submit("desk/a", "Note", { text: "hello" });
    await cluster.runFor(1000);
    assert.deepEqual(await cluster.output("meter/1", "Note"), [{ text: "meter/1 heard hello from desk/a" }]);
    await cluster.submit("desk/a", "Stop");
    await cluster.runFor(1000);
    assert.equal(await cluster.isRunning("meter/1"), false);
    const notes = await cluster.output("desk/a", "Note");
    assert.deepEqual(notes, [{ text: "meter/absent is absent" }, { text: "meter/1 has exited" }]);
    await cluster.close();
});

test("a later event replies, and knows the time zones", async () => {
    const cluster = await TestCluster.start(module);
    assert.deepEqual(await cluster.call("desk/a", "Later"), { text: "2027-07-01T10:00:00.000Z 7200000" });
    await cluster.close();
});

test("after an await, a handler still knows who sent its message", async () => {
    const cluster = await TestCluster.start(module);
    assert.deepEqual(await cluster.call("echo/a", "Later"), { text: "echo/a,a,, echo/a,a,," });
    await cluster.close();
});
