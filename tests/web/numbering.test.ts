// Numbering against a model of one process, behind a network that loses, delays and reorders.
import assert from "node:assert/strict";
import { test } from "node:test";
import { TandemError } from "tandem-client";
import { type Answer, Numbering } from "../../clients/typescript/src/numbering.js";
import { Producer } from "../../clients/typescript/src/producer.js";
import { seeded } from "./seeded.js";

class World {
    readonly first = new Producer();
    readonly numbering = new Numbering("tally/a", this.first);
    readonly expired = new Set<string>();
    readonly latest = new Map<string, number>();
    readonly taken = new Set<string>();
    /** These are refused the first time that they are next, and then valid, as if a deploy had come between. */
    readonly fickle = new Set<number>();
    readonly applied: number[] = [];
    readonly outcomes = new Map<number, string>();

    /** A negative value is invalid. */
    add(value: number, wantsReply = false): void {
        this.numbering.add({
            json: `"body":${value}`,
            wantsReply,
            resolve: () => this.outcomes.set(value, "saved"),
            reject: (error) => this.outcomes.set(value, error.kind),
        });
    }

    readonly arrive = (line: string): Answer => {
        const { producer, seq, body = 0 } = JSON.parse(line) as { producer: string; seq: number; body?: number };
        const expected = (this.latest.get(producer) ?? 0) + 1;
        if (body < 0) return { status: "refused", detail: "invalid" };
        if (seq >= expected && this.expired.has(producer)) return { status: "expired", now: 0, forgotten: false };
        if (seq > expected) return { status: "gap", expected };
        if (seq < expected && this.taken.has(line)) return { status: "duplicate" };
        if (seq < expected) return { status: "refused", reused: true, detail: "reused" };
        if (this.fickle.delete(body)) return { status: "refused", detail: "not yet" };
        this.latest.set(producer, seq);
        this.taken.add(line);
        if (body > 0) this.applied.push(body);
        return { status: "saved" };
    };

    take(): string[] {
        return this.numbering.take(100, Infinity).lines;
    }

    drain(): void {
        while (this.numbering.size > 0) this.numbering.settle(this.take().map(this.arrive));
    }
}

test("each valid input is applied once and in order, though old copies turn up at any time", () => {
    for (let seed = 0; seed < 4000; ++seed) {
        const below = seeded(seed);
        const world = new World();
        const values = Array.from({ length: 30 }, (_, place) => (below(6) === 0 ? -1 : 1) * (place + 1));
        const unsent = [...values];
        const late: string[] = [];
        while (unsent.length + world.numbering.size > 0) {
            for (const value of unsent.splice(0, 1 + below(5))) world.add(value);
            if (seed >= 3000 && below(8) === 0) for (const name of world.latest.keys()) world.expired.add(name);
            const { lines } = world.numbering.take(1 + below(8), Infinity);
            const order = [...lines.entries()];
            if (below(5) === 0) order.reverse();
            const answers: Answer[] = [];
            for (const [place, line] of order) {
                if (below(2) === 0) late.splice(below(late.length + 1), 1).forEach(world.arrive);
                const lost = below(6) === 0;
                if (lost || below(10) === 0) late.push(line, line); // A browser also repeats requests unasked.
                answers[place] = lost ? { status: "unknown" } : world.arrive(line);
            }
            world.numbering.settle(answers);
        }
        late.forEach(world.arrive);
        assert.deepEqual(
            world.applied,
            values.filter((value) => value > 0),
            `seed ${seed}`,
        );
        for (const value of values)
            assert.equal(world.outcomes.get(value), value > 0 ? "saved" : "refused", `seed ${seed}`);
    }
});

test("refusals alone need no second producer", () => {
    const world = new World();
    for (const value of [1, -2, 3, -4, 5]) world.add(value);
    world.drain();
    assert.deepEqual([...world.latest], [[world.first.name, 5]]);
});

test("a refused input is applied by a stray copy only if it is then reported as saved", () => {
    for (const isBeforeBlank of [true, false]) {
        const world = new World();
        world.fickle.add(1);
        for (const value of [1, 2, 3]) world.add(value);
        const stray = world.take();
        world.numbering.settle([]);
        world.numbering.settle(world.take().map(world.arrive));
        if (isBeforeBlank) stray.forEach(world.arrive);
        world.drain();
        stray.forEach(world.arrive);
        assert.deepEqual(world.applied, isBeforeBlank ? [1, 2, 3] : [2, 3]);
        assert.deepEqual(
            [1, 2, 3].map((value) => world.outcomes.get(value)),
            [isBeforeBlank ? "saved" : "refused", "saved", "saved"],
        );
    }
});

test("nothing is sent past an input whose reply is wanted", () => {
    const world = new World();
    for (const value of [1, 2, 3]) world.add(value, value === 2);
    assert.equal(world.take().length, 2);
});

test("when the cluster forgets the producer, only an unanswered input is in doubt", () => {
    const world = new World();
    world.add(1);
    world.drain();
    world.add(2);
    world.take().forEach(world.arrive);
    world.numbering.settle([]);
    world.latest.clear();
    world.add(3);
    world.drain();
    assert.deepEqual(world.applied, [1, 2, 3]);
    assert.deepEqual([...world.outcomes.values()], ["saved", "unknown", "saved"]);
});

test("an input that was given up on is not taken for a later one", () => {
    const world = new World();
    world.add(1);
    const late = world.take();
    world.numbering.settle([]);
    world.add(2);
    world.numbering.giveUp(new TandemError("unavailable", "no box answers"));
    late.forEach(world.arrive);
    world.add(3);
    world.drain();
    assert.deepEqual(world.applied, [1, 3]);
    assert.deepEqual([...world.outcomes.values()], ["unknown", "unavailable", "saved"]);
});

test("an input that was given up on is not applied after a later one", () => {
    const world = new World();
    world.add(1);
    const late = world.take();
    world.numbering.settle([]);
    world.numbering.giveUp(new TandemError("unavailable", "no box answers"));
    world.add(2);
    world.drain();
    late.forEach(world.arrive);
    assert.deepEqual(world.applied, [2]);
});

test("a handler's refusal uses up its number, and an ask of a parked process is not taken for answered", () => {
    const world = new World();
    world.add(1);
    world.take();
    world.numbering.settle([{ status: "refused", by_handler: true, detail: "no" }]);
    world.numbering.giveUp(new TandemError("unavailable", "closed"));
    world.add(2, true);
    assert.match(world.take().join(), new RegExp(`"producer":"${world.first.name}","seq":2`));
    world.numbering.settle([{ status: "saved", parked: "it threw" }]);
    assert.deepEqual([...world.outcomes.values()], ["refused", "unknown"]);
});

test("what the cluster has forgotten is neither saved nor refused", () => {
    const world = new World();
    const uncompared = (next: number): Answer => ({ status: "duplicate", compared: false, next });
    const stories: Answer[][] = [
        [{ status: "duplicate", forgotten: true, perhaps_refused: true }],
        [{ status: "refused", detail: "not yet" }, uncompared(3)],
        [{ status: "unknown" }, uncompared(4)],
        [uncompared(9)],
    ];
    for (const [value, answers] of stories.entries()) {
        world.add(value);
        for (const answer of answers) world.numbering.settle(world.take().map(() => answer));
    }
    assert.deepEqual([...world.outcomes.values()], ["unknown", "unknown", "saved", "unknown"]);
});

test("once an expired producer's numbers are gone, only an input that left long ago is in doubt", () => {
    const world = new World();
    const now = Date.now;
    Date.now = () => now() - 24 * 3600 * 1000;
    world.add(1);
    world.take();
    Date.now = now;
    world.numbering.settle([]);
    world.add(2);
    world.numbering.settle(world.take().map(() => ({ status: "expired", now: 0, forgotten: true })));
    world.drain();
    assert.deepEqual([...world.outcomes.values()], ["unknown", "saved"]);
    assert.deepEqual(world.applied, [2]);
});
