// Generated workflows emit the same in Node and on a simulated cluster, though a cancellation, a death or a deploy may
// follow any of their steps. Each message that is accepted is received once, or else the log tells of it.
// SEEDS=100 tries more.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { seeded } from "../web/seeded.js";
import { generateWorkflows, workflows } from "./generated_workflows.js";
import { buildText, TestCluster } from "./support.js";
import { loadWorkflows, ProcessInNode } from "./waits_in_node.js";

const [processes, steps] = [8, 60];
const firstSeed = Number(process.env.FIRST_SEED ?? 1);
const seeds = Array.from({ length: Number(process.env.SEEDS ?? 3) }, (_, place) => firstSeed + place);

async function play(seed: number): Promise<void> {
    const random = seeded(seed);
    const program = generateWorkflows(random);
    const modules = await Promise.all(
        [program, program.replace("/* field */", "added = 0;")].map((text) => buildText(text)),
    );
    const App = loadWorkflows(program);
    const cluster = await TestCluster.start(modules[0] ?? "", { seed });
    const all = Array.from({ length: processes }, () => new ProcessInNode(App));
    const accepted = all.map((): string[] => []);
    let [id, deploys] = [0, 0];

    const cancel = async (node: ProcessInNode, key: number): Promise<void> => {
        assert.equal(await cluster.cancel(`app/${key}`), node.isWaiting, `whether app/${key} waits`);
        await node.cancel();
    };
    const step = async (node: ProcessInNode, key: number): Promise<void> => {
        const [how, ask] = [random(10), node.asks[random(Math.max(node.asks.length, 1))]];
        if (how === 0) return cancel(node, key);
        if (how < 4 && ask !== undefined) {
            await node.answer(ask);
            return cluster.submit(`gate/${key}`, "Wake", { id: ask });
        }
        if (how < 8 && (node.isWaiting || how === 7)) {
            const type = ["Note", "Vote", "Poll"][random(3)] ?? "";
            const message = { [type.toLowerCase()]: ++id };
            if (await node.send(type, message)) {
                accepted[key]?.push(JSON.stringify(message));
                return cluster.submit(`app/${key}`, type, message);
            }
            assert.match((await cluster.whyRefused(`app/${key}`, type, message)) ?? "", /no handler is|not running/);
            return;
        }
        const message = { which: random(workflows), id: ++id };
        await node.begin(message);
        await cluster.submit(`app/${key}`, "Begin", message);
    };

    for (let left = steps; left > 0; left--) {
        for (const [key, node] of all.entries()) await step(node, key);
        const trouble = random(5);
        if (trouble === 0) {
            const box = await cluster.primaryOf(`app/${random(processes)}`);
            await cluster.runFor(random(20));
            await cluster.kill(box);
            await cluster.restart(box);
            await cluster.runFor(15_000);
        } else if (trouble < 3) {
            await cluster.deploy(modules[++deploys % 2] ?? "", ["App.added"]);
        }
        await cluster.runUntilSaved();
        await cluster.runFor(200);
    }
    for (const [key, node] of all.entries()) {
        while (node.isWaiting) await cancel(node, key);
        assert.equal(await cluster.whyParked(`app/${key}`), null);
        const found = (await cluster.output<{ text: string }>(`app/${key}`, "Seen")).map(({ text }) => text);
        assert.deepEqual(found, node.records);
        const blocks = (word: string): string[] =>
            found.flatMap((text) => (text.includes(word) ? text.replace(word, "") : [])).sort();
        assert.deepEqual(blocks(" leave "), blocks(" enter "), "each finally runs once");
        const received = found.flatMap((text) => /(?:got|plain) (.*)/.exec(text)?.[1] ?? []);
        const leftOver = node.leftOver.map((message) => JSON.stringify(message));
        assert.deepEqual([...received, ...leftOver].sort(), accepted[key]?.sort());
        const refusals = (await cluster.logs(`app/${key}`)).filter((line) => line.includes("refused after all"));
        const told = refusals.reduce((sum, line) => sum + Number(/(\d+) of them/.exec(line)?.[1] ?? 1), 0);
        assert.equal(told, leftOver.length);
        assert.equal(await cluster.cancel(`app/${key}`), false);
    }
    await cluster.close();
}

await describe("a generated workflow", { concurrency: 3 }, () => {
    for (const seed of seeds) test(`gives Node's answers, with the seed ${seed}`, () => play(seed));
});
