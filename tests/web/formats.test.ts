import assert from "node:assert/strict";
import { test } from "node:test";
import { parseJson, stringifyJson } from "tandem-client";
import { EventParser } from "../../clients/typescript/src/events.js";
import { stringifyInput } from "../../clients/typescript/src/json.js";
import { seeded } from "./seeded.js";

const leaves = [
    0,
    -1.5,
    1e-7,
    1e300,
    0.12345678901234566,
    2 ** 53 - 1,
    2n ** 53n,
    -(2n ** 63n),
    2n ** 64n - 1n,
    null,
    true,
    "",
    "18446744073709551615",
    '\\"9007199254740993',
    "\\",
    "é😀\n",
];

function randomValue(below: (bound: number) => number, depth: number): unknown {
    if (depth === 0 || below(3) === 0) return leaves[below(leaves.length)];
    const items = Array.from({ length: below(5) }, () => randomValue(below, depth - 1));
    return below(2) === 0 ? items : Object.fromEntries(items.map((item, key) => [`"12345678901234567${key}`, item]));
}

test("an integer is a number while that is exact, and a bigint beyond", () => {
    const text = "[9007199254740991,9007199254740993,-9223372036854775808]";
    const values = [9007199254740991, 9007199254740993n, -9223372036854775808n];
    assert.deepEqual(parseJson(text), values);
    assert.equal(stringifyJson(values), text);
    assert.equal(stringifyJson([2 ** 60, -(2 ** 63)]), "[1152921504606846976,-9223372036854775808]");
});

test("a floating-point field gets a number beyond 2^53 unchanged", () => {
    const values = [2 ** 53, -(2 ** 53), 2 ** 53 + 2, 1799395870123 * 1e6, 2 ** 64, 1e30];
    assert.deepEqual(JSON.parse(stringifyInput(values)), values);
});

test("any value comes back as it went", () => {
    for (let seed = 0; seed < 2000; ++seed) {
        const value = randomValue(seeded(seed), 4);
        assert.deepEqual(parseJson(stringifyJson(value)), value, `seed ${seed}`);
    }
});

test("what JSON would change without a word is refused by name", () => {
    const others = [
        undefined,
        Promise.resolve(1),
        () => 1,
        Symbol(),
        new Date(NaN),
        new Uint8Array(1),
        /1/,
        new Error(),
        Object.create({ phase: 1 }) as object,
        new (class {
            readonly #phase = 1;
            get phase(): number {
                return this.#phase;
            }
        })(),
    ];
    assert.throws(() => stringifyJson({ phases: [1, undefined] }), { kind: "refused" });
    for (const volts of [NaN, Infinity, new Map(), new Set(), ...others]) {
        assert.throws(() => stringifyJson({ volts }), { kind: "refused", message: /^volts: / });
    }
});

test("events are the same wherever the stream is cut, and half an event is none", () => {
    const stream = new TextEncoder().encode(
        'id: 4\n\nevent: alive\ndata: {}\n\nid: 5\ndata: "é😀\u2028id: 9"\n\nid: 6\ndata: 1',
    );
    for (let seed = 0; seed < 500; ++seed) {
        const below = seeded(seed);
        const parser = new EventParser();
        const events = [];
        for (let at = 0; at < stream.length;) events.push(...parser.take(stream.subarray(at, (at += 1 + below(9)))));
        assert.deepEqual(
            events,
            [{ id: "4" }, { event: "alive", data: "{}" }, { id: "5", data: '"é😀\u2028id: 9"' }],
            `seed ${seed}`,
        );
    }
});
