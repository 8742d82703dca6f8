import assert from "node:assert/strict";
import { test } from "node:test";
import { administer, boxNamed, connect, freeze, thaw, type Types } from "./cluster.js";

type Outputs = Types["tally"]["outputs"];

test("mistakes are refused, a signal ends the loop, and so does the consumer's deletion", async () => {
    const client = connect(boxNamed("b1"));
    await assert.rejects(client.consume("c", { prefix: "tolly/" }), { kind: "refused", message: /tolly/ });
    await assert.rejects(client.consume("..", { prefix: "tally/" }), { kind: "refused" });
    await assert.rejects(client.consume("c", { types: ["Total"] }), { kind: "refused" });
    await assert.rejects((await client.consume("absent"))[Symbol.asyncIterator]().next(), { status: 404 });

    const aborter = new AbortController();
    const quiet = await client.consume("quiet", { prefix: "tally/q", signal: aborter.signal });
    await assert.rejects(quiet.ack("7"), { kind: "refused" });
    const waiting = quiet[Symbol.asyncIterator]().next();
    setTimeout(() => aborter.abort(), 100);
    assert.equal((await waiting).done, true);

    await client.send("tally/q", "Add", { amount: 1 });
    const records = (await client.consume("quiet"))[Symbol.asyncIterator]();
    assert.equal((await records.next()).value?.process, "tally/q");
    await Promise.all([assert.rejects(records.next(), { status: 404 }), administer("DELETE", "/v1/consumers/quiet")]);
    client.close();
});

test("a reader that resumes behind the acknowledgement is told", async () => {
    const client = connect();
    const consumer = await client.consume("shared", { prefix: "tally/s" });
    for (let count = 0; count < 4; ++count) await client.send("tally/s", "Add", { amount: 1 });
    const records = consumer[Symbol.asyncIterator]();
    const after = (await records.next()).value?.id ?? "";
    await consumer.ack((await records.next()).value?.id ?? "");
    const resumed = (await client.consume("shared", { after }))[Symbol.asyncIterator]();
    const [third, fourth] = [(await resumed.next()).value, (await resumed.next()).value];
    assert.deepEqual([third?.number, third?.missed, fourth?.missed], [3, true, undefined]);
    client.close();
});

test("a consumer has each record once and in order, through the silent death of its box", async () => {
    const client = connect();
    const consumer = await client.consume<Outputs>("totals", { prefix: "tally/c", types: ["Total"] });
    const [processes, rounds] = [40, 25];
    const sending = (async (): Promise<void> => {
        await client.send("tally/c0", "Note", { text: "of another type" });
        await client.send("tally/other", "Add", { amount: 1 });
        for (let round = 0; round < rounds; ++round) {
            await Promise.all(
                Array.from({ length: processes }, (_, key) => client.send(`tally/c${key}`, "Add", { amount: 1 })),
            );
        }
    })();
    const totals = new Map<string, number>();
    const ids: string[] = [];
    for await (const record of consumer) {
        const total = (totals.get(record.process) ?? 0) + 1;
        totals.set(record.process, total);
        assert.deepEqual([record.type, record.body], ["Total", { total }]);
        if (ids.push(record.id) === 100) freeze(boxNamed("b0"));
        if (ids.length === processes * rounds) break;
    }
    await sending;
    assert.deepEqual([...new Set(totals.values())], [rounds]);

    await consumer.ack(ids.at(-3) ?? "");
    const firstOf = async (after?: string): Promise<string | undefined> => {
        for await (const record of await client.consume("totals", { after })) return record.id;
        return undefined;
    };
    assert.equal(await firstOf(), ids.at(-2));
    assert.equal(await firstOf(ids.at(-2)), ids.at(-1));
    thaw(boxNamed("b0"));
    client.close();
});
