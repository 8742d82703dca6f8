// The client as a page uses it, under a browser's limit of six connections to a box.
import assert from "node:assert/strict";
import { test } from "node:test";
import type * as Tandem from "tandem-client";
import { Browser } from "./browser.js";
import { boxNamed, endpoints, token } from "./cluster.js";

/** Runs in the page, so it can use nothing else of this file. */
async function totalsSeen({ Client }: typeof Tandem, access: Tandem.Access, count: number): Promise<unknown[]> {
    const client = new Client(access);
    const names = Array.from({ length: count }, (_, key) => `tally/${key}` as const);
    const firsts = names.map(async (name) => (await (await client.follow(name, { after: 0 })).next()).value?.body);
    for (const [amount, name] of names.entries()) await client.send(name, "Add", { amount });
    return Promise.all(firsts).finally(() => client.close());
}

test("a page follows 200 processes, and its sends go on", async () => {
    const count = 200;
    const page = await Browser.open(`${boxNamed("b0").endpoint}/dashboard/icon.svg`);
    const call = `(${totalsSeen.toString()})(tandem, ${JSON.stringify({ endpoints, token })}, ${count})`;
    try {
        const seen = await page.evaluate(`import("/dashboard/tandem.js").then((tandem) => ${call})`);
        assert.deepEqual(
            seen,
            Array.from({ length: count }, (_, total) => ({ total })),
        );
    } finally {
        await page.close();
    }
});
