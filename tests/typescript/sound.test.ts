// Programs on either side of the checks for what a process would lose. Each check goes by all of a program's code, so each
// program is a module of its own.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { buildText, TestCluster, write, type Cluster } from "./support.js";

const build = (program: string): Promise<string> =>
    buildText(`import { Store, type Context, type Flow, type Int } from "tandem";
        interface Go {} interface Meddle {} interface Told { text: string }
        interface Parcel { id: string; stage: string } interface Ticket { seat: string; price: Int }
        ${program}`);

/** `onGo` runs the body, in which `meddle()` waits for the event `onMeddle`. */
const process = (members: string, body: string, meddling = ""): string => `export class P {
    ${members}
    onMeddle(_: Context, __: Meddle): Go { ${meddling}; return {}; }
    static async onGo(ctx: Flow<P>, _: Go): Promise<Told> {
        const meddle = () => ctx.ask<Meddle, Go>(ctx.self(), {}, 5000);
        const parcel = { id: "x", stage: "new" }, ticket = { seat: "1a", price: 5 };
        let text = "right";
        ${body};
        return { text };
    }
}`;

const parcels = "inbox = new Map<string, Parcel>();";
const keepParcel = `ctx.state((p) => { p.inbox.set("x", parcel); })`;
const reseat = "reseat(one: Ticket) { one.seat = '9z'; }";
const shelves = (item: string): string =>
    `shelves: { id: string; all: ${item}[] }[] = [{ id: "low", all: [] }, { id: "high", all: [] }];`;

/** `onSell` has this parameter, and looks for `sell` by its JSON among the stored tickets. */
const echoed = (parameter: string, message: string): string => `const key = (one: Ticket) => JSON.stringify(one);
    ${process(
        `sold: Ticket[] = [{ price: 5, seat: "1a" }];
        onSell(_: Context, ${parameter}): Told { return { text: this.sold.map(key).includes([sell].map(key)[0]!) ? "right" : "wrong" }; }`,
        `await meddle(); text = (await ctx.ask<Sell, Told>(ctx.self(), ${message}, 5000)).text`,
    )}`;

const sound: Record<string, string> = {
    "each object in a tuple keeps its own order of keys": process(
        "pairs: [Parcel, Ticket][] = [];",
        `await meddle();
        if (ctx.state((p) => p.pairs.map(([, each]) => Object.keys(each)[0]).join()) !== "seat,price") text = "wrong"`,
        `const one = { id: "", stage: "" }; this.pairs.push([one, { seat: "", price: 1 }], [one, { price: 1, seat: "" }])`,
    ),
    "a stored object has the JSON of its echo": process(
        "last: Ticket = { price: 1, seat: '' }; onTicket(_: Context, one: Ticket): Ticket { return one; }",
        `const echo = await ctx.ask<Ticket, Ticket>("p/2", ctx.state((p) => p.last), 5000);
        if (ctx.state((p) => JSON.stringify(p.last) !== JSON.stringify(echo))) text = "wrong"`,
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
    "a stored object's JSON is a key, by which its echo is found": process(
        "last: Ticket = { price: 1, seat: '' }; onTicket(_: Context, one: Ticket): Ticket { return one; }",
        `const seen = new Set([ctx.state((p) => JSON.stringify(p.last))]);
        const echo = await ctx.ask<Ticket, Ticket>("p/2", ctx.state((p) => p.last), 5000);
        if (!seen.has(JSON.stringify(echo))) text = "wrong"`,
    ),
    "a stored object keeps its JSON, though a message's type has the same fields": `interface Sell { price: Int; seat: string }
        ${process(
            "last: Ticket = { price: 1, seat: '' }; onSell(_: Context, __: Sell) {}",
            `await meddle(); if (ctx.state((p) => JSON.stringify(p.last)) !== '{"price":1,"seat":""}') text = "wrong"`,
        )}`,
    "a stored object has the JSON of an equal message of another type": `interface Sell extends Ticket {}
        ${echoed("sell: Sell", "ticket")}`,
    "a stored object has the JSON of the rest of a message": `interface Sell { to: string; seat: string; price: Int }
        ${echoed("{ to, ...sell }: Sell", "{ to: '', ...ticket }")}`,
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

const losing: Record<string, string> = {
    "another event has moved twice": process(
        `${parcels} van: Parcel[] = []; done: { parcel: Parcel; at: Int }[] = [];`,
        `${keepParcel}; await meddle(); parcel.stage = "gone"`,
        `const it = this.inbox.get("x")!; this.inbox.clear(); this.van.push(it); this.done.push({ parcel: this.van.pop()!, at: 1 })`,
    ),
    "a helper has moved to another item": process(
        shelves("Parcel"),
        `ctx.state((p) => { p.shelves[0]!.all.push(parcel); }); await meddle(); parcel.stage = "gone"`,
        "const lift = (from: Parcel[], to: Parcel[]) => to.push(from.pop()!); lift(this.shelves[0]!.all, this.shelves[1]!.all)",
    ),
    "has no id, and was moved to another item": process(
        shelves("Ticket"),
        "ctx.state((p) => { p.shelves[0]!.all.push(ticket); }); await meddle(); ticket.price++",
        "this.shelves[1]!.all.push(this.shelves[0]!.all.pop()!)",
    ),
    "has no fixed field, in an array from which nothing is ever dropped": process(
        `sold: Ticket[] = []; ${reseat}`,
        "ctx.state((p) => { p.sold.push(ticket); }); await meddle(); ticket.price++",
        "this.reseat(this.sold[0]!)",
    ),
    "is a list, which no other code replaces": process(
        "seats: string[] = [];",
        `const seats = ["1a"]; ctx.state((p) => { p.seats = seats; }); await meddle(); seats.push("2b")`,
        `this.seats.push("3c")`,
    ),
    "has a twin with that change, until another event drops the twin": process(
        "sold: Ticket[] = [];",
        `ctx.state((p) => { p.sold.push(ticket); }); ticket.price++; ctx.state((p) => { p.sold.push({ ...ticket }); });
        await meddle(); ctx.state((p) => p.sold.length)`,
        "this.sold.pop()",
    ),
    "was stored by its place in a list, out of their order": process(
        parcels,
        `const load = ["a", "b", "c", "d"].map((id) => ({ id, stage: "new" }));
        ctx.state((p) => { for (const n of [1, 3, 2]) p.inbox.set(load[n]!.id, load[n]!); });
        await meddle(); load[3]!.stage = "gone"`,
    ),
    "was stored again and again in a growing list": process(
        "van: Parcel[] = [];",
        `const load = [parcel];
        while (load.push({ id: String(load.length), stage: "new" }) < 5) { ctx.state((p) => { p.van = [...load]; }); await meddle(); }
        parcel.stage = "gone"`,
    ),
    "was stored twice, and then under many keys of which only the first is not brought up to date": process(
        parcels,
        `for (const key of "xxyz") ctx.state((p) => { p.inbox.set(key, parcel); }); await meddle();
        parcel.stage = "gone"; ctx.state((p) => { for (const key of "yz") p.inbox.set(key, parcel); })`,
    ),
    "another event has given a new id": process(
        "last?: Parcel;",
        `ctx.state((p) => { p.last = parcel; }); await meddle(); parcel.stage = "gone"`,
        `this.last!.id = "y"`,
    ),
    "a later ctx.state uses only for another field": process(
        "inbox = new Map<string, Parcel & { note: string }>(); log: string[] = [];",
        `const noted = { ...parcel, note: "" }; ctx.state((p) => { p.inbox.set("x", noted); }); await meddle();
        noted.stage = "gone"; ctx.state((p) => { p.log.push(noted.id); })`,
        `this.inbox.get("x")!.note = "wet"`,
    ),
};

async function withCluster(program: string, use: (cluster: Cluster) => Promise<void>): Promise<void> {
    const cluster = await TestCluster.start(await build(program), { boxes: 3 });
    try {
        await use(cluster);
    } finally {
        await cluster.close();
    }
}

async function expectRight(cluster: Cluster): Promise<void> {
    assert.deepEqual(await cluster.call("p/1", "Go"), { text: "right" });
}

async function deployWhileWaiting(cluster: Cluster, program: string): Promise<void> {
    await cluster.submit("p/1", "Go");
    await cluster.runUntilSaved();
    await cluster.deploy(await build(program));
}

await describe("the checks", { concurrency: 3 }, () => {
    for (const [what, program] of Object.entries(sound)) {
        test(`pass a sound program: ${what}`, () => withCluster(program, expectRight));
    }

    for (const [what, program] of Object.entries(losing)) {
        test(`notice a lost change to an object that ${what}`, () =>
            withCluster(program, (cluster) => assert.rejects(cluster.call("p/1", "Go"), /changed after ctx.state/)));
    }

    test("notice a lost change to the first of two objects that were one before a deploy", () => {
        const body = `const twin = parcel; ctx.state((p) => { p.van.push(parcel); }); ctx.state((p) => { p.van.push(twin); });
            await ctx.sleep(60_000); parcel.stage = "gone"`;
        const program = process("van: Parcel[] = [];", body);
        return withCluster(program, async (cluster) => {
            await deployWhileWaiting(cluster, program.replace("twin = parcel", "twin = { ...parcel }"));
            await cluster.runFor(61_000);
            await assert.rejects(cluster.call("p/1", "Meddle"), /changed after ctx.state/);
        });
    });

    const ownFields = {
        "is changed in a copy of a result": `const one = JSON.parse(JSON.stringify(head)); one.tags.push("own")`,
        "only happens to equal a result's": `const one = { id: "b", tags: [] }`,
        "is in an object that equals a result": `const one = { id: "a", tags: [] }`,
        "has only the JSON of a result's": `const one = { id: "a", tags: Object.assign([], { toJSON: () => [], 0: "own" }) }`,
    };
    for (const [what, making] of Object.entries(ownFields)) {
        const program = process(
            "order = { id: 'a', tags: [] as string[] }; head = { id: '' };",
            `const head = ctx.state((p): { id: string } => p.order); ${making}; ctx.state((p) => { p.head = one; ctx.log(head); })`,
        );
        test(`refuse to drop an undeclared field that ${what}`, () =>
            withCluster(program, (cluster) => assert.rejects(cluster.call("p/1", "Go"), /the field tags/)));
    }

    test("refuse to store an object whose class a type guard tests", async () => {
        const program = `class Lost { id = ""; stage = "" } const isLost = (it: unknown) => it instanceof Lost;
            ${process("one: Parcel = new Lost();", "", "isLost(this.one)")}`;
        await assert.rejects(build(program), /plain data.* Lost,/);
    });

    test("refuse to compare objects by identity once both are known to be there", async () => {
        const program = `function same(one?: Ticket, other?: Ticket) { if (!one || !other) return false; return one === other; }
            ${process("last?: Ticket;", "ctx.state((p) => same(p.last, ticket))")}`;
        await assert.rejects(build(program), /by their identity/);
    });

    const decidedByIdentity = {
        "after a test that both are absent": "if (!a && !b) return true; return a === b",
        "after a test that both are null": "if (a == null && b == null) return true; return a === b",
        "after a test that either is there": "if (a || b) return a === b; return true",
        "after a test for absence that goes on": "if (!a || !b) console.log('none'); return a === b",
        "to leave one out of a list": "if (a === b) return []; return [a]",
    };
    for (const [what, body] of Object.entries(decidedByIdentity)) {
        const program = `function judge(a?: Ticket, b?: Ticket) { ${body}; }
            ${process("last?: Ticket;", "ctx.state((p) => { judge(p.last, ticket); })")}`;
        test(`refuse to compare objects by identity ${what}`, () =>
            assert.rejects(build(program), /by their identity/));
    }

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

    test("keep no order for a type whose stored objects are compared as JSON", () => {
        const fields = "old: Ticket = { seat: '', price: 1 }; next: Ticket = { price: 1, seat: '' };";
        const body = `if (ctx.state((p) => JSON.stringify(p.old) !== JSON.stringify(p.next))) text = "wrong"`;
        return withCluster(process(fields, body), expectRight);
    });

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
