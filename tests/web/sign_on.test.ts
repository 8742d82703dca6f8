// The dashboard in Chromium, and the client, with a real OpenID provider.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Client } from "tandem-client";
import { type Renewal, renewTokens } from "../../src/gateway/dashboard/sign_on.js";
import { Browser } from "./browser.js";
import { boxNamed, endpoints, eventually, steering, type Types } from "./cluster.js";

const origin = boxNamed("b0").endpoint;
const page = await Browser.open(origin);
after(() => page.close());

async function steer(path: string, order = {}): Promise<unknown> {
    const response = await fetch(`${steering ?? ""}${path}`, {
        method: "POST",
        body: JSON.stringify(order),
    });
    return response.json();
}

async function keptSession(): Promise<string> {
    return String(await page.evaluate(`JSON.parse(sessionStorage.getItem("tandem-session")).token`));
}

function callerOf(token: string): Promise<Response> {
    return fetch(`${origin}/v1/caller`, { headers: { Authorization: `Bearer ${token}` } });
}

test("a client asks for its token again when that expires", async () => {
    let token = String(await steer("/mint", { account: "ann+ops", seconds: 6 }));
    const first = token;
    const client = new Client<Types>({ endpoints, token: () => Promise.resolve(token) });
    after(() => client.close());
    await client.send("tally/a", "Add", { amount: 1 });
    const records = (await client.follow("tally/a", { after: 0 }))[Symbol.asyncIterator]();
    await records.next();
    token = String(await steer("/token", { account: "ann+ops" }));
    await eventually(async () => assert.equal((await callerOf(first)).status, 401));
    await client.send("tally/a", "Add", { amount: 1 });
    const next = await records.next();
    assert.equal(!next.done && next.value.number, 2);
});

test("a person signs in through the provider, and the page keeps no code in its address", async () => {
    await steer("/life", { seconds: 8 });
    await page.click("#sign-on");
    await page.enter("[name=login]", "ann+ops");
    await page.enter("[name=password]", "any");
    await page.sees("h1", "Authorize");
    await page.click("[type=submit]");
    await page.sees("#source", "Live from");
    assert.equal(await page.evaluate("location.href"), `${origin}/`);
    assert.match(await (await callerOf(await keptSession())).text(), /"user:ann".*"role":"read"/);
});

test("the page outlasts its first session, also after a reload", async () => {
    await page.call("Page.reload");
    await page.sees("#source", "Live from");
    const first = await keptSession();
    await eventually(async () => assert.equal((await callerOf(first)).status, 401));
    await eventually(async () => assert.equal((await callerOf(await keptSession())).status, 200));
    await page.sees("#source", "Live from");
});

test("the page stays signed in through an outage of the provider, and after it", async () => {
    const before = await keptSession();
    await eventually(async () => assert.notEqual(await keptSession(), before)); // So no renewal is under way.
    await steer("/leave");
    const last = await keptSession();
    const { expires_ms } = (await (await callerOf(last)).json()) as { expires_ms: number };
    await eventually(() => assert.ok(Date.now() > expires_ms + 1000));
    const client = new Client<Types>({ endpoints, token: String(await steer("/mint", { account: "bob+ops" })) });
    await client.send("tally/in-the-outage", "Add", { amount: 1 });
    client.close();
    await page.sees("#listing", "in-the-outage");
    await steer("/life", { seconds: 3600 });
    await steer("/return");
    await eventually(async () => assert.notEqual(await keptSession(), last));
    await page.sees("#source", "Live from");
});

test("signing out ends the session", async () => {
    const session = await keptSession();
    const renewal = (await page.evaluate(`JSON.parse(sessionStorage.getItem("tandem-session")).renewal`)) as Renewal;
    const revoked = page.evaluate(`new Promise((resolve) => new PerformanceObserver((list) => {
        if (list.getEntries().some((entry) => entry.name.endsWith("revocation"))) resolve();
    }).observe({ type: "resource" }))`);
    await page.click("#sign-out");
    await revoked;
    await assert.rejects(renewTokens(renewal), /grant request is invalid/);
    await eventually(async () => assert.equal((await callerOf(session)).status, 401));
    assert.equal(await page.evaluate(`sessionStorage.getItem("tandem-session")`), null);
});

test("a code that the page did not ask for signs nobody in", async () => {
    await page.call("Page.navigate", { url: `${origin}/?code=anothers&state=guessed` });
    await page.sees("#sign-in-error", "did not ask");
    assert.deepEqual(page.errors, []);
});
