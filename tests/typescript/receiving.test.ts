// Each message that a process accepts is received, or kept, or refused where someone sees it.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { buildPoll, closePoll, openPoll, startPoll } from "./polls.js";
import { buildText, killPrimaryOf, patchModule, TestCluster, type Cluster } from "./support.js";

await describe("a kept message", { concurrency: 3 }, () => {
    const linesOf = async (cluster: Cluster): Promise<string> => (await cluster.logs("poll/1")).join("\n");

    const endings = { "have ended": "", "has exited": "ctx.exit();" };
    for (const [how, last] of Object.entries(endings)) {
        test(`goes to no later job, and the log says so, once the handlers ${how}`, async () => {
            const cluster = await startPoll(`note(await ctx.receive<Yes>(2000).catch(() => undefined));
                await ctx.receive<No>(Infinity); ${last}`);
            for (const by of ["in time", "twice", "thrice"]) await cluster.submit("poll/1", "Yes", { by });
            await cluster.submit("poll/1", "No", { by: "" });
            await cluster.submit("poll/1", "Open");
            await cluster.runFor(3000);
            await cluster.submit("poll/1", "No", { by: "" });
            await cluster.runUntilSaved();
            assert.match(await linesOf(cluster), new RegExp(`Yes .2 of them. was refused after all: .* ${how}`));
            const notes = await cluster.output<{ text: string }>("poll/1", "Note");
            assert.deepEqual(notes, [{ text: "in time" }, { text: "none" }]);
            await cluster.close();
        });
    }

    test("stays for the round that a later timer begins", async () => {
        const cluster = await startPoll(`const vote = await ctx.receive<Yes>(3000).catch(() => undefined);
            note(vote);
            await ctx.sleep(1000);
            if (vote) ctx.state((_, plain) => { plain.after<Open>(1000, {}); });`);
        for (const by of ["a", "b"]) await cluster.submit("poll/1", "Yes", { by });
        assert.deepEqual(await closePoll(cluster), ["a", "b", "none"]);
    });

    test("that has outlasted its handlers goes to no job that another sender begins", async () => {
        const cluster = await startPoll(`const vote = await ctx.receive<Yes>(3000).catch(() => undefined);
            note(vote);
            await ctx.sleep(1000);
            if (vote) ctx.state((_, plain) => { plain.after<Open>(1e9, {}); });`);
        for (const by of ["a", "b"]) await cluster.submit("poll/1", "Yes", { by });
        await cluster.runFor(3000);
        await cluster.submit("poll/1", "Open");
        await cluster.runUntilSaved();
        assert.match(await linesOf(cluster), /Yes was refused after all/);
        assert.deepEqual(await closePoll(cluster), ["a", "none"]);
    });

    test("is not kept for a handler that has returned, and only outlasts a sleep", async () => {
        const cluster = await startPoll("note(await Promise.race([ctx.receive<Yes>(Infinity), ctx.sleep(9000)]));");
        await cluster.submit("poll/1", "Yes", { by: "a" });
        assert.equal(await cluster.whyRefused("poll/1", "Yes", { by: "b" }), "no handler is waiting for Yes");
        assert.deepEqual(await closePoll(cluster), ["a"]);
    });
});

const collector = (next: string): string => `import type { Context, Flow, Int } from "tandem";
    interface Collect {} interface Next {} interface Reading { number: Int } interface Stop {} interface Fail {} interface Flood { count: Int }
    export class Meter {
        onFlood(ctx: Context, { count }: Flood) {
            for (let number = 0; number < count; number++) ctx.send<Reading>("collector/1", { number });
        }
    }
    export class Collector {
        inOrder: Int = 0;
        onFail(ctx: Context, _: Fail) { throw new Error("a bug"); }
        onNext(ctx: Context, _: Next) { ctx.send<Collect>(ctx.self(), {}); }
        static async onCollect(ctx: Flow<Collector>, _: Collect): Promise<void> {
            for (let left = 50; left > 0; left--) {
                const got = await Promise.race([ctx.receive<Reading>(Infinity), ctx.receive<Stop>(Infinity).then(() => null)]);
                if (!got) return;
                ctx.state((collector) => { if (got.number === collector.inOrder) collector.inOrder++; });
            }
            ${next};
        }
    }`;

await describe("a loop that hands over to itself", { concurrency: 3 }, () => {
    const ways = {
        directly: "ctx.send<Collect>(ctx.self(), {})",
        "from ctx.state": "ctx.state((_, plain) => { plain.send<Collect>(plain.self(), {}); })",
        "by a timer of no delay": "ctx.state((_, plain) => { plain.after<Collect>(0, {}); })",
        "by way of a plain handler": "ctx.send<Next>(ctx.self(), {})",
    };
    for (const [way, next] of Object.entries(ways)) {
        test(`${way} gets all of a long backlog in order, through a death`, async () => {
            const cluster = await TestCluster.start(await buildText(collector(next)));
            await cluster.submit("collector/1", "Collect");
            await cluster.submit("collector/1", "Fail");
            await cluster.runUntilSaved();
            await cluster.submit("meter/1", "Flood", { count: 3000 });
            await cluster.runUntilSaved();
            await cluster.runFor(1000);
            await cluster.resume("collector/1", { skip: true });
            await killPrimaryOf(cluster, "collector/1");
            await cluster.runFor(20_000);
            assert.equal((await cluster.state<{ inOrder: number }>("collector/1")).inOrder, 3000);
            await cluster.submit("collector/1", "Stop");
            assert.match((await cluster.whyRefused("collector/1", "Stop")) ?? "", /no handler is waiting/);
            await cluster.close();
        });
    }
});

test("a deploy may replace a handler by a receive only with --drop, and the log then tells of each timer", async () => {
    const account = (handler: string): string => `import type { Context, Flow } from "tandem";
        interface Warn {} interface Watch {} interface Due {}
        export class Account {
            static options = { startsOn: ["Warn"] };
            onWarn(ctx: Context, _: Warn) { ctx.after<Due>(60_000, {}); }
            static async onWatch(ctx: Flow<Account>, _: Watch): Promise<void> { await ctx.receive<Due>(Infinity); }
            ${handler}
        }`;
    const cluster = await TestCluster.start(await buildText(account("onDue(ctx: Context, _: Due) {}")));
    await cluster.submit("account/1", "Warn");
    const later = await buildText(account(""));
    await assert.rejects(cluster.deploy(later), /takes Due only by ctx.receive/);
    await cluster.deploy(later, ["Due"]);
    await cluster.deploy(await buildText(account("added = 0;")));
    await cluster.runFor(61_000);
    assert.match((await cluster.logs("account/1")).join(), /Due was refused: no handler is waiting/);
    await cluster.close();
});

test("a class accepts what a function receives for any class whose fields it has, and nothing more", async () => {
    const module = await buildText(`import type { Flow } from "tandem";
        interface Open {} interface Approve {} interface Close {}
        const approval = (ctx: Flow<Job>) => ctx.receive<Approve>(Infinity);
        export class Job {
            by = "";
            static async onOpen(ctx: Flow<Job>, _: Open): Promise<void> { await ctx.receive<Close>(Infinity); }
        }
        export class Repair {
            by = ""; parts = 0;
            static async onOpen(ctx: Flow<Repair>, _: Open): Promise<void> { await approval(ctx); }
        }`);
    const cluster = await TestCluster.start(module);
    await cluster.submit("repair/1", "Open");
    await assert.rejects(async () => assert.ifError(await cluster.whyRefused("repair/1", "Close")), /accept/);
    assert.equal(await cluster.whyRefused("repair/1", "Approve"), null);
    assert.equal(await cluster.cancel("repair/1"), false);
    await cluster.close();
});

await describe("a function that a race has called", { concurrency: 3 }, () => {
    test("begins no receive once the race has ended", async () => {
        const cluster =
            await startPoll(`const late = async (own: Flow<Poll>) => { await own.sleep(10); return own.receive<Yes>(Infinity); };
            note(await Promise.race([late(ctx), ctx.sleep(1)]));
            await ctx.sleep(5000);
            note(await ctx.receive<Yes>(1000));`);
        await cluster.submit("poll/1", "Yes", { by: "a" });
        assert.deepEqual(await closePoll(cluster), ["none", "a"]);
    });

    test("leaves its context and its receives alive if it wins", async () => {
        const cluster = await startPoll(`const connect = async (own: Flow<Poll>) => {
                const first = own.receive<No>(Infinity);
                await own.sleep(1);
                return { first, read: () => own.receive<Yes>(5000) };
            };
            const session = await Promise.race([connect(ctx), ctx.sleep(500)]);
            note(await session?.read());
            note(await session?.first);`);
        for (const type of ["No", "Yes"]) await cluster.submit("poll/1", type, { by: type });
        assert.deepEqual(await closePoll(cluster), ["Yes", "No"]);
    });

    const calls = {
        "through a type parameter": "(<C extends Flow<Poll>>(own: C) => Promise.race([late(own), own.sleep(1)]))(ctx)",
        "for each of a list": "Promise.race([...[1, 2].map(() => late(ctx)), ctx.sleep(1)])",
        "in an inner race": "Promise.race([Promise.any([late(ctx)]).then((vote) => vote), ctx.sleep(1)])",
    };
    for (const [how, race] of Object.entries(calls)) {
        test(`${how} takes no message once it has lost`, async () => {
            const cluster =
                await startPoll(`const late = async (own: Flow<Poll>) => { await own.sleep(10); return own.receive<Yes>(Infinity); };
                note(await ${race});
                await ctx.sleep(5000);
                note(await ctx.receive<Yes>(1000));`);
            await cluster.submit("poll/1", "Yes", { by: "a" });
            assert.deepEqual(await closePoll(cluster), ["none", "a"]);
        });
    }

    test("may stand beside an await only if it receives nothing", async () => {
        const body = (
            call: string,
        ): string => `const inner = () => ctx.${call}, outer = async (_: unknown) => { await inner(); };
            await Promise.race([outer(await ctx.sleep(1)), ctx.sleep(1)]);
            await ctx.receive<No>(1);`;
        await buildPoll(body("sleep(1)"));
        await assert.rejects(buildPoll(body("receive<Yes>(1)")), /Await this before the race/);
    });

    for (const wait of ["receive<No>(Infinity, stop)", "sleep(1e9, stop)"]) {
        test(`can receive while it cleans up after the abort of its ${wait}`, async () => {
            const cluster = await startPoll(`const stop = new AbortController();
                let cleaned = () => {};
                const work = async (own: Flow<Poll>) => {
                    await own.sleep(1);
                    try { await own.${wait}; } finally { note(await own.receive<Yes>(5000)); cleaned(); }
                };
                await Promise.race([work(ctx), ctx.sleep(100)]);
                stop.abort();
                await new Promise<void>((resolve) => (cleaned = resolve));`);
            await cluster.submit("poll/1", "Yes", { by: "a" });
            assert.deepEqual(await closePoll(cluster), ["a"]);
        });
    }

    test("hears of its signal's abort after the race", async () => {
        const cluster = await startPoll(`const stop = new AbortController();
            const vote = (own: Flow<Poll>) => own.receive<Yes>(Infinity, stop).catch(() => note({ by: "aborted" }));
            await Promise.race([vote(ctx), ctx.sleep(1)]);
            stop.abort();
            await ctx.sleep(1);`);
        assert.deepEqual(await closePoll(cluster), ["aborted"]);
    });
});

await describe("a function that has lost a race", { concurrency: 3 }, () => {
    const losers = {
        "gave a list": "Promise.race([...both(ctx), ctx.sleep(1)])",
        "gave an object": "Promise.race([begin(ctx).done, ctx.sleep(1)])",
        "was mapped over a list": "Promise.race([...[ctx].map(vote), ctx.sleep(1)])",
        "gave a list with the winner": "Promise.race<Yes | void>(options(ctx))",
        "had aborted a wait of its own": "Promise.race([tidy(ctx), ctx.sleep(100)])",
        "awaits its receive only later": "Promise.race([early(ctx), ctx.sleep(1)])",
    };
    for (const [how, race] of Object.entries(losers)) {
        test(`takes no message though it ${how}`, async () => {
            const cluster = await startPoll(`const vote = (own: Flow<Poll>) => own.receive<Yes>(Infinity);
                const both = (own: Flow<Poll>) => [vote(own), own.receive<No>(Infinity)];
                const begin = (own: Flow<Poll>) => ({ done: vote(own) });
                const options = (own: Flow<Poll>) => [vote(own), own.sleep(1)];
                const early = async (own: Flow<Poll>) => { const answer = vote(own); await own.sleep(100); return await answer; };
                const tidy = async (own: Flow<Poll>) => {
                    const stop = new AbortController();
                    await Promise.race([own.sleep(1), own.sleep(1e9, stop)]);
                    stop.abort();
                    return vote(own);
                };
                note(await ${race});
                await ctx.sleep(5000);
                note(await ctx.receive<Yes>(1000));`);
            await cluster.submit("poll/1", "Yes", { by: "a" });
            assert.deepEqual(await closePoll(cluster), ["none", "a"]);
        });
    }

    const reader = (next: string): string => `let pending: Promise<Yes> | undefined;
        const forget = () => { pending = undefined; };
        const late = async (own: Flow<Poll>) => { await own.sleep(400); return own.receive<Yes>(Infinity); };
        const next = ${next};`;
    const heartbeat = `let got: Yes | void = undefined;
        for (let beat = 0; beat < 30 && !got; beat++) got = await Promise.race([next(ctx), ctx.sleep(300)]);
        note(got);`;
    const keeper = "(own: Flow<Poll>) => (pending ??= own.receive<Yes>(Infinity).finally(forget))";
    const readers = {
        "a promise of its receive": keeper,
        "the promise of a later receive": "(own: Flow<Poll>) => (pending ??= late(own))",
        "a receive that it awaits": "async (own: Flow<Poll>) => await (pending ??= own.receive<Yes>(Infinity))",
    };
    for (const [what, next] of Object.entries(readers)) {
        test(`gets its message when it is raced again, if it has kept ${what}`, async () => {
            const body = reader(next) + heartbeat.replace("got = await", "ctx.state(() => !pending), got = await");
            const cluster = await startPoll(body);
            await cluster.deploy(await buildPoll(`${body} note();`));
            await cluster.submit("poll/1", "Yes", { by: "a" });
            assert.deepEqual(await closePoll(cluster), ["a", "none"]);
        });
    }

    test("takes nothing between its races, and gets a kept message when it is awaited", async () => {
        const cluster = await startPoll(`${reader(keeper)}
            for (let beat = 0; beat < 2; beat++) await Promise.race([next(ctx), ctx.sleep(1)]);
            await ctx.sleep(5000);
            note(await ctx.receive<Yes>(1000));
            note(await next(ctx));`);
        for (const by of ["a", "b"]) await cluster.submit("poll/1", "Yes", { by });
        assert.deepEqual(await closePoll(cluster), ["a", "b"]);
    });

    test("keeps its deadline", async () => {
        const cluster = await startPoll(`${reader(keeper.replace("Infinity", "2000"))}
            try { ${heartbeat} } catch { note({ by: "timeout" }); }`);
        assert.deepEqual(await closePoll(cluster), ["timeout"]);
    });
});

test("a cancelled handler leaves no receive open that only a race had waited for", async () => {
    const cluster = await startPoll(`try { await ctx.sleep(1e9); } finally {
        const last = ctx.receive<Yes>(Infinity);
        note(await Promise.race([last, ctx.sleep(1)]));
    }`);
    assert.equal(await cluster.cancel("poll/1"), true);
    assert.deepEqual(await closePoll(cluster), ["none"]);
});

test("a deploy passes though ctx.state has looked at a signal whose wait failed later", async () => {
    const body = `const stop = new AbortController();
        const answer = ctx.receive<Yes>(100, stop).catch(() => undefined);
        note({ by: ctx.state(() => String(stop.signal.aborted)) });
        note(await answer);
        note(await ctx.receive<No>(Infinity));`;
    const cluster = await startPoll(body);
    await cluster.deploy(await buildPoll(`${body} note();`));
    await cluster.submit("poll/1", "No", { by: "a" });
    assert.deepEqual(await closePoll(cluster), ["false", "none", "a", "none"]);
});

await describe("a handler that a module of 0.7.0 began", { concurrency: 3 }, () => {
    test("keeps its turn", async () => {
        const body = `const by = String(ctx.now()); await ctx.receive<Yes>(Infinity); note({ by });`;
        const cluster = await openPoll(patchModule(await buildPoll(body), ["} timer`]", "} other`]"]));
        await cluster.deploy(await buildPoll(body));
        await cluster.submit("poll/1", "Open");
        await cluster.runFor(1000);
        for (let n = 0; n < 2; n++) await cluster.submit("poll/1", "Yes", { by: "" });
        const [first, second] = await closePoll(cluster);
        assert.ok(Number(first) < Number(second));
    });

    test("keeps the receive that outlived its race there", async () => {
        const body = `const vote = async () => note(await ctx.receive<Yes>(Infinity));
            await Promise.race([vote(), ctx.sleep(1)]);
            note(await ctx.receive<No>(Infinity));`;
        const cluster = await openPoll(patchModule(await buildPoll(body), ["??= !isLive &&", "??= !0 ||     "]));
        await cluster.deploy(await buildPoll(body));
        for (const type of ["Yes", "No"]) await cluster.submit("poll/1", type, { by: type });
        assert.deepEqual(await closePoll(cluster), ["Yes", "No"]);
    });
});
