// The client against a scripted box, for answers that a real cluster gives only under overload or after minutes.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type ClientOptions } from "tandem-client";
import { Link } from "../../clients/typescript/src/link.js";

/** The client starts on the first of the boxes, and by default no request of its own ever times out. */
async function withBoxes(
    boxes: RequestListener[],
    use: (client: Client) => Promise<void>,
    options: ClientOptions = { silenceMs: 3_600_000 },
): Promise<void> {
    const servers = boxes.map((box) => createServer(box).listen(0, "127.0.0.1"));
    await Promise.all(servers.map((server) => once(server, "listening")));
    const endpoints = servers.map((server) => `http://127.0.0.1:${(server.address() as AddressInfo).port}`);
    const client = new Client({ endpoints: endpoints.slice(0, 1), token: "any" }, options);
    client.setEndpoints(endpoints);
    await use(client).finally(() => {
        client.close();
        for (const server of servers) server.close().closeAllConnections();
    });
}

/** Gives the answers in turn, and returns the path and body of each request. */
async function against(
    answers: [number, string][],
    use: (client: Client) => Promise<void>,
): Promise<[string, string][]> {
    const requests: [string, string][] = [];
    const box: RequestListener = (request, response) => {
        void text(request).then((body) => {
            const [status, answer] = answers[requests.push([request.url ?? "", body]) - 1] ?? [401, ""];
            // An error with no text of its own is a box's.
            const isProblem = status >= 400 && answer === "";
            const type = isProblem ? "application/problem+json" : "text/plain";
            response.writeHead(status, { Connection: "close", "Content-Type": type });
            response.end(isProblem ? '{"detail":"no"}' : answer);
        });
    };
    await withBoxes([box], use);
    return requests;
}

function record(number: number, type = "Tick"): string {
    return `data: {"reader":0,"number":${number},"record":{"type":"${type}","body":{}}}\n\n`;
}

const deadBox: RequestListener = () => undefined;

/** It replies to an input with its name, and streams one record of that type. */
function liveBox(name: string, { pingMs = 0, otherMs = 0 } = {}): RequestListener {
    return (request, response) => {
        if (request.url === "/v1/ping") return void sleep(pingMs).then(() => response.writeHead(204).end());
        const answer = request.url === "/v1/inputs" ? `{"status":"saved","reply":"${name}"}\n` : record(1, name);
        void sleep(otherMs).then(() => response.end(answer));
    };
}

function numbersIn([, batch]: [string, string]): number[] {
    return batch.split("\n").map((line) => (JSON.parse(line) as { seq: number }).seq);
}

test("a token's rate uses no patience", async () => {
    const lines = [...Array<string>(4).fill('"unknown","taken":false,"over_rate":true'), '"saved"'];
    const box: RequestListener = (_request, response) => response.end(`{"status":${lines.shift() ?? ""}}`);
    await withBoxes([box], (client) => client.send("a/b", "Add", {}).then(() => undefined), {
        silenceMs: 3_600_000,
        heartbeatMs: Infinity,
        patienceMs: 5,
    });
    assert.deepEqual(lines, []);
});

test("an ask holds no connection for a deferred reply, but asks again", async () => {
    const answers = ['"deferred":true', '"deferred":true', '"reply":7', '"deferred":true', '"forgotten":true'];
    const accepted = new Set<string | undefined>();
    const box: RequestListener = (request, response) => {
        if (request.url === "/v1/ping") return void response.writeHead(204).end();
        accepted.add(request.headers.accept);
        void text(request).then(() => {
            response.writeHead(200, { Connection: "close" }).end(`{"status":"saved",${answers.shift() ?? ""}}\n`);
        });
    };
    await withBoxes([box], async (client) => {
        assert.equal(await client.ask("a/b", "Slow", {}), 7);
        await client.send("a/b", "Slow", {});
        await assert.rejects(client.ask("a/b", "Old", {}), { kind: "unknown", message: /no longer has its reply/ });
    });
    assert.deepEqual([...accepted], ["application/x-ndjson;outcomes=final;replies=immediate"]);
});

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

test("a stream resumes in the latest era that it was told of", async () => {
    const answers: [number, string][] = [
        [200, 'event: era\ndata: {"reader":0,"era":8}\n\n' + record(5)],
        [200, record(6)],
    ];
    const requests = await against(answers, async (client) => {
        for await (const { number, era } of await client.follow("tally/a", { after: 4, era: 7 })) {
            assert.equal(era, 8);
            if (number === 6) break;
        }
    });
    assert.deepEqual(
        requests.slice(0, 2).map(([, body]) => body),
        ['{"process":"tally/a","after":4,"era":7}', '{"process":"tally/a","after":5,"era":8}'],
    );
});

test("each request names the highest history that any answer has had", async () => {
    const named: unknown[] = [];
    const box: RequestListener = (request, response) => {
        const history = ["12", "7"][named.push(request.headers["tandem-history"]) - 1];
        response.writeHead(200, history ? { "Tandem-History": history } : {}).end('{"status":"saved"}\n');
    };
    await withBoxes([box], async (client) => {
        for (let input = 0; input < 4; ++input) await client.send("tally/a", "Add", {});
    });
    assert.deepEqual(named, [undefined, "12", "12", "12"]);
});

test("an input is given up at once if the cluster went back", async () => {
    await against([[410, ""]], (client) =>
        assert.rejects(client.send("tally/a", "Add", {}), { kind: "denied", status: 410 }),
    );
});

test("a stream resumes after its last whole record, and counts those no longer kept", async () => {
    const answers: [number, string][] = [
        [200, record(1) + record(2).slice(0, -5)],
        [200, `event: gap\ndata: {"reader":0,"first":2,"last":6}\n\n${record(7)}${record(8)}`],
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
        requests.slice(0, 2).map(([, body]) => body),
        ['{"process":"tally/a","after":0,"era":0}', '{"process":"tally/a","after":1,"era":0}'],
    );
});

test("a batch that something on the way finds too large is split, and sizes count in bytes", async () => {
    const proxyBytes = 100_000;
    const saved: number[] = [];
    let largest = 0;
    const proxy: RequestListener = (request, response) => {
        void text(request).then((body) => {
            largest = Math.max(largest, Buffer.byteLength(body));
            if (Buffer.byteLength(body) > proxyBytes) return response.writeHead(413).end("<h1>Too large</h1>");
            const numbers = numbersIn(["", body]);
            saved.push(...numbers);
            return response.end('{"status":"saved"}\n'.repeat(numbers.length));
        });
    };
    const numbers = Array.from({ length: 100 }, (_, place) => place + 1);
    await withBoxes([proxy], async (client) => {
        await Promise.all(numbers.map(() => client.send("tally/a", "Note", { text: "語".repeat(4000) })));
        await assert.rejects(client.send("tally/a", "Note", { text: "x".repeat(proxyBytes) }), { kind: "refused" });
    });
    assert.deepEqual(saved, [...numbers, 101]); // A blank took the last number.
    assert.ok(largest <= 500_000, `${largest} bytes`);
});

test("batches keep within the credit that a box grants, and grow again once it sets none", async () => {
    const sizes: number[] = [];
    const box: RequestListener = (request, response) => {
        void text(request).then((body) => {
            const lines = numbersIn(["", body]).length;
            const headers = sizes.push(lines) <= 3 ? { "Tandem-Credit": "50" } : {};
            return response.writeHead(200, headers).end('{"status":"saved"}\n'.repeat(lines));
        });
    };
    await withBoxes([box], async (client) => {
        await Promise.all(Array.from({ length: 2450 }, () => client.send("tally/a", "Add", {})));
    });
    assert.deepEqual(sizes, [2000, 50, 50, 50, 100, 200]);
});

test("a request that is turned down unread says nothing of an earlier copy", async () => {
    const answers: [number, string][] = [
        [503, ""],
        [413, ""],
    ];
    await against(answers, (client) => assert.rejects(client.send("tally/a", "Add", {}), { kind: "unknown" }));
});

test("a number that another input took is reported, and later inputs get a new producer", async () => {
    const answers: [number, string][] = [
        [200, '{"status":"refused","reused":true,"next":4,"detail":"taken"}\n'],
        [200, '{"status":"saved"}\n'],
    ];
    const requests = await against(answers, async (client) => {
        await assert.rejects(client.send("tally/a", "Add", {}), { kind: "refused", message: "taken" });
        await client.send("tally/a", "Add", {});
    });
    assert.deepEqual(requests.map(numbersIn), [[1], [1]]);
    assert.equal(new Set(requests.map(([, line]) => (JSON.parse(line) as { producer: string }).producer)).size, 2);
});

test("inputs and streams leave a silent box for one that answers, with no deadline to help", async () => {
    await withBoxes([deadBox, deadBox, liveBox("third")], async (client) => {
        const records = await client.follow("tally/a", { after: 0 });
        const [reply, record] = await Promise.all([client.ask("tally/a", "Add", {}), records.next()]);
        assert.deepEqual([reply, record.value?.type], ["third", "third"]);
    });
});

test("an input leaves a silent zone in one move", async () => {
    for (let trial = 0; trial < 5; ++trial) {
        let inputs = 0;
        const silent: RequestListener = (request) => void (inputs += Number(request.url === "/v1/inputs"));
        const boxes = Array.from({ length: 9 }, (_, place) => (place < 4 ? silent : liveBox("elsewhere")));
        await withBoxes(boxes, async (client) => assert.equal(await client.ask("tally/a", "Add", {}), "elsewhere"), {
            silenceMs: 5000,
        });
        assert.equal(inputs, 1);
    }
});

test("a box is not left for a slow shard, nor for a network that is slow to all", async () => {
    for (const pingMs of [0, 200]) {
        await withBoxes([liveBox("first", { pingMs, otherMs: 600 }), liveBox("second", { pingMs })], async (client) => {
            assert.equal(await client.ask("tally/a", "Add", {}), "first");
        });
    }
});

test("a large input gets the time that a slow link needs, and is sent once", async () => {
    let copies = 0;
    const box: RequestListener = (request, response) => {
        ++copies;
        void Promise.all([text(request), sleep(300)]).then(() => response.end('{"status":"saved"}\n'));
    };
    const send = (client: Client): Promise<void> => client.send("tally/a", "Note", { text: "x".repeat(900_000) });
    await withBoxes([box], send, { silenceMs: 10 });
    assert.equal(copies, 1);
});

test("deadlines follow the link's measured delay and speed, and an old delay fades", () => {
    let nowMs = 0;
    const link = new Link(() => nowMs);
    assert.equal(link.allowanceMs(100), 0);
    link.notePing(400);
    link.notePing(1);
    assert.equal(link.allowanceMs(100), 1600);
    nowMs += 10_000;
    assert.equal(link.allowanceMs(100), 400);

    link.noteUpload(500_000, 5);
    assert.equal(link.allowanceMs(500_000), 420);
    link.noteLateUpload(500_000);
    assert.ok(link.allowanceMs(500_000) > 30_000);
});

test("an error that is no box's counts as a lost connection", async () => {
    for (const status of [400, 401, 403, 404, 410, 502, 504]) {
        const answers: [number, string][] = [
            [status, "no route"],
            [200, '{"state":{}}'],
            [404, ""],
            [status, "no route"],
            [200, record(1)],
        ];
        await against(answers, async (client) => {
            assert.deepEqual(await client.inspect("tally/a"), { state: {} });
            assert.equal(await client.inspect("tally/a"), undefined);
            const records = await client.follow("tally/a", { after: 0 });
            assert.equal((await records.next()).value?.number, 1);
        });
    }
});

test("a request repeats the history that a stream has told", async () => {
    const histories: unknown[] = [];
    const box: RequestListener = (request, response) => {
        if (request.url === "/v1/ping") return void response.writeHead(204).end();
        const isFirst = histories.push(request.headers["tandem-history"]) === 1;
        if (isFirst) response.write("history: 9\n" + record(1));
        else response.end("{}");
    };
    await withBoxes([box], async (client) => {
        await (await client.follow("tally/a", { after: 0 })).next();
        await client.inspect("tally/a");
    });
    assert.deepEqual(histories, ["0", "9"]);
});

test("each try at making a consumer names a version", async () => {
    const statuses = [412, 503, 412, 200];
    const versions: (string | undefined)[] = [];
    const box: RequestListener = (request, response) => {
        if (request.url === "/v1/ping") return void response.writeHead(204).end();
        const tries = versions.push(request.headers["if-match"]);
        void text(request).then(() => response.writeHead(statuses[tries - 1] ?? 401, { ETag: `"${tries}"` }).end("{}"));
    };
    await withBoxes([box], async (client) => void (await client.consume("billing", { prefix: "a/" })));
    assert.deepEqual(versions, ['"unknown"', '"1"', '"unknown"', '"3"']);
});
