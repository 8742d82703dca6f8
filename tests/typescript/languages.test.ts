import assert from "node:assert/strict";
import { test } from "node:test";
import { buildText, read, TestCluster } from "./support.js";

test("a message that both languages take is vetted by its receiver's type", async () => {
    const source = read("mixed.ts")
        .replace("meter: string", 'meter: "east" | "west"')
        .replace("ctx.self()", '"east"')
        .replace("export class Desk {", "export class Desk { onUsage(ctx: Context, usage: Usage) { ctx.emit(usage); }");
    const cluster = await TestCluster.start(await buildText(source, "--with", "native.cpp"));
    const usage = { meter: "north", watts: 1, phase: "one", samples: [] };
    assert.deepEqual(await cluster.call("feeder/1", "Usage", usage), { watts: 1 });
    await cluster.submit("desk/1", "Usage", usage);
    const refusal = /an input was refused.*"north"/;
    await assert.rejects(cluster.runUntilSaved(), refusal);
    await cluster.close();
});
