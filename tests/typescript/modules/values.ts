import { Store, table, type BigUint, type Context, type Float32, type Flow, type Int, type Uint8 } from "tandem";

enum Mode { off, on = 5 }
enum Colour { red = "red", green = "green" }
interface Flat { kind: "flat"; cents: Int }
interface Tiered { kind: "tiered"; steps: [Int, number][] }
type Sum = { op: "add"; left: Sum; right: Sum } | { op: "number"; value: number };
interface Tree { children: Tree[] }

interface All {
    flag: boolean;
    whole: Int;
    byte: Uint8;
    ratio: number;
    single: Float32;
    big: bigint;
    huge: BigUint;
    text: string;
    status: "open" | "in progress";
    mode: Mode;
    colour: Colour;
    at: Date;
    maybe?: Int;
    nullable: string | null;
    list: Int[];
    samples: Int16Array;
    set: Set<string>;
    map: Map<Int, { name: string }>;
    record: Record<string, boolean>;
    tariff: Flat | Tiered;
    either: Int | string | string[];
    sum: Sum;
    tree: Tree;
}
interface Look {}
interface Seen { text: string }

function show(all: All): Seen {
    const kinds = [all.at.toISOString(), all.big + 1n, all.samples.constructor.name, all.set.has("b"), [...all.map.keys()]];
    return { text: [...kinds, all.mode === Mode.on, all.colour === Colour.green, all.text.length].join(" ") };
}

export class Keeper {
    kept?: All;
    greeting = ["hello", "world"].join(" ");

    onAll(_ctx: Context, all: All): All {
        return (this.kept = all);
    }
    onLook(_ctx: Context, _look: Look): Seen {
        return show(this.kept!);
    }
}

export class Waiter {
    static async onAll(ctx: Flow<Waiter>, all: All): Promise<All> {
        const copy = ctx.state(() => all);
        await ctx.sleep(10);
        ctx.emit<Seen>(show(all));
        return copy;
    }
}

interface Fill { from: Int; count: Int }
interface Spend { account: Int; cents: Int }
interface List { from?: Int; reverse: boolean; limit: Int }
interface Listed { size: Int; entries: string[] }
interface Rates { base: Int; byName: Store<string, { cents: Int }> }
interface Rate { name: string }
interface Cents { cents: Int }
const rates = table<Rates>("rates");

export class Ledger {
    accounts = new Store<Int, { cents: Int }>();
    changes: Int = 0;

    onFill(_ctx: Context, { from, count }: Fill) {
        for (let key = from; key < from + count; ++key) this.accounts.set(key, { cents: key });
    }
    onSpend(_ctx: Context, { account, cents }: Spend) {
        const found = this.accounts.get(account)!;
        if ((found.cents -= cents) === 0) this.accounts.delete(account);
        ++this.changes;
    }
    onList(_ctx: Context, { from, reverse, limit }: List): Listed {
        const entries = [];
        for (const [key, { cents }] of this.accounts.entries({ from, reverse })) {
            if (entries.push(`${key}=${cents}`) === limit) break;
        }
        return { size: this.accounts.size, entries };
    }
    onRate(ctx: Context, { name }: Rate): Cents {
        const { base, byName } = ctx.table(rates);
        if (name === "write") byName.get("night")!.cents = 0;
        return { cents: base + (byName.get(name)?.cents ?? 0) };
    }
}
