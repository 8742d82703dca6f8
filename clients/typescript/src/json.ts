// JSON that keeps every digit: an integer beyond 2^53 - 1 is a bigint, in both directions.
// The engine's own JSON does the work, with such integers disguised as marked strings on the way through.
import { TandemError } from "./error.js";
import { randomName } from "./random.js";

// The mark is random and never leaves this module, so no payload can imitate it.
const mark = randomName();
const markedInteger = new RegExp(`"${mark}(-?\\d+)"`, "g");
const stringOrNumber = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

function markIfUnsafe(token: string): string {
    return /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token)) ? `"${mark}${token}"` : token;
}

export function parseJson(text: string): unknown {
    if (!/\d{16}/.test(text)) return JSON.parse(text);
    return JSON.parse(text.replace(stringOrNumber, markIfUnsafe), (_key, value: unknown) =>
        typeof value === "string" && value.startsWith(mark) ? BigInt(value.slice(mark.length)) : value,
    );
}

function disguise(key: string, value: unknown): unknown {
    // JSON.stringify would turn these into null or {} without a word.
    if ((typeof value === "number" && !Number.isFinite(value)) || value instanceof Map || value instanceof Set) {
        throw new TandemError("refused", `${key}: JSON cannot hold NaN, Infinity, a Map or a Set`);
    }
    return typeof value === "bigint" ? `${mark}${value}` : value;
}

export function stringifyJson(value: unknown, indent = 0): string {
    return JSON.stringify(value ?? null, disguise, indent).replace(markedInteger, "$1");
}
