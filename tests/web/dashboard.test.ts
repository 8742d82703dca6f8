// One visit to the dashboard of a real cluster. Each step goes on from the one before.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Browser } from "./browser.js";
import {
    administer,
    boxes,
    boxNamed,
    connect,
    endpoints,
    eventually,
    freeze,
    makeReadToken,
    thaw,
    token,
} from "./cluster.js";

const client = connect();
await client.send("tally/watched", "Add", { amount: 2n ** 62n + 1n });
const home = boxNamed((await client.inspect("tally/watched"))?.box);
const viewer = await makeReadToken("viewer");
const page = await Browser.open(home.endpoint);

test("a wrong token is turned down with the reason, and a right one shows the cluster", async () => {
    await page.enter("#token", "wrong");
    await page.sees("#sign-in-error", "the token is unknown");
    await page.screenshot("sign-in");
    await page.enter("#token", viewer);
    await page.sees("#verdict", /^Safe\s+Every shard has three copies. It can lose 2 more boxes/);
    await page.call("Page.reload");
    await page.sees("#boxes", "10 nodes answer");
    assert.equal(await page.count(".box:is(.good, :has(small.warn)) .node"), 10); // A busy machine makes boxes short.
});

test("a tab that the page opens does not sign it out", async () => {
    await page.call("Runtime.evaluate", {
        expression: "void (window.second = open(location.href))",
        userGesture: true,
    });
    await eventually(async () => {
        assert.equal(await page.evaluate("second.document.activeElement.id"), "token");
    });
    await sleep(1000);
    await page.evaluate("second.close()");
    await page.call("Page.bringToFront");
    await page.evaluate("document.querySelector('#boxes').replaceChildren()");
    await page.sees("#boxes", "10 nodes answer");
});

test("a process shows every digit of its state, and its output and the charts move", async () => {
    await page.click("#listing a");
    await page.sees("#state", '"total": 4611686018427387905');
    await eventually(async () => {
        await client.send("tally/other", "Add", { amount: 1 });
        assert.match(await page.sees("#throughput strong"), /^[1-9].* events\/s/);
    });
    await page.sees("#wait strong", /\d m?s/);
    await client.send("tally/watched", "Add", { amount: 2 });
    await page.sees("#output", /^2 Total { "total": 4611686018427387907 }\n1 Total/);
});

test("markup in a name or a payload is shown as text", async () => {
    const text = "<img src=x onerror=alert(1)></pre><b id=x>&amp;#?";
    await client.send(`tally/${text}`, "Note", { text });
    await page.enter("#prefix", `tally/${text}`);
    for (const panel of ["#listing", "#process h2", "#state", "#output"]) await page.sees(panel, text);
    assert.equal(await page.count("main img, #x"), 0);
});

test("a query shows its table with every digit and no markup, or why it was refused", async () => {
    await page.enter("#sql", "select _name, total from tally order by total desc");
    await page.sees("#answer", /^_name\s+total\s+tally\/watched\s+4611686018427387907.*<img src=x.*3 rows/s);
    assert.equal(await page.count("main img, #x"), 0);
    await page.screenshot("query");
    await page.enter("#sql", "select totl from tally");
    await page.sees("#answer", 'tally has no field "totl"');
});

test("a parked process shows its event and the reason", async () => {
    await client.send("tally/broken", "Add", { amount: -1 });
    await page.enter("#prefix", "tally/broken");
    await page.sees("#process", /Parked on Add {"amount":-1}.*a negative amount/s);
    await page.sees("#listing", "parked tally/broken");
    await page.sees("#verdict", "Parked processes: 1");
});

test("parked processes take the green away, and every one is listed", async () => {
    const names = Array.from({ length: 32 }, (_, key) => `tally/broken${key}` as const);
    await Promise.all(names.map((name) => client.send(name, "Add", { amount: -1 })));
    await page.sees("#verdict.warn", /^33 processes parked/);
    await page.sees("#parked-reasons", /33 × On Add: .*a negative amount/);
    await page.click("#parked");
    await page.sees("#listing", /a negative amount.*Parked: 33 of 33/s);
    assert.equal(await page.count("#listing a"), 33);
    await page.screenshot("parked");
    await page.click("#parked");
    for (const name of [...names, "tally/broken"]) await administer("DELETE", `/v1/processes/${name}`);
    await page.sees("#verdict.good", /^Safe/);
});

test("spaces around a name are ignored", async () => {
    await page.enter("#prefix", " tally/watched ");
    await page.sees("#listing", "tally/watched");
    await page.sees("#state", '"total": 4611686018427387907');
});

test("the table sorts by the column that is pressed, and both it and the output can be held still", async () => {
    await client.send("tally/large", "Note", { text: "x".repeat(500_000) });
    await page.enter("#prefix", "tally/");
    await page.click("#listing button[value=memory]");
    await page.sees("#listing tr:nth-child(2)", /^tally\/large.*500 kB/s);
    await page.click("#listing tr:nth-child(2) a");
    await page.sees("#process", /It is large, so it is read every \d s.*"total": 0/s);
    await page.sees("#output", /^1 Note/);
    await page.click("#hold-process");
    await page.click("#hold-listing");
    await client.send("tally/large", "Note", { text: "short" });
    await sleep(6000);
    await page.sees("#output", /^1 Note/);
    await page.sees("#listing tr:nth-child(2)", /^tally\/large.*500 kB/s);
    await page.click("#hold-process");
    await page.click("#hold-listing");
    await page.sees("#output", /^2 Note/);
});

test("a change of the map that erases nothing does not end a hold", async () => {
    await client.send("tally/steady", "Note", { text: "before" });
    await page.enter("#prefix", "tally/steady");
    await page.sees("#output", /^1 Note/);
    await page.sees("#listing", "tally/steady");
    await page.click("#hold-process");
    await page.click("#hold-listing");
    await client.send("tally/steady", "Note", { text: "after" });
    await client.send("tally/steady-too", "Note", { text: "after" });
    await makeReadToken("passer-by");
    await sleep(4000);
    assert.doesNotMatch(await page.sees("#process", "before"), /after/);
    assert.doesNotMatch(await page.sees("#listing"), /steady-too/);
    await page.click("#hold-process");
    await page.click("#hold-listing");
    await page.sees("#output", /^2 Note/);
    await page.sees("#listing", "tally/steady-too");
});

test("an erased process's records leave the page, and all of them count as no longer kept", async () => {
    await Promise.all(Array.from({ length: 120 }, () => client.send("tally/erased", "Note", { text: "private" })));
    await page.enter("#prefix", "tally/erased");
    await page.sees("#output", /^120 Note/);
    await eventually(async () => {
        await administer("POST", "/v1/processes/tally/erased/erase");
    });
    await client.send("tally/erased", "Note", { text: "new" });
    await page.sees("#output", /^121 Note { "text": "new" }\s+120 no longer kept$/);
});

test("a process that is held still is read when that is asked for, and goes when it is erased", async () => {
    await client.send("tally/held", "Note", { text: "first secret" });
    await page.enter("#prefix", "tally/held");
    await page.sees("#output", "first secret");
    await page.sees("#listing", "tally/held");
    await page.click("#hold-process");
    await page.click("#hold-listing");
    await client.send("tally/held", "Note", { text: "second secret" });
    await page.click("#read-now");
    await page.sees("#state", "second secret");
    await client.send("tally/held", "Note", { text: "third secret" });
    await client.send("tally/bystander", "Note", { text: "erased" });
    await eventually(async () => {
        await administer("POST", "/v1/processes/tally/bystander/erase");
    });
    await page.sees("#state", "third secret");
    await page.sees("#output", /third secret.*first secret/s);
    await eventually(async () => {
        await administer("POST", "/v1/processes/tally/held/erase");
    });
    assert.doesNotMatch(await page.sees("#process", "No process named"), /secret/);
    await page.sees("#listing", "No running process matches");
    await page.click("#hold-listing");
});

test("an empty search opens nothing, and a reload keeps the period and the search", async () => {
    await page.enter("#prefix", " ");
    await page.sees("#listing", "tally/watched");
    await page.sees("#process h2", "tally/held");
    await page.enter("#prefix", "tally/wat");
    await page.evaluate(`span.value = "300000", span.dispatchEvent(new Event("change")), prefix.value = "old"`);
    await page.call("Page.reload");
    await eventually(async () => {
        assert.deepEqual(await page.evaluate("[span.value, prefix.value]"), ["300000", "tally/wat"]);
    });
    await page.sees("#listing th[aria-sort=descending]", /Memory/i);
    await page.evaluate(`span.value = "3600000", span.dispatchEvent(new Event("change"))`);
});

test("the busiest shard and each box's load show", async () => {
    const shard = String((await client.inspect("tally/other"))?.shard);
    await eventually(async () => {
        await client.send("tally/other", "Add", { amount: 1 });
        assert.match(await page.sees("#shards"), new RegExp(`^Busiest shards\\s+Shard ${shard} on b\\d`, "i"));
    });
    await page.sees(".box", /load \d+%/);
    await page.screenshot("load");
});

test("the module shows, and a box's card takes the focus and says how its machine is doing", async () => {
    await page.sees("#verdict", String((await client.status()).module));
    await page.evaluate("document.querySelector('.box').focus()");
    await page.sees(".box:focus", /CPU \d+% memory [1-9]\d*% disk \d+%\s+Drain it before switching off/);
});

test("any page can import the client from a box and send with it", async () => {
    const reply = await page.evaluate(`import("/dashboard/tandem.js").then(({ Client }) =>
        new Client(${JSON.stringify({ endpoints, token })}).ask("tally/page", "Add", { amount: 5 }))`);
    assert.deepEqual(reply, { total: 5 });
});

test("the page keeps going when its own box, the watched process's primary, dies silently", async () => {
    await page.enter("#prefix", "tally/watched");
    await page.sees("#output", /^2 Total/);
    await page.sees("#source", home.name);
    freeze(home);
    await client.send("tally/watched", "Note", { text: "after the death" });
    await page.sees("#output", /^3 Note { "text": "after the death" }\n2 Total.*\n1 Total.*$/);
    await page.sees("#state", "after the death");
    await page.sees(".box:first-child", new RegExp(`^${home.name}\\s+down`));
    await page.sees("#timeline", new RegExp(`copies.*${home.name}`, "s"));
    await page.sees("#verdict", /^Safe.*4 \/ 5/s);
    assert.doesNotMatch(await page.sees("#source"), new RegExp(home.name));
    await page.sees(".box:first-child", "May be switched off");
    await page.sees("#incidents", new RegExp(`${home.name}.* taken out`));
    await eventually(async () => assert.notEqual(await page.count("#wait .mark.bad"), 0));
    await page.screenshot("failover");
    thaw(home);
    await page.sees("#verdict", /^Safe.*Boxes up\s+5 \/ 5/s);
});

test("revoking the token signs the page out and clears it", async () => {
    await eventually(async () => {
        await administer("DELETE", "/v1/tokens/viewer");
    });
    await page.sees("#sign-in-error", "revoked");
    assert.equal(await page.count(".box, #state"), 0);
});

test("with three boxes frozen it says stopped and the wait climbs, and a reload signs nobody out", async () => {
    const reader = await makeReadToken("reader");
    await page.enter("#token", token);
    await page.sees("#verdict", /^Safe/);
    const frozen = boxes.filter((box) => box !== home).slice(0, 3);
    frozen.forEach(freeze);
    await page.sees("#verdict", /^Stopped.*Shards safe\s+0 \//s);
    await page.sees("#wait strong", /^([4-9]|\d\d)[.\d]* s/);
    await page.sees("#incidents", "Still going on");
    await page.screenshot("stopped");

    // A box that is cut off judges this token by the last map that it knows.
    await page.click("#sign-out");
    await page.enter("#token", reader);
    await page.sees("#verdict", /^Stopped/);
    await page.evaluate("document.querySelector('#verdict').replaceChildren()");
    await page.call("Page.reload");
    await page.sees("#verdict", /^Stopped/);
    const survivors = boxes.filter((box) => !frozen.includes(box));
    survivors.forEach(freeze);
    await page.sees("#verdict", /^No answer/);
    await page.sees("#wait strong", /^no answer for/);
    survivors.forEach(thaw);
    frozen.forEach(thaw);
    await page.sees("#verdict", /^Safe.*Boxes up\s+5 \/ 5/s);
    await page.click("#sign-out");
});

test("a page that opens afterwards says how long clients waited in the death and in the outage", async () => {
    await page.enter("#token", token);
    await page.sees("#incidents", /No box served for [\d.]+ s\..* Clients waited up to ([4-9]|\d\d)[.\d]* s/);
    await page.sees("#incidents", new RegExp(`${home.name}.* taken out\\. Clients waited up to`));
    await page.sees("#timeline", "admin DELETE /v1/tokens/viewer");
    await page.screenshot("afterwards");
    await page.click("#sign-out");
});

/** Fails unless the page shows the form, and asks nothing of the cluster for a few of its usual pauses. */
async function assertSignedOut(): Promise<void> {
    await page.sees("#token");
    await page.evaluate("window.asked = 0, fetch = () => new Promise(() => ++asked), 0");
    await sleep(2500);
    assert.equal(await page.evaluate("asked"), 0);
    assert.equal(await page.count(".box, main:not([hidden])"), 0);
    await page.evaluate("document.querySelector('#token').remove()");
    await page.call("Page.reload");
    await page.sees("#token");
}

test("signing out ends a sign-in that was submitted twice", async () => {
    await page.evaluate(`for (const _ of [1, 2]) {
        document.querySelector("#token").value = ${JSON.stringify(token)};
        document.querySelector("#sign-in").requestSubmit();
    }`);
    await page.sees("#verdict", /^Safe/);
    await page.click("#sign-out");
    await assertSignedOut();
});

test("after signing out at another box, Back shows the form", async () => {
    await page.enter("#token", token);
    await page.sees("#verdict", /^Safe/);
    await page.call("Page.navigate", { url: endpoints.find((endpoint) => endpoint !== home.endpoint) });
    await page.enter("#token", token);
    await page.click("#sign-out");
    await page.evaluate("setTimeout(() => history.back())");
    await eventually(async () => assert.equal(await page.evaluate("location.origin"), home.endpoint));
    await assertSignedOut();
});

test("with every box silent the page stops saying that it is safe", async () => {
    await page.enter("#token", token);
    await page.sees("#verdict", /^Safe/);
    boxes.forEach(freeze);
    await page.sees("#verdict", /^No answer/);
    await page.sees("#source", /^Last heard from/);
    await page.sees("#boxes", "Keep it on");
    await page.screenshot("no-answer");
    boxes.forEach(thaw);
    await page.sees("#verdict", /^Safe/);
});

test("the page threw nothing, and fetched only from the cluster", async () => {
    await page.close();
    assert.deepEqual(page.errors, []);
    assert.deepEqual(
        [...page.requested].filter((origin) => !endpoints.includes(origin)),
        [],
    );
});
