// Receiving, aborting and cancelling, in the cases that workflows.test.ts does not reach: services, time and limits.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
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

    story("lets no deploy strand a message that came early", async (cluster, notes) => {
        await cluster.submit("job/1", "Watch", { pauseMs: 30_000 });
        await cluster.submit("job/1", "Fixed", { by: "early" });
        const narrower = await buildEdited("jobs.ts", ["by: string;", 'by: "me";'], ["by: ctx.self()", 'by: "me"']);
        await assert.rejects(cluster.deploy(narrower, ["Fixed"]), /a Fixed that no handler has received yet/);
        await cluster.deploy(await buildEdited("jobs.ts", ["by: string;", "by: string; note?: string;"]));
        assert.deepEqual(await notes(31_000), ["early"]);
    });
});

story("a cancellation reaches each of many handlers once", async (cluster, notes) => {
    for (let count = 0; count < 40; count++) await cluster.submit("job/1", "Watch", { pauseMs: 0 });
    await notes();
    assert.equal(await cluster.cancel("job/1"), true);
    assert.deepEqual(await notes(6000), Array<string>(40).fill("cancelled false"));
});
