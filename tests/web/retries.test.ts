// The client against a scripted box, for answers that a real cluster gives only under overload or after minutes.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { Client } from "tandem-client";

/** Gives the answers in turn, and returns the path and body of each request. */
async function against(
    answers: [number, string][],
    use: (client: Client) => Promise<void>,
): Promise<[string, string][]> {
    const requests: [string, string][] = [];
    const server = createServer((request, response) => {
        void text(request).then((body) => {
            const [status, answer] = answers[requests.push([request.url ?? "", body]) - 1] ?? [401, ""];
            response.writeHead(status, { Connection: "close" }).end(answer);
        });
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    const endpoints = [`http://127.0.0.1:${(server.address() as AddressInfo).port}`];
    await use(new Client({ endpoints, token: "any" }, { silenceMs: 40_000 })).finally(() => server.close());
    return requests;
}

function numbersIn([, batch]: [string, string]): number[] {
    return batch.split("\n").map((line) => (JSON.parse(line) as { seq: number }).seq);
}

test("sends share a batch, and what is turned away goes again under the same numbers", async () => {
    const answers: [number, string][] = [
        [429, ""],
        [503, ""],
        [200, '{"status":"duplicate"}\n{"status":"unknown"}\n{"status":"gap","expected":2}\n'],
        [200, '{"status":"saved"}\n{"status":"saved"}\n'],
    ];
    const requests = await against(answers, async (client) => {
        await Promise.all([1, 2, 3].map((amount) => client.send("tally/a", "Add", { amount })));
    });
    assert.deepEqual(requests.map(numbersIn), [
        [1, 2, 3],
        [1, 2, 3],
        [1, 2, 3],
        [2, 3],
    ]);
});

test("a stream resumes after its last whole record, and counts those no longer kept", async () => {
    const record = (id: number): string => `id: ${id}\ndata: {"type":"Tick","body":{}}\n\n`;
    const answers: [number, string][] = [
        [200, record(1) + record(2).slice(0, -5)],
        [200, `event: gap\nid: 6\ndata: {"first":2,"last":6}\n\n${record(7)}${record(8)}`],
    ];
    const seen: number[][] = [];
    const requests = await against(answers, async (client) => {
        for await (const { number, missed } of await client.follow("tally/a", { after: 0 })) {
            if (seen.push([number, missed]) === 3) break;
        }
    });
    assert.deepEqual(seen, [
        [1, 0],
        [7, 5],
        [8, 0],
    ]);
    assert.deepEqual(
        requests.map(([path]) => /after=\d+/.exec(path)?.[0]),
        ["after=0", "after=1"],
    );
});
