// Writes random programs that store, move, share, freeze and change objects, in plain handlers and across waits. Each
// emits what it sees, with the identity of every object and the order of its keys.
type Random = (bound: number) => number;

export const [plainHandlers, waitingHandlers] = [24, 16];

/** Each deploy makes one more of these edits, none of which changes what the program means. */
export const deploys: [from: string | RegExp, to: string][][] = [
    [["interface Item { id: Int; n: number;", "interface Item { n: number; added?: string[]; id: Int;"]],
    [["keyed = new Map<", "keyed = new Store<"]],
    [
        ["/* hook */", "era = 0; upgrade(old: Earlier) { HAND_OVER }"],
        [
            "HAND_OVER",
            "one list grid keyed named either shelf groups heads"
                .split(" ")
                .map((field) => `this.${field} = old.${field};`)
                .join(" "),
        ],
    ],
    [
        [/era = 0; upgrade.*/g, "era = 0;"],
        ["keyed = new Store<", "keyed = new Map<"],
    ],
];

const head = `import { Store, type Asker, type Context, type Flow, type Int } from "tandem";
interface Item { id: Int; n: number; tags: string[]; kid?: Item; when?: Date; tally?: Map<string, bigint>;
    marks?: Set<Int>; bytes?: Uint8Array; pair?: [Int, string[]] }
interface Run { which: Int; id: Int } interface Begin extends Run {} interface Look {}
interface Wait { id: Int } interface Wake extends Wait {} interface Woken {} interface Seen { text: string }
interface Earlier { one?: Item; list: Item[]; grid: Item[][]; named: Record<string, Item>; either: Item | string;
    keyed: Store<Int, Item>; shelf: Store<Int, Item>; groups: Store<string, Item[]>; heads: Store<Int, { id: Int }> }

const standard: Item = { id: 1e12, tags: ["standard"], n: 0 };
Object.freeze(Object.freeze(standard).tags);
class Refusal extends Error { constructor(readonly item: Item) { super("refused"); } }

function show(value: unknown, seen = new Map<unknown, number>()): string {
    if (typeof value !== "object" || value === null) return Object.is(value, -0) ? "-0" : String(value);
    if (value === standard || value === standard.tags) return "standard";
    if (seen.has(value)) return "#" + seen.get(value);
    seen.set(value, seen.size);
    if (value instanceof Date) return "@" + value.getTime();
    const entries = value instanceof Map || value instanceof Set ? [...value.entries()] : Object.entries(value);
    return (Object.isFrozen(value) ? "!{" : "{") + entries.map(([key, part]) => key + ":" + show(part, seen)) + "}";
}
const sorted = (all: Iterable<[string | Int, unknown]>) => new Map([...all].sort(([a], [b]) => (a < b ? -1 : 1)));
/** An item holds only items with greater ids, so that no typed field leads back to it. */
const adopt = (item: Item, kid: Item) => { if (kid.id > item.id) item.kid = kid; };
const befriend = (item: Item, friend: Item) => { Object.assign(item, { friend }); };
const firstOf = (group: Item[] | undefined) => group?.[0];
const itemOf = (either: Item | string) => (typeof either === "string" ? undefined : either);
/** A write to what is frozen throws, in Node as in the engine. */
function attempt(change: () => unknown): void {
    try { change(); } catch (error) { if (!(error instanceof TypeError)) throw error; }
}

export class Gate {
    askers = new Map<Int, Asker>();
    onWait(ctx: Context, { id }: Wait) { this.askers.set(id, ctx.defer()); }
    onWake(ctx: Context, { id }: Wake) { ctx.replyTo<Woken>(this.askers.get(id)!, {}); }
}`;

class Writer {
    #made = 0;

    constructor(private readonly random: Random) {}

    #pick(...choices: (() => string)[]): string {
        return (choices[this.random(choices.length)] as () => string)();
    }

    #few(most: number, write: () => string): string {
        return Array.from({ length: 1 + this.random(most) }, write).join("\n");
    }

    #fresh(): string {
        const id = `id * 1000 + ${(++this.#made * 7) % 1000}`;
        return this.#pick(
            () => `({ id: ${id}, n: 0, tags: [] } as Item)`,
            () => `({ id: ${id}, n: -0, tags: ["t"] } as Item)`,
            () => `({ tags: [], n: 0.5, id: ${id}, kid: undefined } as Item)`,
            () => `({ id: ${id}, n: 1, tags: [], more: { of: [id] } } as Item)`,
        );
    }

    /** `own` has the expressions for the handler's objects. `process` is undefined outside `ctx.state`. */
    #item(own: string[], process?: string): string {
        const key = this.random(3);
        const stored = [".one", `.list[${key}]`, ".grid[0]?.[0]", `.keyed.get(${key})`, `.named.k${key}`];
        const places = [...own, ...own];
        if (process !== undefined) {
            places.push(...[...stored, `.shelf.get(${key})`, `.shelf.get(${key})`].map((path) => process + path));
            places.push(`firstOf(${process}.groups.get("g${key}"))`, `itemOf(${process}.either)`);
            places.push(`(${process}.heads.get(${key}) as Item | undefined)`);
        }
        const place = this.random(30) === 0 ? "standard" : places[this.random(places.length)];
        return `((${place ?? ""}${this.random(5) === 0 ? "?.kid" : ""} as Item | undefined) ?? ${this.#fresh()})`;
    }

    #change(own: string[], process?: string): string {
        const [item, other] = [this.#item(own, process), this.#item(own, process)];
        const number = this.random(4);
        const changes = [
            ...[`it.n++`, `it.n += 2`, `it.tags.push("t${number}")`, `it.tags.shift()`, `it.tags.reverse()`],
            ...[`(it.tags = other.tags)`, `adopt(it, other)`, `adopt(other, it)`, `delete it.kid`],
            ...[`befriend(it, other)`, `(it.when = other.when ?? new Date(${number}))`, `it.when?.setTime(id)`],
            ...[`(it.tally ??= other.tally ?? new Map()).set("k${number}", BigInt(id))`, `it.tally?.delete("k0")`],
            ...[`(it.marks ??= new Set()).add(${number})`, `it.marks?.delete(${number})`],
            ...[`((it.bytes ??= other.bytes ?? new Uint8Array(4))[${number}] = id)`, `(it.pair = [id, other.tags])`],
            number === 0 ? `Object.freeze(it)` : `it.pair?.[1].push("p")`,
        ];
        return `{ const it = ${item}, other = ${other}; attempt(() => ${changes[this.random(changes.length)] ?? ""}); }`;
    }

    #step(own: string[], process: string): string {
        const item = (): string => this.#item(own, process);
        const key = this.random(3);
        if (this.random(5) < 2) return this.#change(own, process);
        return this.#pick(
            () => `${process}.one = ${item()};`,
            () => `${process}.list.splice(${key}, ${process}.list.length > 2 ? 1 : 0, ${item()});`,
            () => `${process}.list.reverse();`,
            () => `${process}.grid = [${process}.list, [${item()}]];`,
            () => `${process}.keyed.set(${key}, ${item()});`,
            () => `${process}.named.k${key} = ${item()};`,
            () => `${process}.either = ${key === 0 ? '"none"' : item()};`,
            () => `${process}.shelf.set(${key}, ${item()});`,
            () => `${process}.shelf.set(${key}, { ...${item()} });`,
            () => `${process}.groups.set("g${key}", ${key === 0 ? `${process}.list` : `[${item()}, ${item()}]`});`,
            () => `${process}.heads.set(${key}, ${item()});`,
            () => `${process}.${["keyed", "shelf", "heads"][this.random(3)] ?? ""}.delete(${key});`,
            () => (key === 0 ? `${process}.groups.clear();` : `${process}.list = [];`),
        );
    }

    #wait(): string {
        const own = ["a", "b", "bag.get(0)", "held[0]", "box.peek()"];
        const some = (): string[] => own.filter(() => this.random(2) === 0);
        const steps = (): string => this.#few(3, () => this.#step(some(), "p"));
        const variable = this.random(2) === 0 ? "a" : "b";
        const statements = this.#few(5, () =>
            this.#pick(
                () => this.#change(own),
                () => this.#change(own),
                () => `${variable} = ${this.#item(own)};`,
                () => `ctx.state((p) => { ${steps()} });`,
                () => `ctx.state((p) => { ${steps()} });`,
                () => `${variable} = ctx.state((p): Item => { ${steps()} return ${this.#item(some(), "p")}; });`,
                () => `ctx.state((p) => { bag.set(0, ${this.#item(some(), "p")}); });`,
                () => `held = ctx.state((p) => ${this.random(2) === 0 ? "p.list" : "[...p.list]"});`,
                () => `box = boxOf(${this.#item(own)});`,
                () => `try { ctx.state((p) => { if (id >= 0) throw new Refusal(${this.#item(some(), "p")}); }); }
                    catch (error) { ${variable} = (error as Refusal).item; }`,
            ),
        );
        // The log shows whether a replay has seen what the first run saw.
        return `${statements}
            log += " " + a.n + "/" + b.tags.length + "/" + held.length;
            ctx.emit<Seen>({ text: show([a, b, bag, held, box.peek()]) + log });
            await ctx.ask<Wait, Woken>("gate/" + ctx.key(), { id }, 1e9);`;
    }

    program(): string {
        const cases = (count: number, write: () => string): string =>
            Array.from({ length: count }, (_, which) => `if (which === ${which}) { ${write()} }`).join("\n");
        return `${head}
const boxOf = (item: Item) => ({ peek: () => item });
export class App {

    one?: Item; list: Item[] = []; grid: Item[][] = []; named: Record<string, Item> = {}; either: Item | string = "";
    keyed = new Map<Int, Item>(); shelf = new Store<Int, Item>(); groups = new Store<string, Item[]>();
    heads = new Store<Int, { id: Int }>();
    /* hook */
    onRun(ctx: Context, { which, id }: Run) {
        ${cases(plainHandlers, () => `${this.#few(4, () => this.#step([], "this"))} ctx.emit<Seen>({ text: show(${this.#item([], "this")}) });`)}
    }
    onLook(ctx: Context, _: Look) {
        const stores = [this.keyed, this.shelf, this.groups, this.heads].map(sorted);
        ctx.emit<Seen>({ text: show([this.one, this.list, this.grid, this.named, this.either, stores]) });
    }
    static async onBegin(ctx: Flow<App>, { which, id }: Begin): Promise<void> {
        let [a, b, held, log] = [${this.#fresh()}, ${this.#fresh()}, [] as Item[], ""];
        let box = boxOf(${this.#fresh()});
        const bag = new Map<Int, Item>();
        ${cases(waitingHandlers, () => this.#few(5, () => this.#wait()))}
        ${this.#change(["a", "b"])}
    }
}`;
    }
}

export const generateProgram = (random: Random): string => new Writer(random).program();
