import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { buildFile, buildText, read, readManual, write } from "./support.js";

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
    [withFlow("const leaked = ctx.state((p) => p);"), /:2: The result of ctx\.state cannot be stored/],
    [withField("n = 0; upgrade(old: { n: number }) {}"), /:2: this needs a named interface/],
    [`interface Old { n: number } ${withField("n = 0; upgrade(old: Old) {}")}`, /:2: .* would run at every deploy/],
    [withBody("go.n.toLocaleString('de');"), /:2: the engine has no Intl, so toLocaleString would ignore/],
    [withBody("'a'.localeCompare('b', undefined, { numeric: true });"), /:2: the engine has no Intl/],
    [`type Stop = Go; ${withBody("ctx.emit<Stop>(go);")}`, /:2: this would go as Go, for which Stop is only/],
    [`type Stop = Readonly<Go>; ${withBody("const stop: Stop = go; ctx.emit(stop);")}`, /:2: this would go as Go,/],
    [`type Stop = Go; ${withBody("ctx.send<Stop>('p/1', go);")}`, /:2: this would go as Go,/],
    [withField("x = { n: 1, get twice() { return 2 * this.n; } }"), /P\.x must be plain data.* twice, which would/],
    [
        `class Mails extends Set<string> { has() { return true; } } ${withField("x: Set<string> = new Mails()")}`,
        /plain data.* Mails,/,
    ],
    [
        `class Back { n = 1 } ${withField("x: Go = new Back(); is() { return this.x instanceof Back; }")}`,
        /plain data.* Back,/,
    ],
    [
        `const Base: new () => object = class { #n = 1; n() { return this.#n; } }; export class P extends Base { ${handler} }`,
        /field #n, which cannot/,
    ],
    [withField("x: Record<Int, Int> = {}"), /:2: P\.x cannot be stored: an object's keys are strings/],
    [withField("x: Record<`day${number}`, Int> = {}"), /:2: P\.x cannot be stored: an object's keys are strings/],
    ["export class P {}", /exports no class with a handler/],
];

const lookalikes =
    `interface On { meter: string } interface Off { meter: string; owed: Int } interface Twin { meter: string }
    const on: On = { meter: "" }, off: Off = { meter: "", owed: 1 }, twin: Twin = { meter: "" };`.replace("\n", "");

/** In each, TypeScript infers On for what may be another message. */
const mistaken = [
    withBody("ctx.emit(go.n ? off : on);"),
    withBody("ctx.emit(go.n ? on : twin);"),
    withBody("const next = go.n ? off : on; ctx.send('p/1', next);"),
    withBody("const maybe = go.n ? off : undefined; ctx.reply(maybe ?? on);"),
    withBody("let next = on; if (go.n) next = off; ctx.after(1, next);"),
    withBody("let next; if (go.n) next = off; else next = on; ctx.emit(next);"),
    withBody("for (const each of [on, off]) ctx.emit(each);"),
    withBody("const all = []; all.push(on); all.push(off); all.forEach((each) => ctx.emit(each));"),
    withBody("const all = [on]; all.push(off); ctx.emit(all[1]!);"),
    withBody("for (const { what } of [{ what: on }, { what: off }]) ctx.emit(what);"),
    withBody("for (const each of go.n ? [on] : [off]) ctx.emit(each);"),
    withBody("const [ons, offs] = [[on], [off]]; for (const each of [...ons, ...offs]) ctx.emit(each);"),
    withBody("for (const each of [on].concat([off])) ctx.emit(each);"),
    withBody("for (const each of [1].map((n) => (n ? on : off))) ctx.emit(each);"),
    withBody("const tell = (what = on) => ctx.emit(what); tell(off);"),
    withBody("for (const each of Object.values({ on, off })) ctx.emit(each);"),
    withBody("ctx.emit(new Map([[0, on], [1, off]]).get(go.n)!);"),
    withBody("const given: { next?: Off } = {}; const { next = on } = given; ctx.emit(next);"),
    withBody("const pick = <T>(one: T, other: T) => (go.n ? one : other); ctx.emit(pick(on, off));"),
    withBody("const choose = () => { if (go.n) return off; return on; }; ctx.broadcast('p/', choose());"),
    withBody("if (go.n) return off; return on;"),
    withBody("const next: On | Off = go.n ? off : on; ctx.emit(next);"),
    withBody("let next: On | Twin | undefined; next = go.n ? twin : on; ctx.emit(next);"),
    withBody("const box: { next?: On | Off } = {}; box.next = go.n ? off : on; ctx.emit(box.next);"),
    withBody("ctx.emit(go.n ? { ...off, owed: 2 } : on);"),
    withBody("ctx.emit(go.n ? on : { ...twin });"),
    withBody("const copy = { ...twin }; ctx.emit(go.n ? on : { ...copy, meter: '' });"),
    withBody("ctx.emit(go.n ? Object.assign({}, twin, { meter: '' }) : on);"),
    withBody("ctx.emit(go.n ? { ...on, owed: 2 } : on);"),
    withBody("const mine = { meter: '', owed: 2 }; ctx.emit(go.n ? mine : on);"),
    withFlow("const choose = async () => (go.n ? off : on); return await choose();"),
    withFlow("ctx.emit(ctx.state((p) => (p.n ? off : on)));"),
    withFlow("ctx.emit(await Promise.race([Promise.resolve(on), Promise.resolve(off)]));"),
];

const certain = `function make(): On { return on; }
    type Short = Twin;
    export class P {
        onShort(ctx: Context, given: Short) { ctx.send<Short>("p/1", given); }
        onGo(ctx: Context, go: Go) {
            const either = go.n ? off : on, made = make();
            ctx.log(either.meter); ctx.emit(on); ctx.emit(off); ctx.emit(made); ctx.emit<On>(either);
            const only: On | Off = on; ctx.emit(only); ctx.emit(go.n ? on : { ...on, meter: "m" });
            const tell = (what: On | Off) => ("owed" in what ? ctx.emit(what) : ctx.emit(what)); tell(off);
            return go.n ? made : on;
        }
        onOn(ctx: Context, given: On): On { ctx.send("p/1", given); return given.meter ? off : on; }
    }`;

await describe("tandem build", { concurrency: 4 }, () => {
    for (const [program, why] of refused)
        test(`refuses ${program}`, () => assert.rejects(buildText(head + program), why));

    for (const program of mistaken) {
        test(`refuses to name the message of ${program}`, () =>
            assert.rejects(
                buildText(head + lookalikes + program),
                /:2: (this would go as On even if|a message needs one)/,
            ));
    }

    test("takes messages that have lookalikes, where their types are written", async () => {
        await buildText(head + lookalikes + certain);
    });

    test("takes lodash, which reads the clock as it loads", async () => {
        write("node_modules/lodash-es/_shortOut.js", "var nativeNow = Date.now; export const stamp = nativeNow();");
        await buildText(`${head} import "lodash-es/_shortOut.js"; ${withField("")}`);
    });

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
        await buildText(/^```ts\n(.*?)^```/ms.exec(readManual("waiting.md"))?.[1] ?? "");
    });
});
