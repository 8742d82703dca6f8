// The same JavaScript gives the same in Node and in the engine. SEEDS=100 tries more.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Context } from "tandem";
import { seeded } from "../web/seeded.js";
import { fill, pureTemplates, stateTemplates } from "./expressions.js";
import { Evaluator, type Ran } from "./modules/evaluator.js";
import { buildFile, TestCluster } from "./support.js";

process.env.TZ = "UTC";
const seeds = Array.from({ length: Number(process.env.SEEDS ?? 2) }, (_, seed) => seed + 1);
const cluster = await TestCluster.start(await buildFile("evaluator.ts"));

/** A line for each source that gives something else in the process. */
async function differences(name: string, inNode: Evaluator, sources: string[]): Promise<string[]> {
    const { results } = await cluster.call<Ran>(`evaluator/${name}`, "Run", { sources });
    return inNode.onRun({} as Context, { sources }).results.flatMap((expected, place) => {
        const found = results[place] ?? "";
        return found === expected ? [] : `${sources[place] ?? ""} is ${expected} in Node, and ${found} in the engine`;
    });
}

test("bigints are compared with doubles, and cut to their low bits, as in Node", async () => {
    const sources = ["-1n < -750", "-100000n < -750", "BigInt.asUintN(32, 3000000000n)", "BigInt.asUintN(64, -1n)"];
    assert.deepEqual(await differences("bigints", new Evaluator(), sources), []);
});

test("seeded expressions have the values that they have in Node", async () => {
    const found: string[] = [];
    for (const template of pureTemplates) {
        const its: string[] = [];
        for (const random of seeds.map(seeded)) {
            const sources = Array.from({ length: 100 }, () => fill(template, random));
            its.push(...(await differences("pure", new Evaluator(), sources)));
        }
        found.push(...[...new Set(its)].slice(0, 10));
    }
    assert.deepEqual(found, []);
});

test("a process goes through seeded changes as an object does in Node", async () => {
    for (const seed of seeds) {
        const [random, inNode] = [seeded(seed), new Evaluator()];
        const change = (): string => fill(stateTemplates[random(stateTemplates.length)] ?? "", random);
        for (let event = 0; event < 100; event++) {
            const sources = ["({ ...this, note: 0 })", change(), change(), change()];
            assert.deepEqual(await differences(String(seed), inNode, sources), [], `seed ${seed}`);
        }
    }
});
