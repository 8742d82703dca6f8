import assert from "node:assert/strict";
import { test } from "node:test";
import type { Milestone, Status } from "tandem-client";
import { History } from "../../src/gateway/dashboard/history.js";
import { verdictOf } from "../../src/gateway/dashboard/verdict.js";
import { box, figures, status } from "./statuses.js";

test("a box that dies and restarts makes no spike in throughput", () => {
    const history = new History();
    const mortal = [figures(50_000, 9000), figures(51_000, 9030), undefined, figures(500, 10), figures(1500, 30)];
    mortal.forEach((second, step) => {
        const boxes = [box(0, { figures: figures(1000 * step, 100 * step) }), box(1, { figures: second })];
        history.add(status({ now_ms: 1000 * step, boxes }));
    });
    assert.deepEqual(
        history.samples.map((sample) => sample.eventsPerSecond),
        [130, 100, 100, 120],
    );
});

test("the timeline outlives the box that told it, and has each event once", () => {
    const history = new History();
    const failover = (name: string, at_ms: number): Milestone => ({ kind: "failover", box: name, at_ms, text: "" });
    history.add(status({ timeline: [failover("b1", 1000), failover("b2", 9000)] }));
    history.add(status({ timeline: [failover("b2", 9004), failover("b0", 9100), failover("b2", 20_000)] }));
    assert.deepEqual(
        history.milestones.map((milestone) => milestone.box),
        ["b1", "b2", "b0", "b2"],
    );
});

test("only a healthy cluster is called safe", () => {
    const { shards } = status({});
    const titleOf = (changes: Partial<Status>): string => verdictOf(status({ healthy: false, ...changes })).title;
    assert.equal(titleOf({ healthy: true }), "Safe");
    assert.equal(titleOf({}), "At risk");
    assert.equal(titleOf({ shards: { ...shards, lost: 1 } }), "Partly stopped");
    assert.equal(titleOf({ shards: { ...shards, stopped: shards.total } }), "Stopped");
    assert.equal(titleOf({ in_touch: false }), "Stopped, or cut off");
    assert.equal(verdictOf(status({ parked: 33 })).tone, "warn");
});
