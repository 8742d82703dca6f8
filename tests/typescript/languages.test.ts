import assert from "node:assert/strict";
import { test } from "node:test";
import { buildText, read, TestCluster } from "./support.js";

test("the test cluster refuses what a gateway would, such as a new union in a timer", async () => {
    const source = read("mixed.ts").replace(/class Desk.*class Meter/s, "class Meter");
    const graded = source.replace("Silence {}", 'Silence { grade: "a" | "b" }').replace("0, {}", '0, { grade: "a" }');
    const [before, after] = await Promise.all([buildText(source), buildText(graded)]);
    const cluster = await TestCluster.start(before);
    await assert.rejects(cluster.deploy(after), /Silence.grade has no default/);
    const numbered = await buildText(graded.replace('"a" | "b"', "1 | 2").replace('"a"', "1"));
    await assert.rejects(cluster.deploy(numbered), /Silence.grade has no default/);
    await cluster.deploy(await buildText(graded.replace('"a" | "b"', "1 | 2 | 3").replace('"a"', "3")), ["Silence"]);
    await assert.rejects(cluster.deploy(numbered), /Silence.grade can no longer be "3"/);
    await cluster.close();
});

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
