// Wherever a value lies, it is the same after a wait, and a deploy that would change its meaning is refused.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { answerOfNode, build, process, withCluster } from "./programs.js";
import { write } from "./support.js";

/** Each way declares a constant, and names it. */
const constants: [declaration: string, name: string][] = [
    ["namespace Fares { export const night = { cents: 1 }; }", "Fares.night"],
    ["namespace Outer.Inner { export const all = [{ cents: 2 }]; }", "Outer.Inner.all[0]!"],
    ["class Vault { static #own = { cents: 3 }; static open() { return Vault.#own; } }", "Vault.open()"],
    ["const closed = (() => { const own = { cents: 4 }; return () => own; })();", "closed()"],
    ["function withOne() {} withOne.usual = { cents: 5 };", "withOne.usual"],
    ["const lazy = ((own) => ({ get one() { return own; } }))({ cents: 6 });", "lazy.one"],
    ["const heir = Object.create({ one: { cents: 7 } }) as { one: { cents: number } };", "heir.one"],
    ["const bound = ((it: { cents: number }) => it).bind(null, { cents: 8 });", "bound()"],
    ["const twin = (() => { const own = { cents: 4 }; return () => own; })();", "twin()"],
];

const asInNode: Record<string, string> = {
    "constants that no variable of a file holds": `${constants.map(([declaration]) => declaration).join("\n")}
        const all = () => [${constants.map(([, name]) => name).join(", ")}];
        ${process(
            "fares: { cents: number }[] = [];",
            `await meddle(); const held = ctx.state((p) => [...p.fares]); await ctx.sleep(1);
            text = held.map((it) => all().indexOf(it)) + " " + ctx.state((p) => p.fares.map((it) => all().indexOf(it)))`,
            "this.fares = all()",
        )}`,
    "a match that ctx.state returns": process(
        `line = "meter 17";`,
        `const found = ctx.state((p) => /(?<id>\\d+)/.exec(p.line) as string[]) as RegExpExecArray; await meddle();
        text = [found.index, found.groups?.id, found.input, found].join()`,
    ),
    "an object that is reached only through a prototype": process(
        "n = 4;",
        `const heir = Object.create({ seen: [] }) as { seen: number[] };
        ctx.state((p) => { heir.seen.push(p.n); }); await meddle(); text = heir.seen.join()`,
    ),
    "a union's object that changes its kind in a narrower place": `type Job = { kind: "open"; crew: string } | { kind: "done"; cost: number };
        ${process(
            `jobs = new Store<string, Job>(); kinds = new Store<string, { kind: string }>();`,
            `ctx.state((p) => { const job: Job = { kind: "open", crew: "a" }; p.jobs.set("x", job); p.kinds.set("x", job); });
            await meddle(); text = ctx.state((p) => JSON.stringify([p.jobs.get("x"), p.kinds.get("x")]))`,
            `const it = this.kinds.get("x") as Record<string, unknown>; it.kind = "done"; it.cost = 5; delete it.crew`,
        )}`,
    "a dictionary's key that is deleted and set again during a loop": process(
        `due: Record<string, number> = { a: 1, b: 2 };`,
        `const due = ctx.state((p) => p.due); text = "";
        for (const key in due) { text += key; ctx.state((p) => { delete p.due.b; }); await meddle(); }`,
        "this.due.b = 3",
    ),
};

await describe("a value", { concurrency: 3 }, () => {
    for (const [what, program] of Object.entries(asInNode)) {
        test(`is as in Node: ${what}`, () =>
            withCluster(program, async (cluster) =>
                assert.deepEqual(await cluster.call("p/1", "Go"), await answerOfNode(program)),
            ));
    }

    test("that is a file's default export or a package's constant stays that, through a deploy", async () => {
        write("social.ts", "export default { cents: 5 };");
        write("node_modules/fares/index.d.ts", "export function usual(): { cents: number };");
        write("node_modules/fares/index.js", "const own = { cents: 5 }; exports.usual = () => own;");
        const program = `import social from "./social"; import { usual } from "fares";
            ${process(
                "fares = [{ cents: 0 }];",
                `await meddle(); await ctx.sleep(60_000);
                text = ctx.state((p) => p.fares.map((it) => [social, usual()].indexOf(it)).join())`,
                "this.fares = [usual(), { cents: 5 }, social]",
            )}`;
        await withCluster(program, async (cluster) => {
            await cluster.submit("p/1", "Go");
            await cluster.runFor(1000);
            await cluster.deploy(await build(program.replace("fares = [", "added = 0; fares = [")));
            await cluster.runFor(65_000);
            assert.deepEqual(await cluster.output("p/1", "Told"), [{ text: "1,-1,0" }]);
        });
    });
});

test("--drop cannot give a new unit to a message that a handler may hold", async () => {
    const places = {
        plain: "@",
        either: "@ | string",
        pair: "[string, @]",
        keyed: "Map<@, string>",
        within: "{ at?: @ }[]",
    };
    const program = (type: string, plain = type): string => `import type { TimeUs } from "tandem";
        interface Due { ${Object.entries(places)
            .map(([name, form]) => `${name}: ${form.replace("@", name === "plain" ? plain : type)};`)
            .join(" ")} }
        export class P { static async onGo(ctx: Flow<P>, _: Go): Promise<void> { await ctx.receive<Due>(1e9); } }`;
    const later = await build(program("TimeUs"));
    await withCluster(program("Int"), async (cluster) => {
        for (const drops of [["Due"], Object.keys(places).map((name) => `Due.${name}`)]) {
            const refusal = await cluster.deploy(later, drops).then(() => "", String);
            assert.equal(refusal.match(/read in the new unit/g)?.length, Object.keys(places).length, refusal);
        }
        await cluster.deploy(await build(program("Int", "string")), ["Due.plain"]);
    });
});
