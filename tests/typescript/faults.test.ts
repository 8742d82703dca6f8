import assert from "node:assert/strict";
import { test } from "node:test";
import { buildFile, buildText, placeOf, TestCluster, write } from "./support.js";

// A package in CommonJS, which keeps a cache of its own.
write("node_modules/shouting/index.d.ts", "export function shout(text: string): string;");
write(
    "node_modules/shouting/index.js",
    "const seen = {}; exports.shout = (text) => (seen[text] ??= text.toUpperCase());",
);
// One that keeps what must not be forgotten.
write(
    "node_modules/keeping/index.d.ts",
    "export function uniqueId(): number; export class Queue { enqueue(item: number): void }",
);
write(
    "node_modules/keeping/index.js",
    "let lastId = 0; export const uniqueId = () => ++lastId; export class Queue { items = []; enqueue(item) { this.items.push(item); } }",
);
const cluster = await TestCluster.start(await buildFile("faults.ts"));
await cluster.setTable("curve", { points: [1] });

const at = (text: string): string => `at ${placeOf("faults.ts", text)}`;
const handler = `in onTry ${at("onTry(ctx: Context")}`;

function parks(type: string, what: string, ...parts: string[]): void {
    test(`${type}: ${what} parks its process and says where`, async () => {
        await cluster.submit(`${type}/${what}`, "Try", { what });
        await cluster.runFor(3000);
        const why = (await cluster.whyParked(`${type}/${what}`)) ?? "it is not parked";
        for (const part of parts) assert.ok(why.includes(part), `"${part}" is not in: ${why}`);
    });
}

parks("probe", "throw", `RangeError: nothing to divide by, at helper.ts:2, from ${placeOf("faults.ts", "throw:")}`);
parks("probe", "object", "is read-only", at("object:"), "the module's variables and tables are frozen");
parks("probe", "map", "seen is read-only", at("map:"));
parks("probe", "typed", `variable samples holds was changed ${handler}`);
parks("probe", "closure", `variable count holds was changed ${handler}`, "See faults.ts");
parks("probe", "private", `variable ownSecret holds was changed ${handler}`, "scratch(...)");
parks("probe", "instance", "variable ownQueue holds was changed", 'scratchPackage("keeping")');
parks("probe", "generator", "variable ownNumbers holds was changed");
parks("probe", "captured", "variable inner holds was changed");
parks("probe", "lastIndex", "variable letters holds was changed");
parks("probe", "borrowed", "variable seen holds was changed");
parks("probe", "counter", "variable lastId holds was changed", 'scratchPackage("keeping")');
parks("probe", "builtIn", `one of the language's own objects, was changed ${handler}`);
parks("probe", "table", `a table is read-only, and was changed, ${handler}`);
parks("probe", "stored", 'Probe.links["a"].next must be an object, but is 5', handler);
parks("probe", "fractional", "Probe.names must be an array and no more, but is one with the property 0.5");
parks("probe", "negative", "the property -1, which would be forgotten");
parks("probe", "subclass", "Probe.counts must be a Map and no more", "the property most");
parks("probe", "label", "the property label", handler);
parks("probe", "static", "'made' is read-only", at("static:"));
parks("probe", "global", "not extensible", at("global:"));
parks("probe", "undeclared", "not extensible", at("undeclared:"));
parks("probe", "floating", `nobody awaits me, ${at("floating:")}`);
parks("probe", "fraction", "Probe.total must be a whole number", `but is 1.5, ${handler}`);
parks("probe", "large", "but is 9007199254740992");
parks("probe", "surrogate", "Probe.names[1] must be a string of well-formed Unicode");
parks("probe", "cycle", "a value holds itself");
parks("probe", "message", "Done.text must be a string", at("message:"));
parks("probe", "untyped", "the compiler did not see this call's type", at("untyped:"));
parks("probe", "name", "nobody", at("name:"));
parks("probe", "loop", "more work than", at("loop:"));
parks("probe", "regex", "more work than", at("regex:"));
parks("probe", "stack", "nested too deeply", "at faults.ts");
parks("probe", "json", "nested too deeply");
parks("probe", "memory", "more than 32 MiB", at("memory:"));
parks("sleeper", "never", "onTry awaits a promise that no ask or sleep can settle");
parks("sleeper", "floating", "AskError: ask sleeper/mute Try for Done: no reply came in time", at('=== "floating"'));
parks("sleeper", "timeout", "no reply came in time", at('=== "timeout"'));
parks("sleeper", "many", "at most 1000 calls", at('=== "many"'));
parks("sleeper", "state", "nothing to divide by, at helper.ts:2");
parks("sleeper", "odd error", "no replay can throw me", at("odd error"));
parks("sleeper", "late", "can refuse only before it first waits", at('=== "late"'));
parks("sleeper", "leak by closure", "ctx.state changed count, which would be forgotten", at("by closure"));
for (const [how, variable] of Object.entries({
    ...{ "#private": "secret", generator: "numbers", iterator: "items", keys: "keys" },
    ...{ "foreign closure": "inner", "reused address": "inner", "weak set": "weak" },
})) {
    parks("sleeper", `leak by ${how}`, `ctx.state changed ${variable},`, at(`leak by ${how}`));
}
parks("sleeper", "leak by module", "variable inner holds was changed in ctx.state");
parks("sleeper", "async", "ctx.state left a promise unfinished", at('=== "async"'));
parks("sleeper", "rejected", "ctx.state left a promise unfinished", at('=== "rejected"'));

test("ctx.state may use a handler's values in any way that leaves them as they are", async () => {
    await cluster.submit("sleeper/user", "Try", { what: "uses" });
    await cluster.runFor(3000);
    assert.equal(await cluster.whyParked("sleeper/user"), null);
    assert.deepEqual(await cluster.output("sleeper/user", "Done"), [
        { text: "a,1,6,bb,object,9000,1,true,true,true,A" },
    ]);
});

test("ctx.state may read a handler's large variables, and name those that are declared later", async () => {
    await cluster.submit("sleeper/reader", "Try", { what: "reads" });
    await cluster.runFor(3000);
    assert.equal(await cluster.whyParked("sleeper/reader"), null);
});

async function attempt(what: string): Promise<string> {
    return (await cluster.call<{ text: string }>("probe/sound", "Try", { what })).text;
}

test("after all those faults the engine is as new", async () => {
    assert.deepEqual([await attempt("cache"), await attempt("cache")], ["1", "1"]);
    assert.deepEqual([await attempt("package"), await attempt("deep")], ["QUIET", "500"]);
    assert.equal(await attempt("match"), "ab,a,b");
    assert.equal(await attempt("reads"), "x-x,3,0,a");
    assert.notEqual(await attempt("random"), await attempt("random"));
});

test("the translated engine computes as Node does", async () => {
    const numbers = [Math.sin(1e22), Math.pow(1.1, 100.5), Math.exp(1), 0.1 + 0.2, 2n ** 100n / 7n, -7 % 3];
    assert.equal(await attempt("math"), numbers.join());
    assert.equal(await attempt("text"), "İSS,1,ab,1,2,3");
    assert.equal(await attempt("date"), "0 2027-01-01T00:00:00.000Z");
});

test("a locale that the build cannot see is an error when it is given", async () => {
    const cluster = await TestCluster.start(
        await buildText(`import type { Context } from "tandem";
            interface Show { locale?: string }
            interface Shown { texts: string[] }
            export class Clerk {
                onShow(_: Context, { locale }: Show): Shown {
                    const values: any[] = [1.5, 2n, [3], new Uint8Array(1)];
                    const shows = values.map((value) => () => value.toLocaleString(locale));
                    shows.push(() => ("b" as any).localeCompare("a", locale));
                    shows.push(() => (new Date(0) as any).toLocaleDateString(undefined, locale && { timeZone: "CET" }));
                    return { texts: shows.map((show) => { try { return String(show()); } catch { return "refused"; } }) };
                }
            }`),
    );
    assert.deepEqual(await cluster.call("clerk/1", "Show"), { texts: ["1.5", "2", "3", "0", "1", "01/01/1970"] });
    assert.deepEqual(await cluster.call("clerk/1", "Show", { locale: "de" }), { texts: Array(6).fill("refused") });
    await cluster.close();
});
