// The same JavaScript gives the same in Node and in the engine. SEEDS=100 tries more.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Context } from "tandem";
import { seeded } from "../web/seeded.js";
import { fill, pureTemplates, stateTemplates } from "./expressions.js";
import { Evaluator, type Ran } from "./modules/evaluator.js";
import { buildFile, buildText, TestCluster } from "./support.js";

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

test("JSON is indented by the start of a long joined string", async () => {
    const sources = ['JSON.stringify([1], null, "-".repeat(9000) + "=".repeat(9000))'];
    assert.deepEqual(await differences("indents", new Evaluator(), sources), []);
});

test("a date's text means what it does in Node, or is no date", async () => {
    const days = ["2027-01-14", "2027/01/14", "1/14/2027", "14 Jan 2027", "14-Jan-2027", "Thu, January 14, 2027"];
    const times = ["23:15", "08:15:07", "23:15:07.123456", "11:15 PM", "12:15:07 am"];
    const zones = ["", "Z", "-05:00", "-0530", "-05", "+01:00", "+0100", " -05:00", " GMT-0500", " UTC", " EST"];
    const texts = days.flatMap((day) => times.flatMap((time) => zones.map((zone) => `${day} ${time}${zone}`)));
    const sources = texts.map((text) => `Date.parse("${text}")`);
    const found = await differences("dates", new Evaluator(), sources);
    assert.deepEqual(
        found.filter((line) => !line.includes("NaN in Node")),
        [],
    );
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

test("a Record's keys, a class's name and a default of 0 are as in Node", async () => {
    const program = `import type { Context, Flow, Int } from "tandem";
        export type Role = "principal" | "deputy" | "c" | "z";
        const letters = ["a", "b", "c"] as const;
        class Declined extends Error { static make() { return new Declined(); } }
        class Replay extends Error {} // The runtime has one too.
        interface Go { counts: Record<"x" | "y" | "z", Int> }
        interface Limits { low: Int; high: Int }
        export const labels = { high: "High", low: "Low" }, shown = { z: "", y: "", x: "" };
        interface Ran { results: string[] }
        export class Loan {
            owed: Record<"interest" | "fees" | "principal", Int> = { fees: 1, interest: 2, principal: 3 };
            marks = Object.fromEntries(letters.map((key) => [key, 0])) as Record<(typeof letters)[number], Int>;
            limits: Readonly<Limits> = { low: 1, high: 2 };
            stock = new Map<string, Int>();
            static async onGo(ctx: Flow<Loan>, go: Go): Promise<Ran> {
                const keys = ctx.state((loan) => [loan.owed, loan.marks, go.counts, loan.limits].map((it) => Object.entries(it).join(" ")));
                const left = ctx.state((loan) => loan.stock.get("a") ?? 0);
                return { results: [...keys, Declined.make().constructor.name, Replay.name, String(left)] };
            }
        }`;
    const loans = await TestCluster.start(await buildText(program));
    const expected = [
        "fees,1 interest,2 principal,3",
        "a,0 b,0 c,0",
        "x,1 y,2 z,3",
        "low,1 high,2",
        "Declined",
        "Replay",
        "0",
    ];
    for (let event = 0; event < 2; event++)
        assert.deepEqual((await loans.call<Ran>("loan/1", "Go", { counts: { x: 1, y: 2, z: 3 } })).results, expected);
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
