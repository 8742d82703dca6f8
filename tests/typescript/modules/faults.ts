import { scratch, scratchPackage, Store, table, type Context, type Flow, type Int } from "tandem";
import { shout } from "shouting";
import { Queue, uniqueId } from "keeping";
import { divide } from "./helper.js";

interface Try { what: string }
interface Done { text: string }
interface Link { next?: Link; at?: Date }
interface Curve { points: Float64Array }

scratchPackage("shouting");
const curve = table<Curve>("curve");
const settings = { limits: [1, 2] };
const seen = new Map<string, number>();
const samples = new Float64Array(4);
const cache = scratch(new Map<string, number>());
const nextNumber = (() => {
    let count = 0;
    return () => ++count;
})();

class Secret {
    #count = 0;
    raise() { return ++this.#count; }
}

function* countUp() { for (let number = 0; ; ) yield number++; }

function makeBox() {
    let inner: string | undefined;
    return { put: (text: string) => void (inner = text), take() { const text = inner; inner = undefined; return text; } };
}

const [ownSecret, ownQueue, ownNumbers, ownBox, letters] = [new Secret(), new Queue(), countUp(), makeBox(), /\w/g];

function descend(depth: number): number {
    return depth === 0 ? 0 : 1 + descend(depth - 1);
}

const attempts: Record<string, (probe: Probe, ctx: Context) => unknown> = {
    throw: () => divide(1, 0),
    object: () => (settings.limits[0] = 5),
    map: () => seen.set("a", 1),
    typed: () => (samples[1] = 5),
    closure: () => nextNumber(),
    private: () => ownSecret.raise(),
    instance: () => ownQueue.enqueue(1),
    generator: () => ownNumbers.next(),
    captured: () => ownBox.put("a"),
    lastIndex: () => letters.test("ab"),
    borrowed: () => Map.prototype.set.call(seen, "a", 1),
    counter: () => uniqueId(),
    builtIn: () => ((Array.prototype as any).last = 1),
    table: (_, ctx) => (ctx.table(curve).points[0] = 5),
    stored: (probe) => probe.links.set("a", { next: 5 as Link }),
    fractional: (probe) => (probe.names[0.5] = "a"),
    negative: (probe) => (probe.names[-1] = "a"),
    subclass: (probe) => (probe.counts = new (class extends Map<string, Int> { most = 5; })()),
    label: (probe) => probe.links.set("a", { at: Object.assign(new Date(0), { label: "noon" }) }),
    static: () => ++Probe.made,
    global: () => ((globalThis as any).leak = 1),
    undeclared: (probe) => ((probe as any).extra = 1),
    floating: () => void Promise.reject(new Error("nobody awaits me")),
    fraction: (probe) => (probe.total = 1.5),
    large: (probe) => (probe.total = 2 ** 53),
    surrogate: (probe) => probe.names.push("a", "\ud800"),
    cycle: (probe) => (probe.link.next = probe.link),
    message: (_, ctx) => ctx.emit<Done>({ text: 5 as any }),
    untyped: (_, ctx) => (ctx as any).emit({ text: "" }),
    name: (_, ctx) => ctx.send<Try>("nobody/1", { what: "" }),
    loop: () => { try { for (;;); } catch { return "caught"; } },
    regex: () => /(a+)+b/.test("a".repeat(50)),
    stack: () => { try { return descend(1e6); } catch { return "caught"; } },
    json: () => JSON.parse("[".repeat(1e5)),
    memory: () => { try { return new Uint8Array(40 << 20); } catch { return "caught"; } },

    cache: () => cache.set("a", cache.size + 1).get("a"),
    reads: () => ["a-b".replace(letters, "x"), samples.subarray(1).length, [...seen].length, (ownBox.put("a"), ownBox.take())].join(),
    package: () => shout("quiet"),
    match: (probe) => (probe.names = /(a)(b)/.exec("ab")!),
    deep: () => descend(500),
    math: () => [Math.sin(1e22), Math.pow(1.1, 100.5), Math.exp(1), (0.1 + 0.2).toString(), 2n ** 100n / 7n, -7 % 3].join(),
    text: () => ["İß".toUpperCase(), "e\u0301".normalize().length, "a-b".replace(/(?<x>\w)-/u, "$<x>"), [3, 1, 2].sort()].join(),
    date: () => `${new Date(0).getHours()} ${new Date(2027, 0, 1).toISOString()}`,
    random: () => Math.random(),
};

export class Probe {
    static made = 0;
    total: Int = 0;
    names: string[] = [];
    link: Link = {};
    counts = new Map<string, Int>();
    links = new Store<string, Link>();

    onTry(ctx: Context, { what }: Try): Done {
        return { text: String(attempts[what](this, ctx)) };
    }
}

export class Sleeper {
    static options = { ignoresLate: ["Done"] };
    names: string[] = [];

    static async onTry(ctx: Flow<Sleeper>, { what }: Try): Promise<void> {
        if (what === "never") await new Promise(() => {});
        if (what === "floating") void ctx.ask<Try, Done>("sleeper/mute", { what: "" }, 50);
        if (what === "timeout") await ctx.ask<Try, Done>("sleeper/mute", { what: "" }, 50);
        if (what === "many") for (;;) ctx.emit<Done>({ text: "" });
        if (what === "state") ctx.state(() => divide(1, 0));
        if (what === "odd error") try { ctx.state(() => { throw Object.assign(new Error("no replay can throw me"), { retry() {} }); }); } catch {}
        if (what.startsWith("leak")) leak(ctx, what);
        if (what === "reads") readMuch(ctx);
        if (what === "uses") await useAll(ctx);
        if (what === "async") ctx.state((sleeper) => { void Promise.resolve().then(() => sleeper.names.push("a")); });
        if (what === "rejected") ctx.state(() => { void Promise.reject(new Error("nobody sees me")); });
        await ctx.sleep(10);
        if (what === "late") ctx.refuse("too late");
    }
}

class Tally {
    count = 0;
    raise() { this.count++; }
}

function leak(ctx: Flow<Sleeper>, how: string): void {
    let count = 0;
    const tally = new Tally();
    const raise = () => count++;
    function raiseTwice() { raise(); raise(); }
    if (how === "leak by closure") ctx.state(() => raiseTwice());

    const [secret, numbers, box] = [new Secret(), countUp(), makeBox()];
    const [items, keys, weak] = [[1, 2].values(), new Set([1, 2]).keys(), new WeakSet()];
    const remember = () => void weak.add(tally);
    numbers.next();
    keys.next();
    box.put("a".repeat(20));
    if (how === "leak by #private") ctx.state(() => secret.raise());
    if (how === "leak by generator") ctx.state(() => void numbers.next());
    if (how === "leak by iterator") ctx.state(() => void items.next());
    if (how === "leak by keys") ctx.state(() => void keys.next());
    if (how === "leak by foreign closure") ctx.state(() => box.put("b"));
    if (how === "leak by reused address") ctx.state(() => { box.take(); box.put("b".repeat(20)); });
    if (how === "leak by weak set") ctx.state(() => remember());
    if (how === "leak by module") { ctx.state(() => ownBox.put("a")); ownBox.take(); }
}

/** Each use changes something in the engine's memory, and none changes a value. */
async function useAll(ctx: Flow<Sleeper>): Promise<void> {
    function plain() { return 1; }
    const [map, bytes, pattern, tally, later] = [new Map([["a", [1]]]), new Uint8Array(8), /a/g, new Tally(), ctx.sleep(1)];
    const long = "a".repeat(9000) + "b".repeat(9000);
    const use = () => {
        for (let round = 0; round < 100; round++) { const cycle: unknown[] = [new Uint8Array(100_000)]; cycle.push(cycle); }
        const weak = new WeakMap([[tally, { ...tally, more: 1 }]]);
        return [[...map], bytes.subarray(2).length, "aa".replace(pattern, "b"), typeof plain.prototype, long.indexOf("b"),
            ({ [long]: 1 })[long], weak.has(tally), later instanceof Promise, ctx.random() < 1, shout("a")].join();
    };
    const text = ctx.state(() => use());
    await later;
    ctx.emit<Done>({ text });
}

function readMuch(ctx: Flow<Sleeper>): void {
    const rows = Array.from({ length: 900 }, (_, at) => ({ at, none: NaN, get fresh() { return {}; } }));
    const total = () => later;
    for (let at = 0; at < 300; at++) ctx.state(() => { if (rows[at].at < 0) ctx.log(total()); });
    const later = 1;
}
