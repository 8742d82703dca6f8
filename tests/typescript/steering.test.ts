// Receiving, aborting and cancelling, in the cases that workflows.test.ts does not reach: services, time and limits.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { closePoll, startPoll } from "./polls.js";
import { buildEdited, buildFile, TestCluster, type Cluster } from "./support.js";

const jobs = await buildFile("jobs.ts");

function story(
    name: string,
    play: (cluster: Cluster, notes: (afterMs?: number) => Promise<string[]>) => Promise<void>,
): void {
    test(name, async () => {
        const cluster = await TestCluster.start(jobs);
        await play(cluster, async (afterMs = 1000) => {
            await cluster.runUntilSaved();
            await cluster.runFor(afterMs);
            assert.equal(await cluster.whyParked("job/1"), null);
            return (await cluster.output<{ text: string }>("job/1", "Note")).map(({ text }) => text);
        });
        await cluster.close();
    });
}

const endings: [string, (cluster: Cluster) => Promise<unknown>][] = [
    ["aborted", (cluster) => cluster.submit("job/1", "CallOff")],
    ["cancelled", (cluster) => cluster.cancel("job/1")],
    ["timeout", (cluster) => cluster.runFor(3000)],
];

await describe("a call to a service", { concurrency: 3 }, () => {
    for (const [how, end] of endings) {
        for (const wasTried of [true, false]) {
            story(
                `that ends as ${how} is not made again, and says that it was tried: ${String(wasTried)}`,
                async (cluster, notes) => {
                    let attempts = 0;
                    if (wasTried) await cluster.serve("crews", () => void attempts++);
                    await cluster.submit("job/1", "Dispatch", { timeoutMs: 4000 });
                    await cluster.runFor(2000);
                    await end(cluster);
                    const expected = [`${how} ${String(wasTried)}`, "cleaned"];
                    assert.deepEqual(await notes(), expected);
                    assert.equal(attempts > 0, wasTried);
                    await cluster.serve("crews", () => ({ crew: "c1" }));
                    assert.deepEqual(await notes(10_000), expected);
                    assert.equal(await cluster.cancel("job/1"), false);
                },
            );
        }
    }
});

await describe("a receive", { concurrency: 3 }, () => {
    story("times out, and then the message is refused", async (cluster, notes) => {
        assert.match((await cluster.whyRefused("job/1", "Fixed", { by: "a" })) ?? "", /does not start it/);
        await cluster.submit("job/1", "Watch", { pauseMs: 0 });
        assert.deepEqual(await notes(6000), ["timeout false"]);
        assert.equal(await cluster.whyRefused("job/1", "Fixed", { by: "a" }), "no handler is waiting for Fixed");
    });

    story("gets a process's message, and one that has lost a race takes none", async (cluster, notes) => {
        await cluster.submit("job/1", "Poll");
        await cluster.runFor(2000);
        await cluster.submit("job/2", "Tell", { to: "job/1" });
        assert.deepEqual(await notes(), ["job/2"]);
    });

    story("gets the first of the messages that came early, of which a thousand are kept", async (cluster, notes) => {
        await cluster.submit("job/1", "Watch", { pauseMs: 60_000 });
        for (let count = 0; count < 1000; count++) await cluster.submit("job/1", "Fixed", { by: String(count) });
        assert.match((await cluster.whyRefused("job/1", "Fixed", { by: "more" })) ?? "", /already keeps 1000/);
        await cluster.submit("job/1", "Watch", { pauseMs: 0 });
        assert.deepEqual(await notes(), ["0"]);
    });

    test("takes its turn among the handlers, even if all messages have one time", async () => {
        const cluster = await startPoll(`const by = String(ctx.now());
            for (let n = 0; n < 4; n++) note({ by: (await ctx.receive<Yes>(Infinity)).by + by });`);
        for (let n = 0; n < 2; n++) {
            await cluster.submit("poll/1", "Open");
            await cluster.runFor(1000);
        }
        await Promise.all(Array.from({ length: 12 }, () => cluster.submit("poll/1", "Yes", { by: "" })));
        const takers = await closePoll(cluster);
        const round = [...new Set(takers)].sort();
        assert.deepEqual(takers, [...round, ...round, ...round, ...round]);
    });

    test("keeps its turn, though it is its handler's second of that type", async () => {
        const cluster = await startPoll(`const by = String(ctx.now());
            await Promise.all([0, 100].map(async (ms) => { await ctx.sleep(ms); await ctx.receive<Yes>(Infinity); note({ by }); }));`);
        await cluster.submit("poll/1", "Open");
        await cluster.runFor(1000);
        for (let n = 0; n < 4; n++) await cluster.submit("poll/1", "Yes", { by: "" });
        const takers = await closePoll(cluster);
        assert.deepEqual(takers, [takers[0], takers[0], takers[3], takers[3]]);
        assert.ok(Number(takers[0]) < Number(takers[3]));
    });

    story("holds up no deploy with a message that was left over", async (cluster, notes) => {
        await cluster.submit("job/1", "Watch", { pauseMs: 30_000 });
        await cluster.submit("job/1", "Fixed", { by: "early" });
        await notes();
        await cluster.cancel("job/1");
        await cluster.deploy(
            await buildEdited("jobs.ts", ["by: string;", 'by: "me";'], ["by: ctx.self()", 'by: "me"']),
            ["Fixed"],
        );
        assert.match(JSON.stringify(await cluster.state("job/1")), /isLeftOver.*early/);
    });

    story("lets no deploy strand a message that came early", async (cluster, notes) => {
        await cluster.submit("job/1", "Watch", { pauseMs: 30_000 });
        await cluster.submit("job/1", "Fixed", { by: "early" });
        const narrower = await buildEdited("jobs.ts", ["by: string;", 'by: "me";'], ["by: ctx.self()", 'by: "me"']);
        await assert.rejects(cluster.deploy(narrower, ["Fixed"]), /a Fixed that no handler has received yet/);
        await cluster.deploy(await buildEdited("jobs.ts", ["by: string;", "by: string; note?: string;"]));
        assert.deepEqual(await notes(31_000), ["early"]);
    });
});

await describe("a race", { concurrency: 3 }, () => {
    test("of two receives gets every message that came early, in their order", async () => {
        const votes = Array.from({ length: 200 }, (_, place) => String(place));
        const cluster = await startPoll(`await ctx.sleep(10_000);
            for (let left = ${votes.length}; left > 0; left--)
                note(await Promise.race([ctx.receive<Yes>(Infinity), ctx.receive<No>(Infinity)]));
            note(await ctx.sleep(1));`);
        for (const by of votes) await cluster.submit("poll/1", Number(by) % 3 === 0 ? "No" : "Yes", { by });
        assert.deepEqual(await closePoll(cluster), [...votes, "none"]);
    });

    const losers = {
        "that comes too late for it": "Promise.race([past, ctx.receive<Yes>(Infinity)])",
        "that begins while it runs": "Promise.race([past.then(() => ctx.receive<Yes>(Infinity)), ctx.sleep(0)])",
        "that begins after it": "Promise.race([ctx.sleep(9).then(() => ctx.receive<Yes>(Infinity)), past])",
        "in a block": "Promise.race([(async () => { return await ctx.receive<Yes>(Infinity); })(), ctx.sleep(0)])",
        "in an inner race": "Promise.race([Promise.any([ctx.receive<Yes>(Infinity)]), ctx.sleep(0)])",
    };
    for (const [which, race] of Object.entries(losers)) {
        test(`loses no message to a receive ${which}`, async () => {
            const cluster = await startPoll(`const past = ctx.sleep(0);
                await ctx.sleep(${race.includes("[past,") ? 5000 : 1});
                note(await ${race});
                await ctx.sleep(100);
                note(await ctx.receive<Yes>(5000));`);
            await cluster.submit("poll/1", "Yes", { by: "a" });
            assert.deepEqual(await closePoll(cluster), ["none", "a"]);
        });
    }

    test("ends no receive of another run of its code", async () => {
        const cluster = await startPoll(`const vote = (ms: number) =>
                Promise.race([ctx.sleep(1).then(() => ctx.receive<Yes>(Infinity)), ctx.sleep(ms)]).then(note);
            await Promise.all([vote(5000), ctx.sleep(100).then(() => vote(100))]);`);
        await cluster.submit("poll/1", "Yes", { by: "a" });
        assert.deepEqual(await closePoll(cluster), ["none", "a"]);
    });

    test("that has a receive cannot await", async () => {
        const poll = startPoll("await Promise.race([ctx.receive<Yes>(1), await ctx.sleep(1)]);");
        await assert.rejects(poll, /Await this before the race/);
    });

    test("by Promise.any ends quietly when it is cancelled", async () => {
        const cluster = await startPoll("note(await Promise.any([ctx.receive<Yes>(1e9), ctx.receive<No>(1e9)]));");
        assert.equal(await cluster.cancel("poll/1"), true);
        assert.deepEqual(await closePoll(cluster), []);
    });
});

test("hundreds of receives get kept messages in one event, though many of another type came first", async () => {
    const cluster = await startPoll(`await ctx.sleep(10_000);
        const all = await Promise.all(Array.from({ length: 300 }, () => ctx.receive<Yes>(1000)));
        while (all.length < 500) all.push(await ctx.receive<Yes>(1000));
        note({ by: String(all.every(({ by }, place) => by === String(place))) });
        note(await ctx.receive<No>(1000));`);
    for (const type of ["No", "Yes"])
        for (let count = 0; count < 500; count++) await cluster.submit("poll/1", type, { by: String(count) });
    assert.deepEqual(await closePoll(cluster), ["true", "0"]);
});

test("large messages are refused before a receive could no longer read all that are kept", async () => {
    const cluster = await startPoll(`await ctx.receive<No>(Infinity);
        note({ by: String((await ctx.receive<Yes>(1000)).by.length) });`);
    const large = { by: "x".repeat(1_000_000) };
    for (let count = 0; count < 8; count++) assert.equal(await cluster.whyRefused("poll/1", "Yes", large), null);
    assert.match((await cluster.whyRefused("poll/1", "Yes", large)) ?? "", /can keep only 8 MiB/);
    await cluster.submit("poll/1", "No", { by: "a" });
    assert.deepEqual(await closePoll(cluster), ["1000000"]);
});

test("a signal's listeners run before those of one that AbortSignal.any has made of it, as in Node", async () => {
    const cluster = await startPoll(`const stop = new AbortController();
        AbortSignal.any([stop.signal]).addEventListener("abort", () => note({ by: "joint" }));
        stop.signal.addEventListener("abort", () => note({ by: "own" }));
        stop.abort();`);
    assert.deepEqual(await closePoll(cluster), ["own", "joint"]);
});

test("no receive begins once its handler has returned", async () => {
    assert.deepEqual(await closePoll(await startPoll("void ctx.sleep(1).then(() => ctx.receive<Yes>(Infinity));")), []);
});

test("a handler that an operator has skipped waits for nothing", async () => {
    const cluster = await startPoll(`const fail = () => { throw new Error("a bug"); };
        await Promise.all([ctx.receive<Yes>(Infinity), ctx.sleep(1e9), ctx.sleep(1).then(fail)]);`);
    await cluster.resume("poll/1", { skip: true });
    assert.deepEqual(await closePoll(cluster), []);
});

story("a cancellation reaches each of many handlers once", async (cluster, notes) => {
    for (let count = 0; count < 40; count++) await cluster.submit("job/1", "Watch", { pauseMs: 0 });
    await notes();
    assert.equal(await cluster.cancel("job/1"), true);
    assert.deepEqual(await notes(6000), Array<string>(40).fill("cancelled false"));
});
