import { service, Store, table, type AskError, type Undelivered, type Context, type Flow, type Int } from "tandem";

interface Try { what: string }
interface Done { text: string }
interface Order { id: string; status: string; tries: Int }
interface Settings { floor: number; onLifeSupport?: boolean; contacts?: { name: string; phone?: string }[] }
interface Rules { floor?: Int; fee?: Int }

const rules = table<Rules>("rules");
service<Try, Order>("bank");
const usual: { floor: number; contacts?: { name: string }[] } = { floor: 0 };

class Overdrawn extends RangeError {
    constructor(readonly lacking: Int) { super(`${lacking} too little`, { cause: new TypeError("why") }); }
    #twice() { return 2 * this.lacking; }
    get fine() { return this.#twice(); }
}

type Attempt = (ctx: Flow<Shop>, order: Order) => Promise<unknown>;

const keep = (ctx: Flow<Shop>, order: Order) => { ctx.state((shop) => shop.orders.set(order.id, order)); };

async function withContacts(ctx: Flow<Shop>) {
    const settings = { floor: 1, contacts: [{ name: "a" }] };
    ctx.state((shop) => { shop.settings = settings; });
    ctx.state((shop) => shop.settings.contacts!.push({ name: "b" }));
    await ctx.sleep(1);
    return settings.contacts;
}

const attempts: Record<string, Attempt> = {
    "stored again after waits": async (ctx, order) => {
        keep(ctx, order);
        for (; order.tries < 3; order.tries++) await ctx.sleep(1);
        order.status = "sent";
        keep(ctx, order);
        await ctx.sleep(1);
        return ctx.state((shop) => shop.orders.get("a")!.status);
    },
    "changed in both, a wait apart": async (ctx, order) => {
        keep(ctx, order);
        order.status = "sent";
        await ctx.sleep(1);
        return ctx.state((shop) => (shop.orders.get("a")!.status = "sent"));
    },
    "added to both lists, of which one has grown": async (ctx) => {
        (await withContacts(ctx)).push({ name: "c" });
        ctx.state((shop) => shop.settings.contacts!.push({ name: "c" }));
        return "sent";
    },
    "counted in both, of which one was ahead": async (ctx, order) => {
        keep(ctx, order);
        ctx.state((shop) => shop.orders.get("a")!.tries++);
        await ctx.sleep(1);
        order.tries++;
        ctx.state((shop) => shop.orders.get("a")!.tries++);
        return "sent";
    },
    "stored again, and then changed in the process": async (ctx, order) => {
        ctx.state((shop) => { shop.last = order; });
        await ctx.sleep(1);
        order.status = "paid";
        ctx.state((shop) => { shop.last = order; });
        return ctx.state((shop) => (shop.last!.status = "new") && "sent");
    },
    "many items stored again": async (ctx, order) => {
        const all = Array.from({ length: 1900 }, (_, id) => ({ ...order, id: String(id) }));
        ctx.state((shop) => { shop.queue = [...all]; });
        for (const each of all) each.status = "sent";
        await ctx.sleep(1);
        return ctx.state((shop) => (shop.queue = [...all])[0]!.status);
    },
    "stored in bulk": async (ctx, order) => {
        const all = Array.from({ length: 20_000 }, (_, id) => ({ ...order, id: String(id) }));
        ctx.state((shop) => { for (const each of all) shop.orders.set(each.id, each); });
        await ctx.sleep(1);
        return (order.status = "sent");
    },
    "stored again": async (ctx, order) => {
        for (const status of ["new", "paid", "new", "sent"]) { order.status = status; keep(ctx, order); await ctx.sleep(1); }
        return ctx.state((shop) => shop.orders.get("a")!.status);
    },
    "changed in both": async (ctx, order) => {
        keep(ctx, order);
        await ctx.sleep(1);
        order.status = "sent";
        return ctx.state((shop) => (shop.orders.get("a")!.status = "sent"));
    },
    "taken out first": async (ctx, order) => {
        ctx.state((shop) => { shop.orders.set("a", order); shop.queue.push(order, { ...order, id: "b" }); });
        await ctx.sleep(1);
        ctx.state((shop) => { shop.orders.delete("a"); shop.queue.shift(); });
        return (order.status = "sent");
    },
    "stored as a copy": async (ctx, order) => {
        ctx.state((shop) => shop.orders.set("a", { ...order }));
        await ctx.sleep(1);
        return (order.status = "sent");
    },
    "made to hold itself": async (ctx, order) => {
        keep(ctx, order);
        ctx.state((shop) => shop.orders.delete("a"));
        Object.assign(order, { first: order, last: order });
        await ctx.sleep(1);
        return "sent";
    },
    "exited": async (ctx, order) => { keep(ctx, order); ctx.exit(); return (order.status = "sent"); },

    wider: async (ctx) => {
        const settings = ctx.state((shop): typeof usual => shop.settings);
        await ctx.sleep(3_600_000);
        ctx.state((shop) => { shop.settings = { ...settings, floor: -5 }; });
    },
    stack: async (ctx) => {
        const text = new Error("why").stack ?? "";
        ctx.emit<Done>({ text });
        ctx.state((shop) => { shop.notes.set(1n, { notes: [text] }); });
        await ctx.sleep(3_600_000);
    },
    inferred: async (ctx) => {
        const floor = ctx.state((shop) => { let found: number | undefined = undefined; [shop].forEach(() => (found = 7)); return found; });
        const due = ctx.state(() => new Date(""));
        await ctx.sleep(1);
        return [floor, due.getTime()];
    },
    misfit: async (ctx) => ctx.ask<Try, Order>("bank/pay", { what: "" }, 9000).catch((error: AskError) => error.kind),
    exit: async (ctx) => { void Promise.reject(new Error("nobody sees me")); void ctx.sleep(1); ctx.exit(); },
    table: async (ctx) => ctx.state((_, plain) => JSON.stringify({ floor: 0, fee: 10, ...plain.table(rules) })),
    caught: async (ctx) => {
        const seen: unknown[] = [];
        for (const lacking of [5, 0]) {
            try {
                ctx.state((shop) => { shop.settings.floor++; throw lacking ? new Overdrawn(lacking) : { code: 7n }; });
            } catch (error) {
                seen.push(error);
            }
            await ctx.sleep(1);
        }
        const [error, plain] = seen as [Overdrawn, { code: bigint }];
        return [error instanceof Overdrawn, error, error.lacking, error.fine, error.cause, plain.code, ctx.state((shop) => shop.settings.floor)];
    },
};

export class Shop {
    static options = { ignoresLate: ["Order"] };
    orders = new Store<string, Order>();
    queue: Order[] = [];
    notes = new Map<bigint, { notes: string[] }>();
    last?: Order;
    settings: Settings = { floor: 0, onLifeSupport: true, contacts: [{ name: "a", phone: "1" }] };

    static async onTry(ctx: Flow<Shop>, { what }: Try): Promise<Done> {
        return { text: String(await attempts[what]!(ctx, { id: "a", status: "new", tries: 0 })) };
    }
}

export class Clerk {
    told = "";

    static async onSettings(ctx: Flow<Clerk>, { floor }: Settings): Promise<Done | undefined> {
        await ctx.sleep(10);
        return floor > 0 ? { text: "too high" } : undefined;
    }
    onTry(ctx: Context, { what }: Try) { ctx.send<Done>("clerk/other", { text: what }); }
    onOrder(ctx: Context, order: Order): Order { ctx.refuse("not today"); return order; }
    onDone(ctx: Context, { text }: Done) { ctx.refuse(text); }
    onUndelivered(_ctx: Context, { why }: Undelivered) { this.told = why; }
}
