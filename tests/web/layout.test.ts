// The real page in Chromium, with the answer to its status requests replaced by that of a large cluster.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Browser } from "./browser.js";
import { boxNamed, token } from "./cluster.js";
import { box, figures, status } from "./statuses.js";

const home = boxNamed("b0").endpoint;

async function openOn(boxCount: number, nodeCount: number): Promise<Browser> {
    const port = Number(new URL(home).port);
    const nodes = Array.from({ length: nodeCount }, (_, node) => ({
        primaries: 4 - (node % 3),
        backups: 8,
        restarts: 0,
    }));
    const boxes = Array.from({ length: boxCount }, (_, id) => box(id, { port, nodes, figures: figures(0, 0) }));
    boxes.push(box(boxCount, { port, state: "down", reachable: false }));
    const page = await Browser.open(home);
    await page.sees("#token");
    await page.evaluate(`{
        const real = fetch;
        const status = ${JSON.stringify(status({ boxes }))};
        fetch = (url, options) => url.endsWith("/v1/status") ? Promise.resolve(Response.json(status)) : real(url, options);
    }`);
    await page.enter("#token", token);
    return page;
}

for (const [boxes, nodes] of [
    [25, 40],
    [400, 1],
] as const) {
    test(`${boxes} boxes of ${nodes} fit on one screen, with a dead one first`, async () => {
        const page = await openOn(boxes, nodes);
        try {
            await page.sees(".box:first-child", new RegExp(`^b${boxes}\\s+down`));
            assert.equal(await page.count(".box .node"), boxes * nodes);
            await page.screenshot(`${boxes}-boxes`);
            const fits = `[...document.querySelectorAll(".box .node")].map((node) => node.getBoundingClientRect())
                .every(({ width, right, bottom }) => width >= 8 && right <= innerWidth && bottom <= innerHeight)`;
            assert.equal(await page.evaluate(fits), true);
            await page.resize(390, 844);
            assert.equal(await page.evaluate("document.documentElement.scrollWidth <= innerWidth"), true);
        } finally {
            await page.close();
        }
    });
}
