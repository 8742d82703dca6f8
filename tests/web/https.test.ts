// The dashboard over https, as every cluster that is not on loopback serves it.
import assert from "node:assert/strict";
import { createHash, X509Certificate } from "node:crypto";
import { test } from "node:test";
import { Browser } from "./browser.js";
import { type Box, boxes, boxNamed, freeze, thaw, token } from "./cluster.js";

const home = boxNamed("b0");

/** Opens the page, signs in, and freezes its box once `before` shows. The browser trusts only those boxes' keys. */
async function loseHome(trusted: Box[], before: RegExp, check: (page: Browser) => Promise<void>): Promise<void> {
    const keys = trusted.map(({ certificate }) => {
        const key = new X509Certificate(certificate).publicKey.export({ type: "spki", format: "der" });
        return createHash("sha256").update(key).digest("base64");
    });
    const page = await Browser.open(home.endpoint, `--ignore-certificate-errors-spki-list=${keys.join()}`);
    try {
        await page.enter("#token", token);
        await page.sees("#verdict", before);
        assert.equal(await page.evaluate("location.protocol"), "https:");
        freeze(home);
        await check(page);
        assert.deepEqual(page.errors, []);
    } finally {
        thaw(home);
        await page.close();
    }
}

test("a browser that trusts only the page's box is told so, and one dead box does not read as all", async () => {
    await loseHome([home], /^Safe.*cannot reach the other boxes.*trust the ca/s, async (page) => {
        await page.sees("#verdict.warn", /^No answer from b0\s+The other boxes may be well/);
        assert.equal(await page.count("#verdict a"), 3);
        await page.screenshot("untrusted");
    });
});

test("a browser that trusts every box moves to another", async () => {
    await loseHome(boxes, /^Safe.*5 \/ 5/s, async (page) => {
        await page.sees("#source", /b[1-4]/);
        assert.doesNotMatch(await page.sees("#verdict", /^Safe.*4 \/ 5/s), /cannot reach/);
    });
});
