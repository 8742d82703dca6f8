// Objects of one type whose keys come in different orders, in each place that a process can keep them.
import { Store, type Context, type Flow, type Int } from "tandem";

type Kind = "gas" | "water" | "power";
type Counts = Partial<Record<Kind, Int>>;
interface Debt { principal: Int; fees: Int }
interface Count { site: string; kind: Kind }
interface Forget { site?: string }
interface List {}
interface Peek {}
interface Listed { text: string }

const keysOf = <T extends object>(object: T) => Object.keys(object).join();

export class Ledger {
    owed: Debt[] = [{ fees: 1, principal: 2 }, { principal: 3, fees: 4 }, { fees: 5, principal: 6 }];
    total: Counts = {};
    sites = new Store<string, { counts: Counts }>();

    onCount(_: Context, { site, kind }: Count) {
        if (!this.sites.has(site)) this.sites.set(site, { counts: {} });
        for (const counts of [this.total, this.sites.get(site)!.counts]) counts[kind] = (counts[kind] ?? 0) + 1;
    }
    onForget(_: Context, { site }: Forget) { site ? this.sites.delete(site) : this.sites.clear(); }
    onList(_: Context, __: List): Listed {
        const sites = [...this.sites.values()].map(({ counts }) => keysOf(counts));
        return { text: [JSON.stringify(this.owed), keysOf(this.total), ...sites].join(" ") };
    }
    static async onPeek(ctx: Flow<Ledger>, _: Peek): Promise<Listed> {
        const total = ctx.state((ledger) => ledger.total);
        await ctx.sleep(1);
        return { text: keysOf(total) };
    }
}

export class Plain {
    range = { low: 1, high: 2 };
    unseen: { first?: Int; second?: Int } = { second: 1, first: 2 };
    onList(_: Context, __: List): Listed { this.range = { ...this.range, low: 0 }; return { text: keysOf(this.range) }; }
}
