// However a value has reached a `ctx.state` that a waiting handler has passed, a deploy must keep it.
import assert from "node:assert/strict";
import { test } from "node:test";
import { buildEdited, read, TestCluster, write, type Edit } from "./support.js";

write("tsconfig.json", '{ "compilerOptions": { "strict": true, "resolveJsonModule": true, "esModuleInterop": true } }');
write("node_modules/taxes/index.d.ts", "export function tax(): number; export class Duty { due(): number }");
write(
    "node_modules/taxes/index.js",
    'const { rate } = require("rate"); exports.tax = () => rate; exports.Duty = class { due() { return rate; } };',
);
write(
    "node_modules/toll/index.d.ts",
    "declare function toll(): number; declare namespace toll { const unit: string } export = toll;",
);
write("node_modules/toll/index.js", 'const { rate } = require("rate"); module.exports = () => rate;');

function build(fee: number, ...edits: Edit[]): Promise<string> {
    write("rates.json", `{ "fee": ${fee}, "unused": ${edits.length} }`);
    write("settings.ts", `export default { fee: ${fee} }; export const all = new Set<number>(); all.add(${fee});`);
    write("node_modules/rate/index.js", `exports.rate = ${fee};`);
    write("node_modules/unused/index.js", `exports.unused = () => ${edits.length};`);
    const text = read("constants.ts").replace(/\/\/ Imports\.\n.*\n/, () =>
        [
            'import rates from "./rates.json"; import * as taxes from "taxes"; import toll from "toll"; import "unused";',
            'import settings, * as named from "./settings";\n',
        ].join("\n"),
    );
    write("constants_now.ts", text.replaceAll("101", String(fee)));
    return buildEdited("constants_now.ts", ...edits);
}

const first = await build(101);
const harmless = await build(
    101,
    ["unused: 1", "unused: 2"],
    ["interface Hold", "const more = [() => 1]; $&"],
    ["fraud }", "fraud, other }"],
);
const changed = await build(102, ["debt, fraud", "fraud, debt"]);
const ways = [...read("constants.ts").matchAll(/^ {4}"(.*?)": /gm)].map(([, way]) => way ?? "");
const cluster = await TestCluster.start(first, { boxes: 3 });

for (const way of ways) {
    test(`a deploy cannot change ${way}`, async () => {
        await cluster.submit("account/1", "Hold", { way });
        await cluster.runUntilSaved();
        const outcome = await cluster.deploy(changed).then(() => cluster.deploy(first).then(() => "it passed"), String);
        await cluster.skip(3_700_000);
        assert.match(outcome, /would be stranded/);
    });
}

test("a deploy may change what none of them has used", async () => {
    for (const way of ways) await cluster.submit("account/1", "Hold", { way });
    await cluster.runUntilSaved();
    await cluster.deploy(harmless);
    await cluster.close();
});
