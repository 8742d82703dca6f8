// A value goes from the process to a waiting handler by some random way. A deploy then renumbers its enum, changes its
// unit by a hook, or declares it. That deploy must be refused, or the handler must say what it would have said without.
// SEEDS=100 tries more.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { seeded } from "../web/seeded.js";
import { build, withModule } from "./programs.js";

const firstSeed = Number(process.env.FIRST_SEED ?? 1);
const seeds = Array.from({ length: Number(process.env.SEEDS ?? 2) }, (_, place) => firstSeed + place);

/** Each finds a `Use` in the process `p`. */
const sources = [
    ...["({ wh: p.wh, mode: p.mode })", "p.last", "({ ...p.last })", "p.uses.pop()!", "p.uses[0]!", "p.byDay.get(1)!"],
    ...["p.shelf.get(1)!", "p.read()", "readFrom(p)", "(p.head as Head & Use)", "({ ...(p.head as Head & Use) })"],
];

/** Each declares `get`, which gives the value. `take` is for `ctx.state`, and `meddle()` has another event take it. */
const ways: ((take: string) => string)[] = [
    (take) => `const it = ctx.state((p): Use => ${take}), get = () => it;`,
    (take) =>
        `const [wh, mode] = ctx.state((p): [number, Mode] => { const it = ${take}; return [it.wh, it.mode]; }), get = () => ({ wh, mode });`,
    (take) => `const all: Use[] = [], get = () => all[0]!; ctx.state((p) => { all.push(${take}); });`,
    (take) => `const own = blank(), get = () => own; ctx.state((p) => { Object.assign(own, ${take}); });`,
    (take) =>
        `const all = new Map<string, Use>(), get = () => all.get("")!; ctx.state((p) => { all.set("", ${take}); });`,
    (take) => `const pair = new Float64Array(2), get = () => ({ wh: pair[0]!, mode: pair[1]! });
        ctx.state((p) => { const it = ${take}; pair.set([it.wh, it.mode]); });`,
    (take) => `const own = new Holder(), get = () => own.use; ctx.state((p) => { own.keep(${take}); });`,
    (take) => `let it = blank(); const get = () => it;
        try { ctx.state((p) => { if (which >= 0) throw new Found(${take}); }); } catch (error) { it = (error as Found).use; }`,
    () =>
        `const all: Use[] = [], get = () => all[0]!; ctx.state((p) => { p.inbox = all; }); await meddle(); ctx.state((p) => { p.inbox = []; });`,
    () => `const all = ctx.state((p) => p.inbox), get = () => all[0]!; await meddle();`,
    () => `const own = blank(), get = () => own; ctx.state((p) => { p.slot = own; }); await meddle();`,
    () =>
        `const own = blank(), get = () => own; ctx.state((p) => { p.waiting = own; }); await meddle(); await meddle();`,
];

/** Each keeps what `get` gives, or only the way to it, as `kept`. */
const keepings = ["const kept = get;", "const copy = { ...get() }, kept = () => copy;"];

function generate(random: (bound: number) => number): { program: string; bodies: string[] } {
    const pick = <Item>(items: Item[]): Item => items[random(items.length)] as Item;
    const takes = ways.map(() => pick(sources));
    const bodies = takes.map((take, which) => `${ways[which]?.(take) ?? ""} ${pick(keepings)}`);
    const program = `enum Mode { Off, Eco, Boost }
        interface Use { wh: number; mode: Mode } interface Head { id: string /* declared */ }
        interface Begin { which: Int } interface Fill extends Begin {}
        interface Earlier { wh: number; mode: Mode; last: Use; uses: Use[]; byDay: Map<Int, Use>; head: Head; inbox: Use[];
            slot?: Use; waiting?: Use; shelf: Store<Int, Use> }
        const blank = (): Use => ({ wh: 0, mode: Mode.Off });
        const usual = (): Use => ({ wh: 2000, mode: Mode.Boost });
        const readFrom = ({ last }: P): Use => ({ wh: last.wh, mode: last.mode });
        class Holder { use = blank(); keep(use: Use) { this.use = use; } }
        class Found extends Error { constructor(readonly use: Use) { super("found"); } }
        export class P {
            static options = { ignoresLate: ["Go"] };
            wh = 0; mode = Mode.Off; last = blank(); uses: Use[] = []; byDay = new Map<Int, Use>(); head: Head = { id: "" };
            inbox: Use[] = []; slot?: Use; waiting?: Use; shelf = new Store<Int, Use>();
            /* added */
            read(): Use { return { wh: this.wh, mode: this.mode }; }
            onGo(_: Context, __: Go) {
                Object.assign(this, usual(), { last: usual(), uses: [usual()], head: { id: "", ...usual() } });
                this.byDay.set(1, usual());
                this.shelf.set(1, usual());
            }
            onMeddle(_: Context, __: Meddle) { this.head = { id: "" }; }
            onFill(_: Context, { which }: Fill): Go {
                const p = this, { wh, mode } = [${takes.map((take) => `() => ${take}`).join(", ")}][which]!();
                if (this.waiting) { this.slot = this.waiting; this.waiting = undefined; this.uses.push(usual()); }
                else if (this.slot) Object.assign(this.slot, { wh, mode });
                else this.inbox.push({ wh, mode });
                return {};
            }
            static async onBegin(ctx: Flow<P>, { which }: Begin): Promise<void> {
                const meddle = () => ctx.ask<Fill, Go>(ctx.self(), { which }, 5000);
                const tell = ({ wh, mode }: Use) => ctx.emit<Told>({ text: wh * 3 + " " + Mode[mode] });
                ${bodies.map((body, which) => `if (which === ${which}) { ${body} await ctx.sleep(60_000); tell(kept()); }`).join("\n")}
            }
        }`;
    return { program, bodies: bodies.map((body, which) => `${body} with ${takes[which] ?? ""}`) };
}

const hook = `unit = "kWh";
    upgrade(old: Earlier) {
        const all = new Set([old.last, ...old.uses, ...old.byDay.values(), ...old.inbox, ...old.shelf.values(), old.slot, old.waiting, old.head as Head & Use]);
        for (const use of all) if (use) use.wh /= 1000;
        this.wh = old.wh / 1000; this.mode = old.mode; this.last = old.last; this.uses = old.uses; this.byDay = old.byDay;
        this.head = old.head; this.inbox = old.inbox; this.slot = old.slot; this.waiting = old.waiting; this.shelf = old.shelf;
    }`;

const deploys: Record<string, (program: string) => string> = {
    "adds a field": (program) => program.replace("/* added */", "added = 0;"),
    renumbers: (program) => program.replace("Off, Eco, Boost", "Off, Away, Eco, Boost"),
    rescales: (program) => program.replace("/* added */", hook).replace("wh * 3", "wh * 3000"),
    declares: (program) => program.replace("/* declared */", "; wh?: number; mode?: Mode"),
};

async function play(seed: number): Promise<void> {
    const { program, bodies } = generate(seeded(seed));
    const first = await build(program);
    for (const [what, edit] of Object.entries(deploys)) {
        const later = await build(edit(program));
        for (const [which, body] of bodies.entries()) {
            await withModule(first, async (cluster) => {
                await cluster.submit("p/1", "Go");
                // An undeclared number would refuse every renumbering, whatever the handler holds.
                if (!body.includes("p.head")) await cluster.submit("p/1", "Meddle");
                await cluster.submit("p/1", "Begin", { which });
                await cluster.runFor(1000);
                const refusal = await cluster.deploy(later).then(() => undefined, String);
                if (what === "adds a field") assert.equal(refusal, undefined, body);
                assert.match(refusal ?? "p/1", /p\/1/, body);
                await cluster.skip(60_000);
                await cluster.runFor(2000);
                assert.equal(await cluster.whyParked("p/1"), null, `${what}: ${body}`);
                assert.deepEqual(await cluster.output("p/1", "Told"), [{ text: "6000 Boost" }], `${what}: ${body}`);
                // So the handler was the only reason.
                if (refusal !== undefined && !body.includes("p.head")) await cluster.deploy(later);
            });
        }
    }
}

await describe("a deploy is refused, or keeps the meaning of what a handler holds", { concurrency: 2 }, () => {
    for (const seed of seeds) test(`with the seed ${seed}`, () => play(seed));
});
