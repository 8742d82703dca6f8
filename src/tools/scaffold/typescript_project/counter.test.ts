import assert from "node:assert/strict";
import { test } from "node:test";
import { TestCluster } from "tandem/testing";
import type { Counter, Growth, Total } from "./counter.js";

test("a counter keeps its total and its timer when its box dies", async () => {
    const cluster = await TestCluster.start("counter.ts", { seed: 7 });
    await cluster.submit("counter/a", "Add", { amount: 5 });
    await cluster.kill(await cluster.primaryOf("counter/a"));

    assert.deepEqual(await cluster.call<Total>("counter/a", "Add", { amount: 2 }), { total: 7 });
    await cluster.skip(2 * 60_000);
    assert.equal((await cluster.state<Counter>("counter/a")).total, 7);
    assert.equal((await cluster.output("counter/a", "Idle")).length, 1);
    await cluster.close();
});

test("a survey goes on waiting when its box dies", async () => {
    const cluster = await TestCluster.start("counter.ts");
    await cluster.submit("survey/day", "Measure", { counter: "counter/a", seconds: 86_400 });
    await cluster.runFor(1000);
    await cluster.kill(await cluster.primaryOf("survey/day"));
    await cluster.submit("counter/a", "Add", { amount: 40 });

    await cluster.skip(86_400_000 + 5000);
    assert.deepEqual(await cluster.output<Growth>("survey/day", "Growth"), [{ number: 1, amount: 40 }]);
    await cluster.close();
});
