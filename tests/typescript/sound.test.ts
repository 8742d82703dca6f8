// Programs on either side of the checks for what a process would lose. Each check goes by all of a program's code, so each
// program is a module of its own.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { build, deployWhileWaiting, process, withCluster } from "./programs.js";
import { write, type Cluster } from "./support.js";

const parcels = "inbox = new Map<string, Parcel>();";
const keepParcel = `ctx.state((p) => { p.inbox.set("x", parcel); })`;
const reseat = "reseat(one: Ticket) { one.seat = '9z'; }";

const sound: Record<string, string> = {
    "each object in a tuple keeps its own order of keys": process(
        "pairs: [Parcel, Ticket][] = [];",
        `await meddle();
        if (ctx.state((p) => p.pairs.map(([, each]) => Object.keys(each)[0]).join()) !== "seat,price") text = "wrong"`,
        `const one = { id: "", stage: "" }; this.pairs.push([one, { seat: "", price: 1 }], [one, { price: 1, seat: "" }])`,
    ),
    "a dropped object's id is no key of a Store to which others are moved": process(
        `${parcels} gates = new Store<"east" | "west", Parcel>();`,
        `${keepParcel}; await meddle(); parcel.stage = "gone"`,
        `this.inbox.set("y", { id: "y", stage: "" }); this.gates.set("east", this.inbox.get("y")!); this.inbox.clear()`,
    ),
    "a copy in a log that is trimmed is not the object": process(
        `${parcels} log: Parcel[] = [];`,
        `${keepParcel}; await meddle(); parcel.stage = "gone"`,
        `this.log.push({ ...this.inbox.get("x")! }); this.log = this.log.slice(-9); this.inbox.clear()`,
    ),
    "nor is one in a log to which other objects are moved": process(
        `${parcels} log: Parcel[] = []; file() { this.log.push(this.inbox.get("y")!); }`,
        `${keepParcel}; await meddle(); parcel.stage = "gone"`,
        `this.log.push({ ...this.inbox.get("x")! }); this.inbox.clear()`,
    ),
    "nor is another object with its id": process(
        `${parcels} labels: (Parcel & { to: string })[] = []; label(id: string) { return { id, stage: "", to: "" }; }`,
        `${keepParcel}; await meddle(); parcel.stage = "gone"`,
        `this.labels.push(this.label("x")); this.inbox.clear()`,
    ),
    "an item with no id is dropped, and another stays": process(
        `sold = [{ seat: "2b", price: 7 }]; ${reseat}`,
        "ctx.state((p) => { p.sold.push(ticket); }); await meddle(); ticket.price++",
        "const dropLast = (all: Ticket[]) => all.pop(); dropLast(this.sold)",
    ),
    "an object with no id is replaced": process(
        `last = { seat: "", price: 0 }; ${reseat}`,
        "ctx.state((p) => { p.last = ticket; }); await meddle(); ticket.price++",
        `this.last = { seat: "", price: 0 }`,
    ),
    "a list is replaced": process(
        "seats: string[] = [];",
        `const seats = ["1a"]; ctx.state((p) => { p.seats = seats; }); await meddle(); seats.push("2b")`,
        "this.seats = []",
    ),
    "a change is made first to the copy, which another event has changed too": process(
        "sold: Ticket[] = [];",
        `ctx.state((p) => { p.sold.push(ticket); }); await meddle();
        ctx.state((p) => { p.sold[0]!.price++; }); await ctx.sleep(1); ticket.price++`,
        "this.sold[0]!.price++",
    ),
    "a thousand objects are stored in an array within an array": process(
        "vans: Parcel[][] = [];",
        `const load = Array.from({ length: 1000 }, (_, n) => ({ id: String(n), stage: "new" }));
        ctx.state((p) => { p.vans.push([...load]); })`,
    ),
    "a thousand objects are stored, and half are changed and dropped": process(
        "van: Parcel[] = [];",
        `const load = Array.from({ length: 1000 }, (_, n) => ({ id: String(n), stage: "new" }));
        ctx.state((p) => { p.van.push(...load); });
        for (const each of load.slice(500)) each.stage = "gone";
        ctx.state((p) => { p.van.length = 500; })`,
    ),
    "five hundred objects within items are changed on both sides": process(
        "van: { id: string; ticket: Ticket }[] = [];",
        `const all = Array.from({ length: 500 }, (_, n) => ({ seat: String(n), price: 1 }));
        ctx.state((p) => { p.van = all.map((each) => ({ id: each.seat, ticket: each })); });
        for (const each of all) each.price++;
        ctx.state((p) => { for (const each of p.van) each.ticket.price++; })`,
    ),
    "a handler looks for a result in a list of its own, to which it has added it": process(
        "sold: Ticket[] = []; last = { seat: '', price: 0 };",
        `const list = ctx.state((p) => p.sold).slice(), last = ctx.state((p) => p.last);
        list.push(last); if (list.indexOf(last) !== 0) text = "wrong"`,
    ),
    "a type that branches without end is spelled as JSON": `
        interface Tree<Leaf> { leaf?: Leaf; list?: Tree<Leaf[]>; box?: Tree<{ it: Leaf }>; one?: Tree<[Leaf]> }
        ${process("", "const tree: Tree<Int> = {}; JSON.stringify(tree)")}`,
    "a stored object's class has a getter that is named like another type's field": `
        class Taxed { seat = ""; price = 5; get gross() { return 2 * this.price; } }
        ${process("sold: Ticket[] = []; sums = { gross: 0 };", "await meddle()", "this.sold.push(new Taxed())")}`,
    "a stored object's class is tested for where no stored object can come": `
        class Lost { id = ""; stage = "lost" } const trace = (): Lost | Ticket | string => new Lost();
        ${process("lost: Parcel[] = [];", "await meddle()", "const it = trace(); if (it instanceof Lost) this.lost.push(it)")}`,
    "a process that asks gets what a handler returns after a refusal": process("", "await meddle()", `_.refuse("no")`),
    "strings are compared, in a union that also has an object": `
        type Stage = "new" | "gone" | { heldBy: string }; const early: Stage[] = ["new"];
        ${process(`stage: Stage = "new";`, `if (!ctx.state((p) => early.includes(p.stage))) text = "wrong"`)}`,
    "identity is only a short way to say that nothing differs": `const usual = { seat: "", price: 0 };
        function differ(one: Ticket, other: Ticket) { if (one === other) return false; return one.price !== other.price; }
        ${process("last = { ...usual };", `if (ctx.state((p) => differ(p.last, usual))) text = "wrong"`)}`,
    "a record is emitted under its only name in use, or under one that picks it from a union": `
        type Sold = Readonly<Ticket>; type Sent = Exclude<Parcel | Ticket, Ticket>;
        ${process("", "ctx.emit<Sold>(ticket); ctx.emit<Sent>(parcel); ctx.emit<Parcel>(parcel)")}`,
    "an object is looked for just after a method has stored it": process(
        "sold: Ticket[] = []; sell(one: Ticket) { this.sold.push(one); }",
        `if (ctx.state((p) => { p.sell(ticket); return p.sold.indexOf(ticket); }) !== 0) text = "wrong"`,
    ),
    "an object with another id has taken the place": process(
        "last?: Parcel;",
        `ctx.state((p) => { p.last = parcel; }); await meddle(); parcel.stage = "gone"`,
        `this.last = { id: "y", stage: "new" }`,
    ),
    "an item is changed on both sides, and another event changes it back": process(
        "van: Parcel[] = [];",
        `ctx.state((p) => { p.van.push(parcel); }); await ctx.sleep(1);
        parcel.stage = "out"; ctx.state((p) => { p.van[0]!.stage = "out"; });
        await meddle(); ctx.state((p) => p.van.length)`,
        `this.van[0]!.stage = "new"`,
    ),
    "eight hundred objects are stored one by one, by their places in a list": process(
        "all = new Store<string, Parcel>();",
        `const load = Array.from({ length: 800 }, (_, n) => ({ id: String(n), stage: "new" }));
        for (let n = 0; n < load.length; n++) ctx.state((p) => p.all.set(load[n]!.id, load[n]!))`,
    ),
    "two thousand objects are stored ten at a time": process(
        "all = new Store<string, Parcel>();",
        `const load = Array.from({ length: 2000 }, (_, n) => ({ id: String(n), stage: "new" }));
        for (let n = 0; n < 2000; n += 10) ctx.state((p) => { for (const it of load.slice(n, n + 10)) p.all.set(it.id, it); })`,
    ),
    "five hundred objects with no id are dropped and changed, and as many others stay": process(
        "sold: Ticket[] = [];",
        `const all = Array.from({ length: 500 }, (_, n) => ({ seat: "a" + n, price: 1 }));
        ctx.state((p) => { p.sold.push(...all); }); await meddle();
        ctx.state((p) => { p.sold.splice(0, 500); }); for (const each of all) each.price++`,
        `for (let n = 0; n < 500; n++) this.sold.push({ seat: "b" + n, price: 1 })`,
    ),
    "it calls ctx.state as often as 0.6.0 could, over rows that keep their keys' order": process(
        "rows: { a: Int; b: Int; c: Int; d: Int; e: Int; f: Int }[] = [];",
        `await meddle(); for (let n = 0; n < 220; n++) ctx.state((p) => { p.rows[0]!.a++; });
        if (ctx.state((p) => Object.keys(p.rows[999]!).join("")) !== "fedcba") text = "wrong"`,
        "for (let n = 0; n < 1000; n++) this.rows.push({ f: n, e: n, d: n, c: n, b: n, a: n })",
    ),
    "it sorts sixteen thousand names with localeCompare": process(
        "",
        `const names = Array.from({ length: 16_000 }, (_, n) => "name" + ((n * 7919) % 100_003));
        names.sort((one, other) => one.localeCompare(other))`,
    ),
    "one large object is stored under two thousand keys": process(
        "terms = new Store<Int, { rates: { zone: string; cents: Int }[] }>();",
        `const terms = { rates: Array.from({ length: 200 }, (_, cents) => ({ zone: "z", cents })) };
        ctx.state((p) => { for (let n = 0; n < 2000; n++) p.terms.set(n, terms); })`,
    ),
    "it emits a thousand rows eight hundred times": `interface Page { rows: Ticket[] }
        ${process(
            "",
            `const rows = Array.from({ length: 1000 }, (_, price) => ({ seat: "1a", price }));
            for (let n = 0; n < 800; n++) ctx.emit<Page>({ rows })`,
        )}`,
    "a stored object keeps its JSON, though a message's type has the same fields": `interface Sell { price: Int; seat: string }
        ${process(
            "last: Ticket = { price: 1, seat: '' }; onSell(_: Context, __: Sell) {}",
            `await meddle(); if (ctx.state((p) => JSON.stringify(p.last)) !== '{"price":1,"seat":""}') text = "wrong"`,
        )}`,
    "identity is left for when an object is absent, in parentheses or an assignment": `
        const same = (a?: Ticket, b?: Ticket) => (a && b) ? a.seat === b.seat : a === b;
        function alike(a?: Ticket, b?: Ticket) { let is; if (!a || !b) is = a === b; else is = a.seat === b.seat; return is; }
        ${process("last?: Ticket;", `if (ctx.state((p) => same(p.last, ticket) || alike(p.last, ticket))) text = "wrong"`)}`,
    "identity is left for when an object is absent": `
        const same = (a?: Ticket, b?: Ticket) => (a && b ? a.seat === b.seat : a === b);
        function alike(a?: Ticket, b?: Ticket) { if (a !== undefined && b != null) return a.seat === b.seat; return a === b; }
        function equal(a?: Ticket, b?: Ticket) { if (a === undefined || b == null) { return a === b; } return a.seat === b.seat; }
        ${process(
            "last?: Ticket;",
            `if (ctx.state((p) => same(p.last, ticket) || alike(p.last, ticket) || equal(p.last, ticket))) text = "wrong"`,
        )}`,
    "identity only tells whether both objects are absent": `
        function same(one?: Ticket, other?: Ticket) { if (!one || !other) return one === other; return one.seat === other.seat; }
        ${process("last?: Ticket;", `if (ctx.state((p) => same(p.last, ticket))) text = "wrong"`)}`,
};

async function expectRight(cluster: Cluster): Promise<void> {
    assert.deepEqual(await cluster.call("p/1", "Go"), { text: "right" });
}

await describe("the checks", { concurrency: 3 }, () => {
    for (const [what, program] of Object.entries(sound)) {
        test(`pass a sound program: ${what}`, () => withCluster(program, expectRight));
    }

    test("refuse to store an object whose class a type guard tests", async () => {
        const program = `class Lost { id = ""; stage = "" } const isLost = (it: unknown) => it instanceof Lost;
            ${process("one: Parcel = new Lost();", "", "isLost(this.one)")}`;
        await assert.rejects(build(program), /plain data.* Lost,/);
    });

    for (const [what, pattern] of Object.entries({ changes: "{ fee = 7 }", drops: "{ fee: fee }" })) {
        const program = process(
            "fees = 0; terms: { fee?: number } = {};",
            `ctx.state((p) => { let fee: number | undefined; ({ fee = 5 } = p.terms); p.fees += fee ?? 0; });
            await ctx.sleep(1e6)`,
        );
        test(`refuse a deploy that ${what} a default in an assignment's pattern`, () =>
            withCluster(program, (cluster) =>
                assert.rejects(deployWhileWaiting(cluster, program.replace("{ fee = 5 }", pattern)), /ctx\.state/),
            ));
    }

    const takings = {
        "a computed key": ["const { [band]: fee } = p.terms", '"day"', '"night"'],
        "a getter that has a computed key": ["const { [band]: fee } = new Terms()", "101", "202"],
        "a getter that has a quoted key": ["const { 'day': fee } = new Terms()", "101", "202"],
        "an assigned getter": ["let day; ({ day } = new Terms()); const fee = day", "101", "202"],
        "a getter that a loop assigns": [
            "let fee = 0; for ({ it: { day: fee } } of [{ it: new Terms() }]);",
            "101",
            "202",
        ],
    } as const;
    for (const [what, [taking, from, to]] of Object.entries(takings)) {
        const program = `const band = "day"; class Terms { get day() { return 101; } }
            ${process("fees = 0; terms = { day: 5, night: 7 };", `ctx.state((p) => { ${taking}; p.fees += fee; }); await ctx.sleep(1e6)`)}`;
        test(`refuse a deploy that changes ${what} in a pattern`, () =>
            withCluster(program, (cluster) =>
                assert.rejects(deployWhileWaiting(cluster, program.replace(from, to)), /runs other code/),
            ));
    }

    test("let a deploy change a comment in a JavaScript file", () => {
        write("fare.d.ts", "export function fare(): number;");
        write("fare.js", "export const fare = () => 1;");
        const program = `import { fare } from "./fare.js";
            ${process("n = 0;", "ctx.state((p) => (p.n = fare())); await ctx.sleep(1e6)")}`;
        return withCluster(program, async (cluster) => {
            write("fare.js", "/** In cents. */ export const fare = () => 1;");
            await deployWhileWaiting(cluster, program);
        });
    });

    test("let a deploy rename a variable after which a field was named", () => {
        const program = process(
            "last = { cents: 0 };",
            "const cents = 2; ctx.state((p) => { p.last = { cents }; }); await ctx.sleep(1e6)",
        );
        const renamed = program.replace("const cents", "const amount").replace("{ cents }", "{ cents: amount }");
        return withCluster(program, (cluster) => deployWhileWaiting(cluster, renamed));
    });

    const unrelated = {
        "a handler, after a field was set by its name": `
            function put<Key extends keyof P>(p: P, key: Key, value: P[Key]) { p[key] = value; }
            ${process("n = 0;", `ctx.state((p) => put(p, "n", 1)); await ctx.sleep(1e6)`, "this.n = 101")}`,
        "a method that is only named like a generic class's": `
            class Box<Item> { constructor(private item: Item) {} open() { return this.item; } }
            class Door { open() { return 101; } }
            ${process("n = 0;", "ctx.state((p) => (p.n = new Box(1).open())); await ctx.sleep(1e6)", "new Door().open()")}`,
    };
    for (const [what, program] of Object.entries(unrelated)) {
        test(`let a deploy change ${what}`, () =>
            withCluster(program, (cluster) => deployWhileWaiting(cluster, program.replace("101", "202"))));
    }
});
