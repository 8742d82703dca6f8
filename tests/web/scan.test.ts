// Scans of a real bank whose accounts pay each other.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, type ScannedMail, type ScannedState } from "tandem-client";
import { administer, type Box, boxNamed, endpoints, eventually, freeze, thaw, token } from "./cluster.js";

const accounts = Array.from({ length: 60 }, (_, number) => `account/${number}` as const);

function connect(first: Box, secret = token): Client {
    const client = new Client({ endpoints: [first.endpoint], token: secret });
    client.setEndpoints(endpoints);
    return client;
}

async function gather<Item>(items: AsyncIterable<Item>): Promise<Item[]> {
    const all: Item[] = [];
    for await (const item of items) all.push(item);
    return all;
}

function moneyIn(item: ScannedState | ScannedMail): number {
    return "state" in item ? (item.state as { balance: number }).balance : (item.body as { amount: number }).amount;
}

test("a scan adds up while money moves, also when its box is dead", async () => {
    const client = connect(boxNamed("b1"));
    await Promise.all(accounts.map((name) => client.send(name, "Deposit", { amount: 1000 })));
    await Promise.all(accounts.map((name) => client.send(name, "Pay", { accounts: 60, payments: 1_000_000 })));
    const scanner = connect(boxNamed("b1"));
    let inTheMail = 0;
    for (let round = 0; round < 40; ++round) {
        if (round === 20) freeze(boxNamed("b1"));
        const items = await gather(scanner.scan("account/", { fields: ["balance"], mail: true }));
        const names = items.flatMap((item) => ("state" in item ? [item.process] : []));
        assert.deepEqual(names.sort(), [...accounts].sort());
        assert.equal(
            items.map(moneyIn).reduce((sum, money) => sum + money),
            60_000,
        );
        inTheMail += items.length - names.length;
    }
    thaw(boxNamed("b1"));
    assert.notEqual(inTheMail, 0);
    await Promise.all(accounts.map((name) => client.send(name, "Stop", {})));
    await eventually(async () => assert.ok((await client.status()).boxes.every((box) => box.state === "up")));
});

test("an input beyond its token's prefix is denied", async () => {
    const made = await administer("POST", "/v1/tokens", { name: "s", role: "send", prefix: "account/s" });
    const sender = connect(boxNamed("b0"), (made as { token: string }).token);
    await assert.rejects(sender.send("account/1", "Deposit", { amount: 1 }), { kind: "denied", status: 403 });
});

test("a scan keeps to its fields and its token's prefix", async () => {
    await connect(boxNamed("b0")).send("account/a +ü", "Deposit", { amount: 2n ** 60n });
    const made = await administer("POST", "/v1/tokens", { name: "a", role: "read", prefix: "account/a" });
    const reader = connect(boxNamed("b0"), (made as { token: string }).token);
    for (const prefix of ["", "account/a +"]) {
        assert.deepEqual(await gather(reader.scan(prefix, { fields: ["balance"] })), [
            { process: "account/a +ü", state: { balance: 2n ** 60n } },
        ]);
    }
    await assert.rejects(gather(reader.scan("account/1")), { kind: "denied" });
    await assert.rejects(gather(reader.scan("", { fields: ["balanse"] })), { kind: "refused", message: /balanse/ });
});

test("a query keeps every digit and its token's prefix, also when its box is dead", async () => {
    const made = await administer("POST", "/v1/tokens", { name: "q", role: "read", prefix: "account/a" });
    const reader = connect(boxNamed("b3"), (made as { token: string }).token);
    const sql = "select sum(balance) * 1024 as money, true as end, 'x' as error from account";
    const expected = [{ money: 2n ** 70n, end: true, error: "x" }];
    assert.deepEqual(await reader.query(sql), expected);
    await assert.rejects(reader.query("select balanse from account"), { kind: "refused", message: /balanse/ });
    freeze(boxNamed("b3"));
    assert.deepEqual(await reader.query(sql), expected);
    thaw(boxNamed("b3"));
    await eventually(async () => assert.ok((await connect(boxNamed("b0")).status()).healthy));
});

test("a scan that breaks off says so", async () => {
    const client = connect(boxNamed("b0"));
    const memo = "m".repeat(20_000);
    await Promise.all(Array.from({ length: 3000 }, (_, key) => client.send(`account/m${key}`, "Deposit", { memo })));
    assert.equal((await gather(client.scan("account/m"))).length, 3000);

    const states = connect(boxNamed("b2")).scan("account/m");
    await states.next();
    freeze(boxNamed("b2"));
    await assert.rejects(gather(states), { kind: "unavailable", message: /broke off/ });
    thaw(boxNamed("b2"));
});

test("a scan throws after its last state while an acknowledged input waits", async () => {
    const client = connect(boxNamed("b0"));
    await client.send("account/parked", "Deposit", { amount: 5 });
    await client.send("account/parked", "Throw", {});
    const fields = ["balance"];
    const expected = { process: "account/parked", state: { balance: 5 }, waiting_inputs: 1 };
    const states = client.scan("account/parked", { fields });
    assert.deepEqual((await states.next()).value, expected);
    await assert.rejects(states.next(), { kind: "unavailable", message: /such as account\/parked/ });
    assert.deepEqual(await gather(client.scan("account/parked", { fields, allowWaiting: true })), [expected]);
    const sql = "select balance from account where _name = 'account/parked'";
    await assert.rejects(client.query(sql), { kind: "unavailable", message: /such as account\/parked/ });
    assert.deepEqual(await client.query(sql, { allowWaiting: true }), [{ balance: 5 }]);
});
