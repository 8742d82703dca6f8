// Makes the calls of one case with the TypeScript library. README.md says what it takes and prints.
import { Client, TandemError } from "tandem-client";

const tally = "tally/a";
const consumer = "books";
const minutesMs = 600_000;

async function flood(client: Client, count: number, run: number): Promise<void> {
    const sends = Array.from({ length: count }, (_, place) => {
        const amount = place + 1;
        const hasKey = run !== 0 && Math.floor(amount / run) % 2 === 1;
        return client.send(tally, "Add", { amount }, hasKey ? { key: String(amount) } : {});
    });
    const outcomes = await Promise.allSettled(sends);
    console.log(`saved ${outcomes.filter(({ status }) => status === "fulfilled").length}`);
}

async function follow(client: Client, after: number, era: number, count: number): Promise<void> {
    for await (const record of await client.follow(tally, { after, era })) {
        const missed = record.missed > 0 ? ` missed ${record.missed}` : "";
        console.log(`record ${record.number} era ${record.era}${missed}${record.reset ? " reset" : ""}`);
        if (--count === 0) return;
    }
}

async function consume(client: Client, after: string, count: number): Promise<void> {
    for await (const record of await client.consume(consumer, after === "-" ? {} : { after })) {
        console.log(`consumed ${record.id}${record.missed ? " missed" : ""}${record.reset ? " reset" : ""}`);
        if (--count === 0) return;
    }
}

async function make(client: Client, [verb, first = "", second, third]: string[]): Promise<void> {
    if (verb === "flood") return flood(client, Number(first), Number(second));
    if (verb === "follow") return follow(client, Number(first), Number(second), Number(third));
    if (verb === "consume") return consume(client, first, Number(second));
    if (verb === "query") {
        for (const { total } of await client.query<{ total: bigint }>(first)) console.log(`total ${String(total)}`);
        return;
    }
    const options = second === undefined ? {} : { key: second };
    if (verb === "ask") {
        const reply = (await client.ask(tally, "Add", { amount: Number(first) }, options)) as { total: bigint };
        console.log(`total ${String(reply.total)}`);
        return;
    }
    if (verb === "ack") await (await client.consume(consumer)).ack(first);
    else await client.send(tally, "Add", { amount: Number(first) }, options);
    console.log("saved");
}

const [manner, endpoints = "", ...calls] = process.argv.slice(2);
const client = new Client(
    { endpoints: endpoints.split(","), token: "token" },
    manner === "patient" ? { heartbeatMs: Infinity, silenceMs: minutesMs } : {},
);
for (const call of calls) {
    try {
        await make(client, call.split(" "));
    } catch (error) {
        if (!(error instanceof TandemError)) throw error;
        console.log(error.kind);
    }
}
client.close();
