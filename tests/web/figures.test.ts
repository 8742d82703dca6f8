import assert from "node:assert/strict";
import { test } from "node:test";
import type { BoxStatus, Status } from "tandem-client";
import { abridge } from "../../src/gateway/dashboard/abridge.js";
import { downSince, roomInWords, switchingOff } from "../../src/gateway/dashboard/boxes.js";
import { withWaitOf } from "../../src/gateway/dashboard/charts.js";
import { Fallbacks } from "../../src/gateway/dashboard/fallbacks.js";
import { Rates } from "../../src/gateway/dashboard/rates.js";
import { verdictOf } from "../../src/gateway/dashboard/verdict.js";
import { box, figures, status } from "./statuses.js";

test("a box that dies and restarts makes no spike in throughput", () => {
    const rates = new Rates();
    const mortal = [figures(50_000, 9000), figures(51_000, 9030), undefined, figures(500, 10), figures(1500, 30)];
    const totals = mortal.map((second, step) => {
        const boxes = [box(0, { figures: figures(1000 * step, 100 * step) }), box(1, { figures: second })];
        rates.add(status({ now_ms: 1000 * step, boxes }));
        return rates.total;
    });
    assert.deepEqual(totals, [undefined, 130, 100, 100, 120]);
});

test("a huge field hides none of those after it", () => {
    const rows = Array.from({ length: 100_000 }, (_, id) => ({ id, tags: ["a", "b"] }));
    const text = abridge({ rows, samples: Array(1e6).fill(1), note: "x".repeat(6e6), last: 2n ** 62n + 1n });
    assert.match(text, /"rows": \[.*"samples": \[1, 1.* 999,950 more\].*"note".*"last": 4611686018427387905\n}$/s);
    assert.ok(text.length < 20_000);
});

test("a box may be switched off only once nothing needs it", () => {
    const may = (state: BoxStatus["state"], healthy: boolean): boolean =>
        switchingOff(box(0, { state }), status({ healthy })) === "May be switched off";
    assert.deepEqual([may("drained", true), may("down", true)], [true, true]);
    assert.deepEqual([may("up", true), may("draining", true), may("down", false)], [false, false, false]);
});

test("a short box says what it lacks and what it has handed over", () => {
    const calm = {
        cores: 8,
        idle_cores: 1,
        capacity_percent: 30,
        slowed: false,
        spare_percent: 6,
        core_wait_percent: 0,
    };
    const room = { ...calm, short_of: "cores", stolen_cores: 3.5, lane_delay_ms: 0, link_delay_ms: 120 } as const;
    const relieved_of = { cores: 5, links: 1, node: 0, balance: 0 };
    assert.equal(
        roomInWords(box(0, { work: { room, relieved_of } })),
        "short of cores · 3.5 cores stolen · 120 ms late · handed over 6 shards",
    );
    assert.equal(roomInWords(box(0, { work: { room: { ...room, short_of: null } } })), "");
    assert.equal(roomInWords(box(0, { work: { room: { ...room, short_of: null, slowed: true } } })), "slowed to 30%");
    assert.equal(roomInWords(box(0)), "");
});

test("a box that never started is down since no time", () => {
    assert.equal(downSince(box(0, { state: "down" })), "never started");
});

test("a wait that goes on climbs in the chart", () => {
    const samples = [0, 1000, 2000, 3000].map((at_ms) => ({ at_ms, events_per_second: 0, longest_wait_ms: 5 }));
    const history = { now_ms: 4000, step_ms: 1000, samples, incidents: [], actions: [], timeline: [] };
    const waits = withWaitOf(2500, history).samples.map((sample) => sample.longest_wait_ms);
    assert.deepEqual(waits, [5, 500, 1500, 2500]);
});

test("a box that cannot judge the cluster does not call it stopped", () => {
    const shards = { ...status({}).shards, safe: 0, unknown: 4000 };
    assert.equal(verdictOf(status({ healthy: false, shards })).title, "Unknown");
    const boxes = [box(0, { state: "removed" }), box(1)];
    assert.equal(verdictOf(status({ healthy: false, in_touch: false, shards, boxes })).title, "Removed");
});

test("only a healthy cluster is called safe", () => {
    const { shards } = status({});
    const titleOf = (changes: Partial<Status>): string => verdictOf(status({ healthy: false, ...changes })).title;
    assert.equal(titleOf({ healthy: true }), "Safe");
    assert.equal(titleOf({ healthy: true, restore: "held" }), "Restored, and held");
    assert.equal(titleOf({}), "At risk");
    assert.equal(titleOf({ shards: { ...shards, lost: 1 } }), "Partly stopped");
    assert.equal(titleOf({ shards: { ...shards, stopped: shards.total } }), "Stopped");
    assert.equal(titleOf({ healthy: true, shards: { ...shards, overloaded: 3 } }), "Overloaded");
    assert.equal(titleOf({ shards: { ...shards, overloaded: 3, stopped: 2, unanswered: 2 } }), "Overloaded");
    assert.equal(titleOf({ shards: { ...shards, overloaded: 3, stopped: 2 } }), "Partly stopped");
    assert.equal(titleOf({ in_touch: false }), "Stopped, or cut off");
    assert.equal(verdictOf(status({ parked: 33 })).tone, "warn");
});

test("boxes that die are not taken for boxes that this browser cannot reach", async (context) => {
    const origin = "http://own:7400";
    Object.assign(globalThis, { location: { origin, protocol: "http:" } });
    let areOthersDead = false;
    context.mock.method(performance, "now", () => (areOthersDead ? 60_000 : 0));
    Object.assign(globalThis, {
        fetch: (url: string) =>
            areOthersDead && !url.startsWith(origin) ? Promise.reject(new Error("silent")) : Promise.resolve({}),
    });
    const fallbacks = new Fallbacks();
    const healthy = status({ healthy: true, boxes: [0, 1, 2, 3].map((id) => box(id, {})) });
    await fallbacks.check(healthy);
    areOthersDead = true;
    await fallbacks.check(healthy);
    assert.equal(fallbacks.areMissing, false);
});
