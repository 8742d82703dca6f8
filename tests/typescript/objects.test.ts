// A process and its waiting handlers have the very same objects, as in Node. generated.test.ts tries random programs.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { answerOfNode, build, deployWhileWaiting, process, withCluster, withModule } from "./programs.js";
import { patchModule, type Cluster, type Edit } from "./support.js";

const inbox = "inbox = new Store<string, Parcel>();";
const keep = `ctx.state((p) => { p.inbox.set("x", parcel); })`;
const tellStage = `text = ctx.state((p) => p.inbox.get("x")!.stage)`;
const rows = (count: number): string => `Array.from({ length: ${count} }, (_, price) => ({ seat: "", price }))`;

const asInNode: Record<string, string> = {
    "a handler's typed array, of which the process keeps a view": process(
        "head = new Uint16Array(0);",
        `const own = new Uint16Array(6).subarray(1); ctx.state((p) => { p.head = own.subarray(1, 3); }); await meddle();
        own[1] = own[2]! + 1; await ctx.sleep(1); await meddle(); text = own + " " + ctx.state((p) => p.head.join())`,
        "this.head[1] += 5",
    ),
    "a view that ctx.state gives of the process's typed array, and of the handler's": process(
        "all = new Uint8Array([1, 2, 3, 4]);",
        `const part = ctx.state((p) => p.all.subarray(2)), own = new Uint8Array(2), half = ctx.state(() => own.subarray(1));
        await meddle(); part[0] = part[1]! + 1; half[0] = 8; await ctx.sleep(1);
        text = [part, own, ctx.state((p) => p.all.join())].join(" ")`,
        "this.all[3] += 10",
    ),
    "a change after others have moved the object twice": process(
        `${inbox} van: Parcel[] = []; done: { parcel: Parcel }[] = [];`,
        `${keep}; await meddle(); parcel.stage = "gone"; await ctx.sleep(1); text = ctx.state((p) => JSON.stringify(p.done))`,
        `this.van.push(this.inbox.get("x")!); this.inbox.clear(); this.done.push({ parcel: this.van.pop()! })`,
    ),
    "a change on each side, and a result that follows the process": process(
        "last = { seat: '', price: 0 };",
        `const before = ctx.state((p) => p.last); before.price++; await meddle(); ctx.state((p) => p.last.price++);
        await ctx.sleep(1); text = before.price + " " + ctx.state((p) => p.last === before)`,
        "this.last.price += 10",
    ),
    "a twin, and a successor with the same id, are other objects": process(
        "van: Parcel[] = [];",
        `ctx.state((p) => p.van.push(parcel, { ...parcel })); await meddle(); parcel.stage = "gone";
        text = ctx.state((p) => JSON.stringify(p.van) + p.van.indexOf(parcel) + new Set(p.van).has(parcel))`,
        "this.van[0] = { ...this.van[0]! }",
    ),
    "a list within an object that was spread": process(
        "order = { id: '', lines: [''] };",
        `const order = { id: "draft", lines: ["tea"] }; ctx.state((p) => { p.order = order; }); await meddle();
        order.lines.push("coffee"); order.id = "late"; await ctx.sleep(1); text = ctx.state((p) => JSON.stringify(p.order))`,
        `this.order = { ...this.order, id: "a" }`,
    ),
    "ctx.state changes its handler's own data": process(
        "n = 4;",
        `class Tally { count = 0; raise() { this.count++; } }
        const [seen, tally, bytes, day] = [[] as number[], new Tally(), new Uint8Array(9), new Date(0)];
        ctx.state((p) => { seen.push(p.n); tally.raise(); bytes[7] = p.n; day.setTime(p.n); ticket.price = p.n; });
        await meddle(); await meddle(); text = JSON.stringify([seen, tally, bytes, day, ticket])`,
    ),
    "fields that a type lacks, or that are undefined, and a way back to their object": process(
        "heads: { id: string; note?: string }[] = [];",
        `const head = { id: "a", note: undefined, cents: 5n, tags: new Set(["\\ud800"]) }; Object.assign(head, { self: head });
        ctx.state((p) => p.heads.push({ ...head })); await meddle();
        text = ctx.state((p) => { const it = p.heads[0] as typeof head & { self: { self: object } };
            return [Object.keys(it), it.cents, [...it.tags][0]!.charCodeAt(0), it.self === it.self.self].join(); })`,
    ),
    "a typed array in two places, and parts of one that do not overlap": process(
        "parts: Uint8Array[] = [];",
        `ctx.state((p) => { const all = Uint8Array.of(1, 2, 3), head = all.subarray(0, 2); p.parts.push(head, all.subarray(2), all.subarray(1, 1), head); });
        await meddle(); text = ctx.state((p) => p.parts.join(" "))`,
        "this.parts[0]![0] = 9",
    ),
    "a frozen object, and one with no prototype": process(
        "last?: Ticket; counts: Record<string, Int> = Object.create(null); said = '';",
        `ctx.state((p) => { p.last = Object.freeze(ticket); }); await meddle();
        text = ctx.state((p) => p.said + ("toString" in p.counts)) + Object.isFrozen(ticket)`,
        `try { this.last!.price++; } catch { this.said = "threw"; }`,
    ),
    "a module's constant, also within a list or an undeclared field": `const plans = new Map([["usual", { seat: "", price: 1 }]]);
        const usual = plans.get("usual")!;
        ${process(
            "plan = usual; all = [usual]; head = { id: '' };",
            `const got = ctx.state((p) => p.plan); await meddle();
            text = ctx.state((p) => [got, p.plan, p.all[0], Reflect.get(p.head, "usual")].map((it) => it === usual).join())`,
            "Object.assign(this.head, { usual })",
        )}`,
    "a loop over a Map that others change while it waits": process(
        "jobs = new Map([[1, 'a'], [2, 'b'], [3, 'c']]);",
        "text = ''; for (const [, job] of ctx.state((p) => p.jobs)) { text += job; await meddle(); }",
        "this.jobs.delete(2); this.jobs.set(4, 'd')",
    ),
    "a loop over a Map whose last key others delete and set again": process(
        "jobs = new Map([[1, 'a'], [2, 'b']]); events = 0;",
        "text = ''; for (const [, job] of ctx.state((p) => p.jobs)) { text += job; await meddle(); await meddle(); }",
        "if ([3, 6].includes(++this.events)) { this.jobs.delete(2); this.jobs.set(2, this.events < 6 ? 'b' : 'c'); }",
    ),
    "a loop over a Set in a Store, whose last item ctx.state deletes and adds again": process(
        "all = new Store<Int, Set<string>>();",
        `text = ""; ctx.state((p) => p.all.set(1, new Set("ab")));
        for (const job of ctx.state((p) => p.all.get(1)!)) {
            text += job; await meddle();
            if (job === "b" && text.length < 4) ctx.state((p) => { p.all.get(1)!.delete(job); p.all.get(1)!.add(job); });
        }`,
    ),
    "objects that ctx.state reaches through a local class, an accessor or a prototype": process(
        "sold: Ticket[] = [];",
        `const [a, b, c, d] = [{ ...ticket }, { ...ticket }, { ...ticket }, { ...ticket }];
        class Base extends Array { sell(p: P) { p.sold.push(a); } }
        class Step extends Base { static next() { return b; } get last() { return c; } }
        const step = new Step(), heir = Object.create({ d }) as { d: Ticket };
        ctx.state((p) => { step.sell(p); p.sold.push(Step.next(), step.last, heir.d); }); await meddle();
        for (const it of [a, b, c, d]) it.price++; await meddle(); text = ctx.state((p) => JSON.stringify(p.sold))`,
    ),
    "a DataView of the process's typed array": process(
        "bytes = new Uint8Array(2); n = 0;",
        `const view = new DataView(ctx.state((p) => p.bytes).buffer); ctx.state((p) => { p.n = view.byteLength; });
        await meddle(); view.setUint16(0, 258); await meddle(); text = ctx.state((p) => p.bytes.join())`,
    ),
    "the holes of arrays": process(
        "hours: (Int | undefined)[] = []; spare = new Array<Int | undefined>(3); head = { id: '' }; rows = new Store<Int, (Int | undefined)[]>();",
        `const hours = ctx.state((p) => p.hours); await meddle(); ctx.state((p) => { delete p.hours[1]; p.hours.length = 9; });
        await ctx.sleep(1);
        text = ctx.state((p) => [hours, p.spare, p.rows.get(1)!, Reflect.get(p.head, "more") as Int[]].map((it) => Object.keys(it) + "/" + it.length).join(" "))`,
        "this.hours[1] = this.hours[5] = 2; this.hours[3] = undefined; this.rows.set(1, [, 1]); Object.assign(this.head, { more: [1, , ,] })",
    ),
    "an object that lies in a #private field": `class Safe { #it = { seat: "", price: 1 }; get it() { return this.#it; } }
        ${process(
            "last?: Ticket;",
            `const safe = new Safe(); ctx.state((p) => { p.last = safe.it; }); await meddle(); await meddle(); text = String(safe.it.price)`,
            "this.last!.price++",
        )}`,
    "twenty thousand objects that a handler holds while it waits": process(
        "sold: Ticket[] = [];",
        `const all = ${rows(20_000)}; ctx.state((p) => { p.sold = all; }); await meddle(); await meddle(); text = String(all[19_999]!.price)`,
        "this.sold[19_999]!.price++",
    ),
    "twenty thousand that it was given, and that the process drops": process(
        `sold: Ticket[] = ${rows(20_000)};`,
        "const all = ctx.state((p) => p.sold); await meddle(); await meddle(); text = String(all[19_999]!.price)",
        "this.sold[19_999]?.price && this.sold[19_999].price++; this.sold = []",
    ),
};

const parking: Record<string, [program: string, why: RegExp]> = {
    "shares an object that only a bound function has": [
        process(
            "last?: Ticket;",
            "const get = ((it: Ticket) => it).bind(null, ticket); ctx.state((p) => { p.last = get(); }); await meddle()",
        ),
        /a replay could not find it again/,
    ],
    "stores a typed array and a view of it": [
        process(
            "whole = new Uint8Array(4); tail = new Store<Int, Uint8Array>();",
            "ctx.state((p) => { p.tail.set(1, p.whole.subarray(3)); })",
        ),
        /share their bytes, as after subarray/,
    ],
    "stores a new array over its DataView's buffer": [
        process(
            "bytes?: Uint8Array;",
            "const view = new DataView(new ArrayBuffer(2)); ctx.state((p) => { p.bytes = new Uint8Array(view.buffer); }); await meddle()",
        ),
        /a typed array over a buffer of its handler's/,
    ],
    "stores a new array around its own": [
        process(
            "bytes?: Uint8Array;",
            "const part = new Uint8Array(4).subarray(2); ctx.state((p) => { p.bytes = new Uint8Array(part.buffer); }); await meddle()",
        ),
        /a typed array over a buffer of its handler's/,
    ],
    "gets an object of a class": [
        `class Free { seat = ""; price = 0 } ${process("", "text = ctx.state((): Ticket => new Free()).seat")}`,
        /must be plain data, but holds an object of a class/,
    ],
    "gets the process itself": [
        process("n = 0;", "text += ctx.state((p): { n: number } => p).n"),
        /the process itself/,
    ],
    "stores a function in a field that its type lacks": [
        process("last?: Ticket;", "ctx.state((p) => { p.last = { ...ticket, ...{ sell() {} } }; })"),
        /does not declare must be plain data, but holds a function/,
    ],
    ...Object.fromEntries(
        Object.entries({
            "a Store's objects": ["all = new Store<Int, { bytes: Uint8Array }>();", "p.all.set(n, blob)"],
            "a Store's strings": ["all = new Store<Int, string>();", "p.all.set(n, line)"],
            "a list": ["all: string[] = [];", "p.all.push(line)"],
            "undeclared fields": ["all = new Store<Int, Go>();", "p.all.set(n, { blob })"],
        }).map(([place, [field = "", storing = ""]]): [string, [string, RegExp]] => [
            `stores one MiB a thousand times in ${place}`,
            [
                process(
                    field,
                    `ctx.state((p) => { const blob = { bytes: new Uint8Array(1 << 20) }, line = "x".repeat(1 << 20);
                    for (let n = 0; n < 1000; n++) ${storing}; })`,
                ),
                place === "undeclared fields" ? /did more work than/ : /would write more than 64 MiB/,
            ],
        ]),
    ),
    "changes a module's constant through a field": [
        `const usual = { n: 0 }; ${process("limits = usual;", "ctx.state((p) => p.limits.n++)")}`,
        /read-only/,
    ],
};

async function textsAfterTheWait(cluster: Cluster): Promise<string[]> {
    await cluster.runFor(65_000);
    assert.equal(await cluster.whyParked("p/1"), null);
    return (await cluster.output<{ text: string }>("p/1", "Told")).map(({ text }) => text);
}

async function whyParkedAfterTheWait(cluster: Cluster): Promise<string> {
    await cluster.skip(60_000);
    await cluster.runFor(5000);
    return (await cluster.whyParked("p/1")) ?? "";
}

/** Its handlers begin as those of 0.6.1 did, with no `endings` in their journals. */
const buildWithCopies = async (program: string, ...more: Edit[]): Promise<string> =>
    patchModule(await build(program), ["endings: []", "unnamed: []"], ...more);

/** And as those of 0.6.0 did, whose journals do not say what `ctx.state` has used or stored. */
const buildAs060 = (program: string): Promise<string> =>
    buildWithCopies(program, ["call.aliases = ", "call.unnamed = "], ["call.given = ", "call.taken = "]);

await describe("objects", { concurrency: 3 }, () => {
    for (const [what, program] of Object.entries(asInNode)) {
        test(`are as in Node: ${what}`, () =>
            withCluster(program, async (cluster) =>
                assert.deepEqual(await cluster.call("p/1", "Go"), await answerOfNode(program)),
            ));
    }

    for (const [what, [program, why]] of Object.entries(parking)) {
        test(`park a handler that ${what}`, () =>
            withCluster(program, (cluster) => assert.rejects(cluster.call("p/1", "Go"), why)));
    }

    test("cost a journal only what has changed", () => {
        const body = `const all = ctx.state((p) => p.sold); for (let n = 0; n < 400; n++) await meddle();
            text = String(all.length); await ctx.sleep(60_000)`;
        const program = process(`sold: Ticket[] = ${rows(50)};`, body, "this.sold.push({ seat: '', price: 1 })");
        return withCluster(program, async (cluster) => {
            await cluster.submit("p/1", "Go");
            await cluster.runFor(30_000);
            const { flows } = await cluster.state<{ flows: object }>("p/1");
            const size = JSON.stringify(flows, ["journal", ...Object.keys(flows)]).length;
            assert.ok(size > 400 * 50 && size < 400 * 300, String(size));
            assert.deepEqual(await textsAfterTheWait(cluster), ["450"]);
        });
    });

    for (const step of ["ctx.state((p) => { p.turn(); }); await ctx.sleep(1)", "await meddle()"]) {
        test(`cost a journal little when a list of strings moves on by many, in ${step.slice(0, 12)}`, () => {
            const members = `queue = Array.from({ length: 2000 }, (_, n) => "meter/" + n);
                turn() { this.queue.push(this.queue.splice(0, 25)[3] + "again"); }`;
            const body = `const queue = ctx.state((p) => p.queue); for (let n = 0; n < 30; n++) { ${step}; }
                await ctx.sleep(60_000); text = [queue.length, queue[0], queue.at(-1)].join()`;
            return withCluster(process(members, body, "this.turn()"), async (cluster) => {
                await cluster.submit("p/1", "Go");
                await cluster.runFor(10_000);
                const { flows } = await cluster.state<{ flows: object }>("p/1");
                assert.ok(JSON.stringify(flows, ["journal", ...Object.keys(flows)]).length < 50_000);
                assert.deepEqual(await textsAfterTheWait(cluster), ["1280,meter/750,meter/728again"]);
            });
        });
    }

    test("are let go by the handlers that a deploy drops", () => {
        const plain = (field: string): string =>
            `export class P { ${field} log: string[] = []; onMeddle(_: Context, __: Meddle): Go { return {}; } onGo(ctx: Context, __: Go) { ctx.emit<Told>({ text: "" }); } }`;
        const field = "basket = { items: 0 };";
        const program = process(
            `${field} log: string[] = [];`,
            "const it = ctx.state((p) => p.basket); await ctx.sleep(60_000); it.items++",
        );
        return withCluster(program, async (cluster) => {
            await deployWhileWaiting(cluster, plain(field), ["P.flows", "AwaitEnded"]);
            await cluster.runFor(65_000);
            await cluster.deploy(await build(plain("")), ["P.basket"]);
            assert.deepEqual(await cluster.state("p/1"), { log: [] });
        });
    });

    test("that two handlers loop over give each only the entries that are new to it", () => {
        const body = `text = ""; for (const job of ctx.state((p) => p.jobs)) { text += job; await ctx.sleep(10_000); }`;
        const program = process("jobs = new Set('a');", body, "this.jobs.clear(); this.jobs.add('a')");
        return withCluster(program, async (cluster) => {
            for (const message of ["Go", "Meddle", "Go"]) {
                await cluster.submit("p/1", message);
                await cluster.runFor(1000);
            }
            assert.deepEqual(await textsAfterTheWait(cluster), ["a", "aa"]);
        });
    });

    for (const [when, wait] of Object.entries({ "at once": "", "after a wait": "await meddle();" })) {
        test(`of a table are copied for each place that stores them ${when}`, () => {
            const program = `import { table } from "tandem";
                interface Fares { usual: { ticket: Ticket } } const fares = table<Fares>("fares");
                ${process(
                    "sold = new Store<Int, { ticket: Ticket }>(); last: { fare?: { ticket: Ticket } } = {};",
                    `const fare = ctx.state((_, ctx) => ctx.table(fares).usual), own = { fare }; ${wait}
                    ctx.state((p) => { p.sold.set(1, fare); p.sold.set(2, fare); p.last = own; }); await meddle();
                    text = ctx.state((p) => [...p.sold.values(), own.fare, fare].map((it) => it.ticket.price).join())`,
                    "if (this.last.fare) { this.sold.get(1)!.ticket.price += 5; this.last.fare.ticket.price += 7; }",
                )}`;
            return withCluster(program, async (cluster) =>
                assert.deepEqual(await cluster.call("p/1", "Go"), { text: "5,0,7,0" }),
            );
        });
    }

    const places = {
        "a Store": [inbox, keep],
        "a list": ["van: Parcel[] = [];", "ctx.state((p) => { p.van.push(parcel); })"],
        "a Store that it has left": [
            `${inbox} van: Parcel[] = [];`,
            `${keep}; await meddle()`,
            `this.van = [...this.inbox.values()]; this.inbox.clear()`,
        ],
    };
    for (const [place, [field = "", storing = "", moving]] of Object.entries(places)) {
        test(`park a handler with copies that changes one in ${place}, until it stores that again`, async () => {
            const program = (again: string): string =>
                process(
                    field,
                    `${storing}; await ctx.sleep(60_000); parcel.stage = "gone"; await ctx.sleep(1); ${again}`,
                    moving,
                );
            await withModule(await buildWithCopies(program("")), async (cluster) => {
                await deployWhileWaiting(cluster, program(""));
                assert.match(await whyParkedAfterTheWait(cluster), /has only a copy, since Tandem 0.6 began/);
                await cluster.deploy(await build(program(storing)));
                await cluster.resume("p/1");
                assert.deepEqual(await textsAfterTheWait(cluster), ["right"]);
                assert.match(JSON.stringify(await cluster.state("p/1")), /gone/);
            });
        });
    }

    test("park a handler of 0.6.0 that changes one which it has stored, but not one that it has only shown", async () => {
        const program = (again: string): string =>
            process(
                `${inbox} price = 0;`,
                `${keep}; ctx.state((p) => { p.price = ticket.price; }); await ctx.sleep(60_000);
                ticket.price++; parcel.stage = "gone"; ${again}`,
            );
        await withModule(await buildAs060(program("")), async (cluster) => {
            await deployWhileWaiting(cluster, program(""));
            assert.match(await whyParkedAfterTheWait(cluster), /put it into the process, which has only a copy/);
            await cluster.deploy(await build(program(keep)));
            await cluster.resume("p/1");
            assert.deepEqual(await textsAfterTheWait(cluster), ["right"]);
            assert.match(JSON.stringify(await cluster.state("p/1")), /gone/);
        });
    });

    test("let a handler with copies fill one afresh for each entry", async () => {
        const body = `for (let n = 0; n < 3; n++, ticket.price++) { ctx.state((p) => { p.sold.push(ticket); }); await ctx.sleep(20_000); }
            text = ctx.state((p) => p.sold.map(({ price }) => price).join())`;
        await withModule(await buildWithCopies(process("sold: Ticket[] = [];", body)), async (cluster) => {
            await cluster.submit("p/1", "Go");
            await cluster.runFor(1000);
            await cluster.skip(20_000);
            await cluster.skip(20_000);
            assert.deepEqual(await textsAfterTheWait(cluster), ["5,6,7"]);
        });
    });

    test("are copies to the end for a handler that began with them, and shared by the next", async () => {
        const body = `${keep}; const seen = ctx.state((p) => p.inbox.get("x")!); await ctx.sleep(60_000);
            parcel.stage += "+own"; ctx.state((p) => { p.inbox.get("x")!.stage += "+stored"; }); await ctx.sleep(1);
            ${tellStage} + " " + seen.stage`;
        const program = process(inbox, body);
        await withModule(await buildWithCopies(program), async (cluster) => {
            await deployWhileWaiting(cluster, program);
            assert.deepEqual(await textsAfterTheWait(cluster), ["new+stored new"]);
            await cluster.submit("p/1", "Go");
            assert.equal((await textsAfterTheWait(cluster))[1], "new+own+stored new+own+stored");
        });
    });

    test("that are copies still cannot be changed by a handler that began with them", async () => {
        const program = process("van: Parcel[] = [];", "ctx.state((p) => p.van).push(parcel)");
        await withModule(await buildWithCopies(program), (cluster) =>
            assert.rejects(cluster.call("p/1", "Go"), /a result of ctx.state was changed/),
        );
    });

    const waiting = process(inbox, `${keep}; await ctx.sleep(60_000); parcel.stage = "gone"; ${tellStage}`);
    const hooked = (hook: string): string =>
        `interface Earlier { inbox: Store<string, Parcel> }
        ${waiting.replace(inbox, `${inbox} age = 0; upgrade(old: Earlier) { ${hook} }`)}`;

    test("stay one through a hook that moves them", () =>
        withCluster(waiting, async (cluster) => {
            await deployWhileWaiting(cluster, hooked("for (const [key, it] of old.inbox) this.inbox.set(key, it)"));
            assert.deepEqual(await textsAfterTheWait(cluster), ["gone"]);
        }));

    test("that a handler has cannot be replaced by a hook", () =>
        withCluster(waiting, (cluster) =>
            assert.rejects(
                deployWhileWaiting(
                    cluster,
                    hooked("for (const [key, it] of old.inbox) this.inbox.set(key, { ...it })"),
                ),
                /the hook drops or replaces an object that a waiting handler has/,
            ),
        ));

    test("in a Store that a hook hands over must fit their type", () => {
        const program = (stages: string, more = ""): string =>
            `type Stage = ${stages}; interface Earlier { all: Store<string, { stage: Stage }> }
            ${process(`all = new Store<string, { stage: Stage }>(); ${more}`, "", `this.all.set("a", { stage: "lost" as Stage })`)}`;
        return withCluster(program(`"new" | "lost" | "gone"`), async (cluster) => {
            await cluster.call("p/1", "Meddle");
            const later = program(`"new" | "gone"`, "age = 0; upgrade(old: Earlier) { this.all = old.all; }");
            await assert.rejects(cluster.deploy(await build(later)), /P.all\["a"\].stage must be "gone" or "new"/);
        });
    });

    test("keep a Map from becoming a Store while a handler has that very Map", () => {
        const program = process(
            "all = new Map<string, Int>();",
            "const own = new Map<string, Int>(); ctx.state((p) => { Object.assign(p, { all: own }); }); await ctx.sleep(60_000)",
        );
        return withCluster(program, (cluster) =>
            assert.rejects(
                deployWhileWaiting(cluster, program.replace("all = new Map", "all = new Store")),
                /all cannot become a Store/,
            ),
        );
    });

    test("of a dropped field are not those of a later field of its name", () => {
        const program = (field: string): string =>
            process(
                `${field} kept = { n: 0 };`,
                "text = ctx.state((p) => JSON.stringify(p))",
                "this.kept.n = 7; Reflect.set(this, 'first', this.kept)",
            );
        return withCluster(program("first = { n: 0 };"), async (cluster) => {
            await cluster.call("p/1", "Meddle");
            await cluster.deploy(await build(program("")), ["P.first"]);
            await cluster.deploy(await build(program("first = { n: 1 };")));
            assert.deepEqual(await cluster.call("p/1", "Go"), { text: '{"first":{"n":1},"kept":{"n":7}}' });
        });
    });

    test("keep a deploy from resetting their field", () => {
        const program = process("first = { n: 0 }; kept = this.first;", "");
        return withCluster(program, async (cluster) => {
            const retyped = program.replace(
                "first = { n: 0 }; kept = this.first",
                "first = { n: '' }; kept = { n: 0 }",
            );
            await assert.rejects(cluster.deploy(await build(retyped), ["P.first"]), /P.first cannot be reset/);
        });
    });

    test("get a field that a deploy adds to only one of their types", () => {
        const program = process(
            "head = { id: '' }; all = new Store<Int, Parcel>();",
            "text = ctx.state((p) => JSON.stringify([p.all.get(1), p.head === p.all.get(1)]))",
            "const it = { id: 'a', stage: 'new' }; this.head = it; this.all.set(1, it as never)",
        );
        return withCluster(program, async (cluster) => {
            await cluster.call("p/1", "Meddle");
            await cluster.deploy(await build(program.replace("Int, Parcel>", "Int, Parcel & { fee: Int }>")));
            assert.deepEqual(await cluster.call("p/1", "Go"), { text: '[{"id":"a","stage":"new","fee":0},true]' });
        });
    });

    for (const [where, meddling] of Object.entries({ stored: "", removed: "this.all.clear()" })) {
        test(`that are ${where} keep the fields that a deploy adds to their handler, but not a deleted one`, () => {
            const program = (more: string, use: string): string =>
                process(
                    "all = new Store<Int, { id: string; note?: string; tries?: Int }>();",
                    `const job = { id: "a", note: "n"${more} }; ctx.state((p) => p.all.set(1, job)); await meddle();
                    await ctx.sleep(60_000); ctx.state((p) => p.all.set(2, job)); ${use}`,
                    `delete this.all.get(1)?.note; ${meddling}`,
                );
            const use = `const { steps } = job.log; job.tries++; await ctx.sleep(1); steps.push("paid"); await ctx.sleep(1);
                text = ctx.state((p) => JSON.stringify(p.all.get(2)))`;
            return withCluster(program("", ""), async (cluster) => {
                await deployWhileWaiting(cluster, program(", tries: 4, log: { steps: ['new'] }", use));
                assert.deepEqual(await textsAfterTheWait(cluster), [
                    '{"id":"a","tries":5,"log":{"steps":["new","paid"]}}',
                ]);
            });
        });
    }

    for (const [where, first] of Object.entries({ "a field": "p.last", "a Store": "p.heads.get(99)" })) {
        test(`are converted, and lose a dropped field, though ${where} has them as a narrower type`, () => {
            const program = (fields: string, values: string, last: string): string =>
                `interface Order { id: string; ${fields} }
                ${process(
                    "last?: { id: string }; heads = new Store<Int, { id: string }>(); orders = new Store<Int, Order>();",
                    `text = ctx.state((p) => [${first}, p.orders.get(1), p.heads.get(98)].map((it) =>
                        JSON.stringify(it, (_, part: unknown) => typeof part === "bigint" ? part + "n" : part)).join(" "))`,
                    `const it = { id: "a", ${values}, own: 7 }; this.orders.set(1, it); ${last}
                    for (let n = 0; n < 100; n++) this.heads.set(n, it)`,
                )}`;
            const last = first === "p.last" ? "this.last = it;" : "";
            const earlier = program("card: string; n: Int; all: Int[]", `card: "4111", n: 1, all: [2]`, last);
            return withCluster(earlier, async (cluster) => {
                await cluster.call("p/1", "Meddle");
                await cluster.deploy(await build(program("n: bigint; all: bigint[]", "n: 1n, all: [2n]", last)), [
                    "Order.card",
                ]);
                const text = Array<string>(3).fill('{"id":"a","n":"1n","all":["2n"],"own":7}').join(" ");
                for (let n = 0; n < 2; n++) assert.deepEqual(await cluster.call("p/1", "Go"), { text });
            });
        });
    }

    const removals = {
        "an entry": ["orders = new Store<Int, Order>();", "this.orders.set(1, it)", "p.orders.delete(1)"],
        "a field": ["order?: Order;", "this.order = it", "p.order = undefined"],
        "one of many entries": ["", "this.heads.set(999, { head: it, order: it })", "p.heads.get(0)"],
    };
    for (const [place, [field, storing, removing]] of Object.entries(removals)) {
        test(`are converted in their narrower places, though their only wider one is ${place}, or goes first`, () => {
            const program = (fields: string, values: string): string =>
                `interface Order { id: string; ${fields} }
                ${process(
                    `heads = new Store<Int, { head: { id: string }; order?: Order }>(); ${field ?? ""}`,
                    `ctx.state((p) => { ${removing ?? ""}; }); await ctx.sleep(1);
                    text = ctx.state((p) => Object.values(p.heads.get(7)!.head).map((it) => typeof it).join())`,
                    `const it = { id: "a", ${values} }; ${storing ?? ""};
                    for (let n = 0; n < 100; n++) this.heads.set(n, { head: it })`,
                )}`;
            return withCluster(program("card: string; n: Int", `card: "4111", n: 1`), async (cluster) => {
                await cluster.call("p/1", "Meddle");
                await cluster.deploy(await build(program("n: bigint", "n: 1n")), ["Order.card"]);
                assert.deepEqual(await cluster.call("p/1", "Go"), { text: "string,bigint" });
            });
        });
    }

    test("that are constants follow a renaming, and are taken for no constant that was there before", () => {
        const program = (constants: string, first: string, check: string): string =>
            `${constants} ${process("a: Int[] = []; b: Int[] = [];", `text = ctx.state((p) => String(${check}))`, first)}`;
        const earlier = program("const none: Int[] = [], gone = [1], one = [1];", "this.a = none; this.b = gone", "");
        return withCluster(earlier.replace("String()", '""'), async (cluster) => {
            await cluster.call("p/1", "Meddle");
            const check = "[p.a === empty, p.b === one]";
            await cluster.deploy(
                await build(program("const empty: Int[] = [], nil: Int[] = [], one = [1];", "", check)),
            );
            await assert.rejects(cluster.call("p/1", "Go"), /holds the constant none, which is gone/);
            const told = "const empty: Int[] = [], nil: Int[] = [], none = empty, one = [1];";
            await cluster.deploy(await build(program(told, "", check)));
            await cluster.resume("p/1");
            await cluster.deploy(await build(program("const empty: Int[] = [], one = [1];", "", check)));
            assert.deepEqual(await cluster.call("p/1", "Go"), { text: "true,false" });
        });
    });

    for (const first of ["[]", "['new']"]) {
        test(`that both a deploy and a handler's ${first} add are one, or else the process parks`, () => {
            const program = (type: string, before: string, after: string, meddling = ""): string =>
                process(
                    `all: { id: string; ${type} }[] = [];`,
                    `${before}; ctx.state((p) => p.all.push(job)); await ctx.sleep(60_000); ${after}`,
                    meddling,
                );
            const later = program(
                "log: { steps: string[] }",
                `const steps: string[] = ${first}, job = { id: "a", log: { steps } }`,
                `steps.push("y"); await ctx.sleep(1); text = ctx.state((p) => (p.all[0]!.log.steps === steps) + " " + steps)`,
                `this.all[0]!.log.steps.push("x")`,
            );
            return withCluster(program("", `const job = { id: "a" }`, ""), async (cluster) => {
                await deployWhileWaiting(cluster, later);
                await cluster.call("p/1", "Meddle");
                if (first === "[]") assert.deepEqual(await textsAfterTheWait(cluster), ["true x,y"]);
                else assert.match(await whyParkedAfterTheWait(cluster), /has added the field log/);
            });
        });
    }

    test("that a handler has keep a deploy from dropping the last field that can hold any", () => {
        const program = (field: string): string =>
            process(field, `ctx.state((p) => { Object.assign(p, { last: ticket }); }); await ctx.sleep(60_000)`);
        return withCluster(program("last?: Ticket;"), (cluster) =>
            assert.rejects(deployWhileWaiting(cluster, program(""), ["P.last"]), /could no longer hold any/),
        );
    });

    test("get null in place of undefined when a deploy changes an optional field so", () => {
        const program = (field: string, none: string): string =>
            process(
                `lone: { ${field} } = { fee: 1 }; wide: { id: string; ${field} } = { id: "", fee: 1 };`,
                "text = ctx.state((p) => JSON.stringify(p))",
                `this.lone.fee = this.wide.fee = ${none}; Object.assign(this.wide, { more: "kept" })`,
            );
        return withCluster(program("fee?: Int", "undefined"), async (cluster) => {
            await cluster.call("p/1", "Meddle");
            await cluster.deploy(await build(program("fee: Int | null", "null")));
            const text = '{"lone":{"fee":null},"wide":{"id":"","fee":null,"more":"kept"}}';
            assert.deepEqual(await cluster.call("p/1", "Go"), { text });
        });
    });

    test("show clients a field that they had undeclared, once a deploy declares it with its type", () => {
        const program = (more: string): string =>
            `interface Order { id: string; ${more} }
            ${process(
                "last?: Order; orders = new Store<Int, Order>();",
                "",
                `for (let n = 0; n < 3000; n++) this.orders.set(n, { id: "a", cents: n, due: "soon", tags: [0.5, "x"] } as never);
                this.last = this.orders.get(7)`,
            )}`;
        return withCluster(program(""), async (cluster) => {
            await cluster.call("p/1", "Meddle");
            await assert.rejects(
                cluster.deploy(await build(program("due?: Date"))),
                /due must be .*stored objects have had undeclared/,
            );
            await cluster.deploy(await build(program("cents: Int; fee: Int")));
            const { last, orders } = await cluster.state<{ last: unknown; orders: Record<number, unknown> }>("p/1");
            const order = (cents: number): object => ({ id: "a", cents, fee: 0 });
            assert.deepEqual(
                [last, ...Object.values(orders)],
                [order(7), ...Array.from({ length: 3000 }, (_, n) => order(n))],
            );
        });
    });

    const twoPlaces = {
        "a Set": ["a = new Set<Int>();", "this.a = it.tags"],
        "its holder": ["a = new Store<Int, { tags: Set<Int> }>();", "this.a.set(1, it)"],
        "an undeclared field": ["a = { id: '' };", "Object.assign(this.a, it)"],
    };
    for (const [what, [field = "", storing = ""]] of Object.entries(twoPlaces)) {
        test(`keep a deploy from making an array of a Set in only one place, if ${what} lies in another`, () => {
            const program = (type: string): string =>
                process(
                    `${field} b = new Store<Int, { tags: ${type} }>();`,
                    "text = ctx.state((p) => [...p.b.get(1)!.tags].join())",
                    `const it = { tags: new Set([4]) }; ${storing}; this.b.set(1, it as never)`,
                );
            return withCluster(program("Set<Int>"), async (cluster) => {
                await cluster.call("p/1", "Meddle");
                await assert.rejects(cluster.deploy(await build(program("Int[]"))), /whose types now disagree/);
                await cluster.deploy(await build(program("Set<Int>; note?: string")));
                assert.deepEqual(await cluster.call("p/1", "Go"), { text: "4" });
            });
        });
    }

    test("keep an enum's numbers while one may lie in a field that no type declares", () => {
        const program = `enum Mode { off, on }
            ${process("mode: Mode = Mode.off; head = { id: '' };", "", "Object.assign(this.head, { mode: Mode.on })")}`;
        return withCluster(program, async (cluster) => {
            await cluster.call("p/1", "Meddle");
            await assert.rejects(
                cluster.deploy(await build(program.replace("off, on", "on, off"))),
                /must keep its member/,
            );
        });
    });

    test("keep the numbers of a message's enum that they have undeclared, until a deploy declares it", () => {
        const program = (members: string, field = ""): string =>
            `enum Level { ${members} } interface Report { id: string; level: Level } interface Fault { id: string; ${field} }
            ${process("last?: Fault; onReport(_: Context, report: Report) { this.last = report; }", "")}`;
        return withCluster(program("low, high"), async (cluster) => {
            await cluster.submit("p/1", "Report", { id: "a", level: "high" });
            await cluster.runUntilSaved();
            for (const field of ["", "level: Level"])
                await assert.rejects(
                    cluster.deploy(await build(program("high, low", field))),
                    /its member Level.high = 1/,
                );
            for (const members of ["low, high", "high, low"])
                await cluster.deploy(await build(program(members, "level: Level")));
            assert.deepEqual(await cluster.state("p/1"), { last: { id: "a", level: 0 }, flows: {} }); // That is now high.
        });
    });

    test("that are items of a constant list follow a deploy that inserts another before them", () => {
        const program = (first: string): string => `const tiers = [${first} { kw: 10 }, { kw: 50 }, { kw: 500 }];
            ${process("tier = { kw: 0 };", "text = ctx.state((p) => String(tiers.indexOf(p.tier)))", "this.tier = tiers[1]!")}`;
        return withCluster(program(""), async (cluster) => {
            await cluster.call("p/1", "Meddle");
            await cluster.deploy(await build(program("{ kw: 1 },")));
            assert.deepEqual(await cluster.call("p/1", "Go"), { text: "2" });
        });
    });

    test("in two large Stores can be cleared at once, and a handler keeps its own", () => {
        const program = process(
            "byId = new Store<Int, Ticket>(); byName = new Store<string, Ticket>();",
            `await meddle(); const it = ctx.state((p) => p.byId.get(7)!); await ctx.sleep(60_000);
            text = it.price + " " + ctx.state((p) => p.byId.size + p.byName.size)`,
            `if (this.byId.size >= 300_000) { this.byId.clear(); this.byName.clear(); return {}; }
            for (let n = 0; n < 5000; n++) {
                const it = { seat: "", price: this.byId.size }; this.byId.set(it.price, it); this.byName.set("n" + it.price, it);
            }`,
        );
        return withCluster(program, async (cluster) => {
            await cluster.submit("p/1", "Go");
            await cluster.runFor(2000);
            for (let n = 0; n < 60; n++) await cluster.call("p/1", "Meddle");
            assert.deepEqual(await textsAfterTheWait(cluster), ["7 0"]);
        });
    });

    test("keep the value of a constant that a deploy changes", () => {
        const program = `const usual = { n: 101 }; ${process("plan = usual;", "text = ctx.state((p) => p.plan.n + ' ' + (p.plan === usual))")}`;
        return withCluster(program, async (cluster) => {
            assert.deepEqual(await cluster.call("p/1", "Go"), { text: "101 true" });
            await cluster.deploy(await build(program.replace("101", "202")));
            assert.deepEqual(await cluster.call("p/1", "Go"), { text: "101 false" });
        });
    });
});
