import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type Int64, type TandemError } from "tandem-client";
import { administer, boxNamed, connect, endpoints, eventually, freeze, makeReadToken, thaw, token } from "./cluster.js";

function outcomeOf(sending: Promise<unknown>): Promise<string> {
    return sending.then(
        () => "saved",
        (error: unknown) => (error as TandemError).kind,
    );
}

test("64-bit integers keep every digit in an input, a reply, the state and a record", async () => {
    const client = connect();
    const total = 2n ** 63n - 1n;
    assert.deepEqual(await client.ask("tally/big", "Add", { amount: total }), { total });
    assert.equal((await client.inspect("tally/big"))?.state.total, total);
    for await (const record of await client.follow("tally/big", { after: 0 })) {
        // A reader that stores a copy of the record must find its era there.
        assert.deepEqual({ ...record }, { number: 1, era: record.era, missed: 0, type: "Total", body: { total } });
        break;
    }
});

test("a program that restarts and sends its keys again is exact, and gets the first outcomes", async () => {
    for (let run = 0; run < 2; ++run) {
        const client = connect();
        assert.deepEqual(await client.ask("tally/keyed", "Add", { amount: 5 }, { key: "first" }), { total: 5 });
        const rows = Array.from({ length: 5000 }, (_, row) => `row ${row}`);
        await Promise.all(rows.map((key) => client.send("tally/keyed", "Add", { amount: 1 }, { key })));
        assert.equal((await client.inspect("tally/keyed"))?.state.total, 5005);
        const other = client.send("tally/keyed", "Add", { amount: 6 }, { key: "first" });
        await assert.rejects(other, { kind: "refused", message: /already used/ });
        for (const options of [{ key: "" }, { key: undefined }, { key: 7 }, { id: "a" }, "a"]) {
            assert.equal(
                await outcomeOf(client.send("tally/keyed", "Add", { amount: 1 }, options as object)),
                "refused",
            );
        }
        client.close();
    }
});

test("inputs with and without keys keep their order", async () => {
    const client = connect();
    const texts = Array.from({ length: 200 }, (_, number) => String(number));
    await Promise.all(
        texts.map((text, at) => client.send("tally/mixed", "Note", { text }, at % 9 < 5 ? { key: text } : {})),
    );
    const seen: unknown[] = [];
    for await (const record of await client.follow("tally/mixed", { after: 0 })) {
        if (seen.push(record.body) === texts.length) break;
    }
    assert.deepEqual(
        seen,
        texts.map((text) => ({ text })),
    );
});

test("an integer field refuses a number that may have been rounded", async () => {
    const client = connect();
    for (const amount of [1799395870123 * 1e6, 2 ** 60, -(2 ** 53)]) {
        await assert.rejects(client.send("tally/rounded", "Add", { amount }), { kind: "refused", message: /bigint/ });
    }
});

test("any key reaches its process, and a stream with no position starts now", async () => {
    const client = connect();
    const name = 'tally/a/b ?#%&+"é\n';
    assert.equal(await client.inspect(name), undefined);
    await client.send(name, "Note", { text: "old" });
    const records = await client.follow(name);
    await client.send(name, "Note", { text: "new\n\nid: 9" });
    const record = (await records.next()).value;
    assert.deepEqual(record, {
        number: 2,
        era: record?.era,
        missed: 0,
        type: "Note",
        body: { text: "new\n\nid: 9" },
    });
    assert.deepEqual(
        (await client.list({ prefix: "tally/a/b ?#%&+" })).processes.map((process) => process.name),
        [name],
    );
    client.close();
    assert.equal((await records.next()).done, true);
});

test("hundreds of readers share one connection, while others come and go", async (context) => {
    const client = connect();
    const realFetch = fetch;
    let open = 0;
    let mostOpen = 0;
    context.mock.method(globalThis, "fetch", (url: string, init: RequestInit) => {
        if (url.includes("output")) {
            mostOpen = Math.max(mostOpen, ++open);
            init.signal?.addEventListener("abort", () => --open);
        }
        return realFetch(url, init);
    });
    const names = Array.from({ length: 200 }, (_, key) => `tally/many${key}` as const);
    const reading = names.map(async (name, key) => {
        await sleep(key);
        const records = await client.follow(name);
        const sending = Promise.all([1, 2, 3].map(() => client.send(name, "Add", { amount: key })));
        const seen: unknown[] = [];
        for await (const { body } of records) if (seen.push(body) === 3) break;
        await sending;
        assert.deepEqual(seen, [{ total: key }, { total: 2 * key }, { total: 3 * key }]);
    });
    await Promise.all(reading);
    assert.ok(mostOpen <= 2, `${mostOpen} at once`); // The second asks where a new reader starts.
    assert.equal(open, 0);
});

test("a reader that stops holds up no other, and later gets every record", async () => {
    const client = connect();
    const count = 60;
    const stopped = await client.follow("tally/slow", { after: 0 });
    const keen = await client.follow("tally/slow", { after: 0 });
    const first = stopped.next();
    for (let number = 1; number <= count; ++number) {
        await client.send("tally/slow", "Note", { text: "x".repeat(100_000) });
        assert.equal((await keen.next()).value?.number, number);
    }
    assert.equal((await first).value?.number, 1);
    for (let number = 2; number <= count; ++number) {
        const { value } = await stopped.next();
        assert.deepEqual([value?.number, value?.missed], [number, 0]);
    }
    client.close();
});

test("a reader is told of a reset, and one that is refused fails alone", async () => {
    const client = connect();
    const records = await client.follow("tally/reset", { after: 100 });
    const next = records.next();
    await assert.rejects((await client.follow(`tally/${"x".repeat(5000)}`, { after: 0 })).next(), { kind: "refused" });
    await assert.rejects(client.follow("tally/reset", { after: -1 }), { kind: "refused" });
    await eventually(async () => {
        await client.send("tally/reset", "Add", { amount: 0 });
        const record = (await Promise.race([next, sleep(100)]))?.value;
        assert.deepEqual([record?.reset, record?.missed], [true, 0]);
    });
    client.close();
});

test("a refused input says why, and those behind it carry on", async () => {
    const client = connect();
    const huge = "x".repeat(17 * 2 ** 20);
    const outcomes = [
        client.send("tally/r", "Add", { amount: 1 }),
        client.send("tally/r", "Add", { amount: 2n ** 63n }),
        client.send("tally/r", "Add", { amount: 10 }),
        client.send("tally/r", "Note", { text: huge }),
        client.send("tally/r", "Add", { amount: 100 }),
    ].map(outcomeOf);
    assert.deepEqual(await Promise.all(outcomes), ["saved", "refused", "saved", "refused", "saved"]);
    // @ts-expect-error The types catch a misspelt field, and so does the cluster.
    await assert.rejects(client.send("tally/r", "Add", { amuont: 1 }), { kind: "refused", message: /amuont/ });
    assert.deepEqual(await client.ask("tally/r", "Add", { amount: 1000 }), { total: 1111 });
});

test("a client carries on after its producer is forgotten", async () => {
    const client = connect();
    await client.send("tally/f", "Add", { amount: 1 });
    await administer("DELETE", `/v1/producers/${client.producer}`);
    assert.deepEqual(await client.ask("tally/f", "Add", { amount: 2 }), { total: 3 });
});

test("a token that does not allow a call is reported, not retried", async () => {
    const reader = new Client({ endpoints, token: await makeReadToken("reader") });
    await assert.rejects(reader.send("tally/t", "Add", { amount: 1 }), { kind: "denied", message: /role send/ });
    const stranger = new Client({ endpoints, token: "wrong" });
    await assert.rejects(stranger.status(), { kind: "denied" });
    await assert.rejects((await stranger.follow("tally/t", { after: 0 })).next(), { kind: "denied" });
});

test("a full window and a closed client turn inputs down unapplied", async () => {
    const client = connect(undefined, { window: 2 });
    const outcomes = [1, 2, 4].map((amount) => outcomeOf(client.send("tally/w", "Add", { amount })));
    assert.deepEqual(await Promise.all(outcomes), ["saved", "saved", "unavailable"]);
    client.close();
    await assert.rejects(client.send("tally/w", "Add", { amount: 8 }), { kind: "unavailable" });
    assert.equal((await connect().inspect("tally/w"))?.state.total, 3);
});

test("nothing is lost or doubled when the client's box and its process's primary die silently", async () => {
    const victim = boxNamed((await connect().inspect("tally/big"))?.box);
    const client = connect(victim);
    const names = Array.from({ length: 20 }, (_, key) => `tally/k${key}` as const);
    const rounds = 400;
    const isInvalid = (round: number): boolean => round % 50 === 7;
    const expected: number[] = [];
    for (let round = 1; round <= rounds; ++round) if (!isInvalid(round)) expected.push(round + (expected.at(-1) ?? 0));

    const reading = names.map(async (name) => {
        const totals: Int64[] = [];
        for await (const record of await client.follow(name, { after: 0 })) {
            assert.deepEqual([record.number, record.missed], [totals.length + 1, 0]);
            if (record.type === "Total" && totals.push(record.body.total) === expected.length) break;
        }
        return totals;
    });
    const sending: Promise<void>[] = [];
    for (let round = 1; round <= rounds; ++round) {
        if (round === 100) {
            const led = await Promise.all(names.map(async (name) => (await client.inspect(name))?.box));
            assert.ok(led.includes(victim.name));
            freeze(victim);
        }
        // Waking, the box passes on the old copies that were waiting in its sockets.
        if (round === 350) {
            await Promise.all(sending);
            thaw(victim);
        }
        for (const name of names) {
            const outcome = outcomeOf(client.send(name, "Add", { amount: isInvalid(round) ? 0.5 : round }));
            sending.push(outcome.then((kind) => assert.equal(kind, isInvalid(round) ? "refused" : "saved")));
        }
        await sleep(5);
    }
    await Promise.all(sending);
    for (const totals of await Promise.all(reading)) assert.deepEqual(totals, expected);
    await eventually(async () => assert.ok((await client.status()).boxes.every((box) => box.state === "up")));
    assert.ok((await client.status()).failovers > 0);
    for (const name of names) assert.equal((await client.inspect(name))?.state.total, expected.at(-1));
});

test("with its only box silent, a client says that an input's fate is unknown", async () => {
    const box = boxNamed("b4");
    const client = new Client({ endpoints: [box.endpoint], token }, { silenceMs: 100, patienceMs: 300 });
    freeze(box);
    await assert.rejects(client.send("tally/u", "Add", { amount: 1 }), { kind: "unknown", message: /silent/ });
    await assert.rejects(client.status(), { kind: "unavailable" });
    thaw(box);
});
