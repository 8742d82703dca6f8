import { scratch, type Context, type Flow, type Int } from "tandem";
import { shout } from "shouting";
import { divide } from "./helper.js";

interface Try { what: string }
interface Done { text: string }
interface Link { next?: Link }

const settings = { limits: [1, 2] };
const seen = new Map<string, number>();
const samples = new Float64Array(4);
const cache = scratch(new Map<string, number>());
const nextNumber = (() => {
    let count = 0;
    return () => ++count;
})();

function descend(depth: number): number {
    return depth === 0 ? 0 : 1 + descend(depth - 1);
}

const attempts: Record<string, (probe: Probe, ctx: Context) => unknown> = {
    throw: () => divide(1, 0),
    object: () => (settings.limits[0] = 5),
    map: () => seen.set("a", 1),
    typed: () => (samples[1] = 5),
    closure: () => nextNumber(),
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
    package: () => shout("quiet"),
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

    onTry(ctx: Context, { what }: Try): Done {
        return { text: String(attempts[what](this, ctx)) };
    }
}

export class Sleeper {
    static async onTry(ctx: Flow<Sleeper>, { what }: Try): Promise<void> {
        if (what === "never") await new Promise(() => {});
        if (what === "floating") void ctx.ask<Try, Done>("sleeper/mute", { what: "" }, 50);
        if (what === "timeout") await ctx.ask<Try, Done>("sleeper/mute", { what: "" }, 50);
        if (what === "many") for (;;) ctx.emit<Done>({ text: "" });
        if (what === "state") try { ctx.state(() => divide(1, 0)); } catch {}
        if (what.startsWith("leak")) leak(ctx, what);
        if (what === "reads") readMuch(ctx);
        await ctx.sleep(10);
        if (what === "late") ctx.refuse("too late");
    }
}

class Tally {
    count = 0;
    raise() { this.count++; }
    raiseIn(ctx: Flow<Sleeper>) { ctx.state(() => this.raise()); }
}

function leak(ctx: Flow<Sleeper>, how: string): void {
    let count = 0;
    const rows = [{ tags: new Set<string>() }];
    const tally = new Tally();
    const raise = () => count++;
    function raiseTwice() { raise(); raise(); }
    if (how === "leak by closure") ctx.state(() => raiseTwice());
    if (how === "leak by alias") ctx.state(() => { for (const row of rows) row.tags.add("a"); });
    if (how === "leak by argument") ctx.state(() => { Object.assign(tally, { count: 1 }); });
    if (how === "leak by this") tally.raiseIn(ctx);
}

function readMuch(ctx: Flow<Sleeper>): void {
    const rows = Array.from({ length: 900 }, (_, at) => ({ at, none: NaN, get fresh() { return {}; } }));
    const total = () => later;
    for (let at = 0; at < 300; at++) ctx.state(() => { if (rows[at].at < 0) ctx.log(total()); });
    const later = 1;
}
