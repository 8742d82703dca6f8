import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { buildFile, buildText, read, readManual } from "./support.js";

const head = `import { scratchPackage, Store, type Context, type Flow, type Int } from "tandem"; interface Go { n: Int }\n`;
const handler = "onGo(ctx: Context, go: Go) {}";
const withField = (field: string): string => `export class P { ${field}; ${handler} }`;
const withBody = (body: string): string => `export class P { onGo(ctx: Context, go: Go) { ${body} } }`;
const withFlow = (body: string): string =>
    `export class P { n = 0; static async onGo(ctx: Flow<P>, go: Go) { ${body} } }`;

/** Each program is one line, the second of its file. */
const refused: [string, RegExp][] = [
    [withBody("go.n = 'one';"), /\(2,\d+\): error TS2322/],
    [withField("x: any"), /:2: P\.x cannot be stored: any does not say what it holds/],
    [withField("x = { f: () => 1 }"), /:2: P\.x\.f cannot be stored: it is a function/],
    [withField("x = /a/"), /:2: P\.x cannot be stored: Tandem cannot save a RegExp/],
    [withField("#x = 1"), /:2: .* cannot reach a #private/],
    [withField("x?: Int | null"), /:2: .* choose one of null and undefined/],
    [withField("x = new Map<Go, Int>()"), /:2: .* knows an object by its identity/],
    [withField("x: Store<string, Int>[] = []"), /:2: .* a Store can only be a field of a process or a table/],
    [withField("x?: { a: Int } | { b: Int }"), /:2: .* need a field that tells them apart/],
    [withField("x?: Int[] | string[]"), /:2: .* look alike at run time/],
    [withField("x!: Int"), /P\.x must be a whole number .* but is undefined/],
    [`class Money { cents = 0 } ${withField("x = new Money()")}`, /:2: .* Money is a class/],
    [`interface Loop { next: Loop } ${withField("x?: Loop")}`, /:2: .* it always holds itself/],
    [withBody("ctx.emit<Partial<Go>>({});"), /:2: a message needs one named interface/],
    [withBody("ctx.emit({ n: 1 });"), /:2: a message needs one named interface/],
    [`let count = 0; ${withBody("count += go.n;")}`, /:2: count is a variable of the module/],
    [
        `const ids = [1, 2].values(); ${withField("id = Number(ids.next().value)")}`,
        /ids holds was changed in a constructor/,
    ],
    [`scratchPackage("absent"); ${withField("")}`, /:2: the program uses no package "absent"/],
    [`const began = Date.now(); ${withField("")}`, /the clock exists only inside a handler, at text\d+\.ts:2/],
    [`import "node:fs"; ${withField("")}`, /:2: Could not resolve "node:fs"\. A process has nothing of Node/],
    [
        "export class P { async onGo(ctx: Context, go: Go) {} }",
        /:2: a handler that waits is written `static async onGo/,
    ],
    [`export class P { ${handler} onAgain(ctx: Context, go: Go) {} }`, /:2: onGo and onAgain both handle Go/],
    [withFlow("let n = 0; ctx.state((p) => { n = p.n; });"), /:2: ctx\.state changes n, which would be forgotten/],
    [withFlow("const all: number[] = []; ctx.state((p) => all.push(p.n));"), /:2: ctx\.state changes all/],
    [withFlow("const leaked = ctx.state((p) => p);"), /:2: The result of ctx\.state cannot be stored/],
    [withField("n = 0; upgrade(old: { n: number }) {}"), /:2: this needs a named interface/],
    [`interface Old { n: number } ${withField("n = 0; upgrade(old: Old) {}")}`, /:2: .* would run at every deploy/],
    ["export class P {}", /exports no class with a handler/],
];

await describe("tandem build", { concurrency: 4 }, () => {
    for (const [program, why] of refused)
        test(`refuses ${program}`, () => assert.rejects(buildText(head + program), why));

    test("refuses a file that is missing", () => assert.rejects(buildFile("absent.ts"), /there is no file absent\.ts/));

    test("gives the same module for the same source", async () => {
        const [one, other] = await Promise.all([buildFile("context.ts"), buildFile("context.ts")]);
        assert.ok(read(one) === read(other));
    });

    test("takes the manual's examples", async () => {
        const blocks = [...readManual("typescript-processes.md").matchAll(/^```ts\n(.*?)^```/gms)].map(
            ([, code]) => code,
        );
        assert.ok(blocks.length > 2);
        await buildText(blocks.join(""));
    });
});
