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

/** What JSON.stringify would leave out, or turn into null or {} without a word. `value` is `given` after its toJSON. */
function describeLoss(given: unknown, value: unknown): string | undefined {
    if (value === undefined) return "undefined";
    if (typeof value === "function" || typeof value === "symbol") return `a ${typeof value}`;
    if (typeof value === "number" && !Number.isFinite(value)) return String(value);
    if (value === null) return given instanceof Date ? "an invalid Date" : undefined;
    if (typeof value !== "object" || Array.isArray(value)) return undefined;
    const kind = Object.prototype.toString.call(value).slice("[object ".length, -1);
    return kind === "Object" ? undefined : `a ${kind}`;
}

function disguise(this: Record<string, unknown>, key: string, value: unknown): unknown {
    const loss = describeLoss(this[key], value);
    if (loss !== undefined) throw new TandemError("refused", `${key || "body"}: JSON cannot hold ${loss}`);
    // JSON.stringify would write 2 ** 60 with zeros for its last digits. No integer field holds more than 64 bits.
    const isLong = typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER && Math.abs(value) <= 2 ** 64;
    return isLong || typeof value === "bigint" ? `${mark}${BigInt(value)}` : value;
}

export function stringifyJson(value: unknown, indent = 0): string {
    return JSON.stringify(value ?? null, disguise, indent).replace(markedInteger, "$1");
}

export function utf8Bytes(text: string): number {
    return /[^ -~]/.test(text) ? new TextEncoder().encode(text).length : text.length;
}
