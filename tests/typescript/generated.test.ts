// Generated programs emit the same in Node and on a simulated cluster, through deploys and deaths. SEEDS=100 tries more.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { seeded } from "../web/seeded.js";
import { deploys, generateProgram, plainHandlers, waitingHandlers } from "./generated_programs.js";
import { loadInNode, type Handlers, type ProcessClass } from "./in_node.js";
import { buildText, TestCluster, type Cluster } from "./support.js";

const [processes, stepsBetweenDeploys, mostWaiting] = [8, 20, 4];
const firstSeed = Number(process.env.FIRST_SEED ?? 1);
const seeds = Array.from({ length: Number(process.env.SEEDS ?? 3) }, (_, place) => firstSeed + place);

/** One process, in Node and on the cluster. */
class Twins {
    readonly waiting = new Map<number, () => void>();
    readonly #app: Handlers;
    readonly #expected: string[] = [];
    readonly #context = {
        key: () => this.key,
        emit: ({ text }: { text: string }) => this.#expected.push(text),
        state: (use: (app: object) => unknown) => use(this.#app),
        ask: (_: string, { id }: { id: number }) => new Promise<void>((resolve) => this.waiting.set(id, resolve)),
    };

    constructor(
        private readonly App: ProcessClass,
        private readonly cluster: Cluster,
        private readonly key: string,
    ) {
        this.#app = new App();
    }

    async send(type: string, message: object = {}): Promise<void> {
        (type === "Begin" ? this.App : this.#app)[`on${type}`]?.(this.#context, message);
        await this.cluster.submit(`app/${this.key}`, type, message);
    }

    async wake(id: number): Promise<void> {
        this.waiting.get(id)?.();
        this.waiting.delete(id);
        await setImmediate();
        await this.cluster.submit(`gate/${this.key}`, "Wake", { id });
    }

    async expectSameRecords(): Promise<void> {
        assert.equal(await this.cluster.whyParked(`app/${this.key}`), null);
        const found = await this.cluster.output<{ text: string }>(`app/${this.key}`, "Seen");
        this.#expected.forEach((text, place) => assert.equal(found[place]?.text, text, `${this.key}: record ${place}`));
        assert.equal(found.length, this.#expected.length);
    }
}

async function play(seed: number): Promise<void> {
    const random = seeded(seed);
    let program = generateProgram(random);
    const [App, cluster] = [loadInNode(program, "App"), await TestCluster.start(await buildText(program), { seed })];
    const all = Array.from({ length: processes }, (_, key) => new Twins(App, cluster, String(key)));
    let id = 0;
    const step = (twins: Twins): Promise<void> => {
        const [how, waiting] = [random(10), [...twins.waiting.keys()]];
        if (how < 3) return twins.send("Run", { which: random(plainHandlers), id: ++id });
        if (how === 3) return twins.send("Look");
        if (waiting.length > 0 && (how > 5 || waiting.length === mostWaiting))
            return twins.wake(waiting[random(waiting.length)] ?? 0);
        return twins.send("Begin", { which: random(waitingHandlers), id: ++id });
    };
    for (const edits of [...deploys, undefined]) {
        for (let left = stepsBetweenDeploys; left > 0; left--) {
            for (const twins of all) await step(twins);
            await cluster.runUntilSaved();
            await cluster.runFor(100);
        }
        for (const twins of all) await twins.expectSameRecords();
        if (!edits) break;
        const box = await cluster.primaryOf(`app/${random(processes)}`);
        await cluster.kill(box);
        await cluster.restart(box);
        await cluster.runFor(30_000);
        for (const [from, to] of edits) program = program.replace(from, to);
        await cluster.deploy(await buildText(program));
    }
    await cluster.close();
}

await describe("a generated program", { concurrency: 3 }, () => {
    for (const seed of seeds) test(`gives Node's answers, with the seed ${seed}`, () => play(seed));
});
