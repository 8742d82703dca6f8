// A deploy keeps what a waiting handler and its process have done to each other's objects. See also pasts.test.ts.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { build, process, withCluster } from "./programs.js";
import type { Edit } from "./support.js";

interface Case {
    program: string;
    /** What the handler says in the end, whichever deploys have passed. */
    text: string;
    refused: [why: RegExp, ...Edit[]][];
    passed?: Edit[];
}

const wait = "await ctx.sleep(60_000);";
const otherWrite = /it now writes otherwise to an object that it shares/;
const otherValue = /uses a variable with another value/;
const misfit = /has filled its objects, and what came from queue may no longer fit/;
const charge = "account.balance -= 30;";
const charging = (body: string, meddling = ""): string =>
    process(
        "account = { balance: 100, lines: [] as Ticket[] };",
        `const account = ctx.state((p) => p.account); ${body}; text = ctx.state((p) => String(p.account.balance))`,
        meddling,
    );
const delay: Edit[] = [
    [charge, ""],
    [wait, wait + charge],
];
const using = (value: string, sum: string): string =>
    process(
        "n = 0;",
        `const it = ${value}; ctx.state((p) => { p.n = ${sum}; }); ${wait} text = ctx.state((p) => String(p.n))`,
    );
const total = "it.reduce((sum, { cents }) => sum + cents, 0)";
const batching = (taking: string, meddling = ""): string => `interface Item { wh: number; kind: "day" | "night" }
    ${process(
        `queue: Item[] = [{ wh: 5, kind: "night" }]; billed = 0;`,
        `const batch: Item[] = []; ${taking}; ${wait} text = batch.map((it) => it.wh).join()`,
        meddling,
    )}`;
const hook = (body: string): Edit => [
    "export class P {",
    `interface Old { queue: Item[]; billed: number } export class P { age = 0; upgrade(old: Old) { ${body} }`,
];
const ofBatches: Omit<Case, "program"> = {
    text: "5",
    refused: [
        [
            /the hook may change what queue means/,
            hook("this.queue = old.queue; for (const it of old.queue) it.wh /= 1000"),
        ],
        [
            misfit,
            ["wh: number;", "wh: number; fee: number;"],
            ['wh: 5, kind: "night" }];', 'wh: 5, fee: 0, kind: "night" }];'],
        ],
        [misfit, ['"day" | "night"', '"day" | "peak"'], ['kind: "night" }];', 'kind: "day" }];']],
    ],
    passed: [
        ['"day" | "night"', '"day" | "night" | "peak"; note?: string'],
        ["billed = 0;", "billed = 0; age = 0;"],
    ],
};

const cases: Record<string, Case> = {
    "a write before the wait": {
        program: charging(charge + wait),
        text: "70",
        refused: [
            [otherWrite, ...delay],
            [otherWrite, ["-= 30", "-= 31"]],
        ],
        passed: [[charge, "const cents = 60 / 2; account.balance += -cents;"]],
    },
    "a write after the wait": {
        program: charging(wait + charge),
        text: "70",
        refused: [[otherWrite, [wait + charge, charge + wait]]],
    },
    "a write that ctx.state and another event have covered": {
        program: charging(
            `await meddle(); ${charge} ctx.state((p) => { p.account.balance *= 2; }); await meddle(); ${wait}`,
            "this.account.balance++",
        ),
        text: "143",
        refused: [[otherWrite, ...delay]],
    },
    ...Object.fromEntries(
        Object.entries({
            "the process's": "const cart = ctx.state((p) => p.cart);",
            "its own": "const cart = { cents: 100 }; ctx.state((p) => { p.cart = cart; });",
        }).map(([whose, sharing]): [string, Case] => [
            `a write to ${whose} object, which ctx.state has used and then dropped`,
            {
                program: process(
                    "cart = { cents: 100 }; owed = 0;",
                    `${sharing} cart.cents += 20; ctx.state((p) => { p.owed += p.cart.cents; p.cart = { cents: 0 }; }); ${wait}
                    text = String(ctx.state((p) => p.owed) - cart.cents)`,
                ),
                text: "0",
                refused: [[otherWrite, ["+= 20", "+= 50"]]],
            },
        ]),
    ),
    "an error that ctx.state has used": {
        program: using(`new Error("7")`, "Number(it.message)"),
        text: "7",
        refused: [[otherValue, ['"7"', '"8"']]],
    },
    "an object of a local class that ctx.state has used": {
        program: using("new (class { get cents() { return fee; } later() { return 'a'; } })()", "it.cents").replace(
            "const it",
            "const fee = 3, it",
        ),
        text: "3",
        refused: [[otherValue, ["fee = 3", "fee = 4"]]],
        passed: [["'a'", "'b'"]],
    },
    "a choice that another event has put into its object, which only it still has": {
        program: `interface Order { stage: "new" | "held" | "lost" } ${process(
            "current?: Order; past: Order[] = [];",
            `const order: Order = { stage: "new" }; ctx.state((p) => { p.current = order; }); ctx.send<Meddle>(ctx.self(), {});
            ${wait} ctx.state((p) => p.past.push(order)); text = order.stage`,
            `this.current!.stage = "held"; this.current = undefined`,
        )
            .replace("): Go {", ") {")
            .replace("return {};", "")
            .replace(/const meddle.*|static options.*/g, "")}`,
        text: "held",
        refused: [[/the choice stage = held must stay/, ['| "held"', ""], ['= "held"', '= "lost"']]],
        passed: [['| "lost"', '| "gone"']],
    },
    "a write of an object": {
        program: charging(`account.lines.push({ seat: "1a", price: 7 }); ${wait}`),
        text: "100",
        refused: [[otherWrite, ["price: 7", "price: 8"]]],
        passed: [["price: 7", "...{ note: 'new' }, price: 7"]],
    },
    "a long list that ctx.state has used": {
        program: using("Array.from({ length: 500 }, (_, slot) => ({ slot, cents: slot < 499 ? 1 : 2 }))", total),
        text: "501",
        refused: [[otherValue, ["1 : 2", "1 : 3"]]],
        passed: [["{ slot,", "{ note: 'new', slot,"]],
    },
    "a long list that it has changed between two uses": {
        program: process(
            "n = 0;",
            `const it = Array.from({ length: 500 }, () => ({ cents: 1 }));
            for (let n = 0; n < 500; n++) { it[n]!.cents = n < 499 ? 1 : 2; ctx.state((p) => { p.n += it[n]!.cents++; }); }
            ${wait} text = ctx.state((p) => String(p.n))`,
        ),
        text: "501",
        refused: [[otherValue, ["1 : 2", "1 : 3"]]],
    },
    "a long constant that ctx.state has got from a function": {
        program: `const lines = Array.from({ length: 500 }, (_, slot) => ({ cents: slot < 499 ? 1 : 2 }));
            function linesOf() { return lines; } ${using("linesOf()", total)}`,
        text: "501",
        refused: [[otherValue, ["1 : 2", "1 : 3"]]],
    },
    "the ends of a long string and of a typed array that ctx.state has used": {
        program: using(
            `["0".repeat(500) + "1", new Uint8Array(501).fill(2, 500)] as const`,
            "Number(it[0]) + it[1][500]!",
        ),
        text: "3",
        refused: [
            [otherValue, ['+ "1"', '+ "2"']],
            [otherValue, ["fill(2", "fill(3"]],
        ],
    },
    "an enum that ctx.state has put into its object": {
        program: `enum Mode { off, on } ${process(
            "mode: Mode = Mode.on;",
            `const undo: { mode?: Mode } = {}; ctx.state((p) => { undo.mode = p.mode; }); ${wait} text = Mode[undo.mode!]`,
        )}`,
        text: "on",
        refused: [[/needs Mode.off = 0/, ["off, on", "idle, off, on"]]],
        passed: [["off, on", "off, on, idle"]],
    },
    "a table's enum that ctx.state has put into its object": {
        program: `import { table } from "tandem";
            enum Band { day, night } interface Rules { band: Band } const rules = table<Rules>("rules");
            ${process(
                "",
                `const terms: { band?: Band } = {}; ctx.state((_, ctx) => { terms.band = ctx.table(rules).band; });
                ${wait} text = Band[terms.band!]`,
            )}`,
        text: "day",
        refused: [[/needs Band.day = 0/, ["day, night", "night, day"]]],
        passed: [["day, night", "day, night, peak"]],
    },
    "objects that ctx.state has put into its list": {
        program: batching("ctx.state((p) => { batch.push(...p.queue.splice(0)); })"),
        ...ofBatches,
    },
    "objects that another event has put into its list": {
        program: batching(
            "const inbox: Item[] = []; ctx.state((p) => { p.queue = inbox; }); await meddle(); batch.push(...inbox.splice(0))",
            "this.queue.push({ kind: 'day', wh: 5 } as Item)",
        ),
        ...ofBatches,
    },
};

const edited = (program: string, edits: Edit[]): string =>
    edits.reduce((text, [from, to]) => {
        assert.ok(text.includes(from), from);
        return text.replace(from, to);
    }, program);

await describe("a deploy keeps a waiting handler's past", { concurrency: 3 }, () => {
    for (const [what, { program, text, refused, passed = [] }] of Object.entries(cases)) {
        test(`with ${what}`, () =>
            withCluster(program, async (cluster) => {
                await cluster.submit("p/1", "Go");
                await cluster.runFor(2000);
                for (const [why, ...edits] of refused)
                    await assert.rejects(cluster.deploy(await build(edited(program, edits))), why);
                await cluster.deploy(
                    await build(edited(program, [...passed, ["let text", 'ctx.log("later"); let text']])),
                );
                await cluster.runFor(65_000);
                assert.equal(await cluster.whyParked("p/1"), null);
                assert.deepEqual(await cluster.output("p/1", "Told"), [{ text }]);
            }));
    }

    test("though it has written to thousands of shared objects over hundreds of waits", () => {
        const program = process(
            "sold = Array.from({ length: 2000 }, (_, price) => ({ seat: '', price }));",
            `const all = ctx.state((p) => p.sold);
            for (let n = 0; n < 200; n++) { for (const it of all.slice(10 * n, 10 * n + 10)) it.seat = "sold"; await ctx.sleep(1); }
            ${wait} text = ctx.state((p) => String(p.sold.every((it) => it.seat === "sold")))`,
        );
        return withCluster(program, async (cluster) => {
            await cluster.submit("p/1", "Go");
            await cluster.runFor(20_000);
            await cluster.deploy(await build(program.replace("let text", 'ctx.log("later"); let text')));
            await cluster.runFor(65_000);
            assert.deepEqual(await cluster.output("p/1", "Told"), [{ text: "true" }]);
        });
    });
});
