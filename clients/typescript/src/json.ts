// JSON that keeps every digit: an integer beyond 2^53 - 1 is a bigint, in both directions.
// The engine's own JSON does the work, with such integers disguised as marked strings on the way through.
import { TandemError } from "./error.js";
import { randomName } from "./random.js";

// The mark is random and never leaves this module, so no payload can imitate it.
const mark = randomName();
const markedNumber = new RegExp(`"${mark}(-?[\\d.]+)"`, "g");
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

/** JSON.stringify sees only an object's own fields, and not those that it inherits or keeps behind getters. */
function hidesFields(value: object): boolean {
    const isBare = Object.keys(value).length === 0;
    const parentOf = (child: object): object | null => Object.getPrototypeOf(child) as object | null;
    for (let parent = parentOf(value); parent !== null && parentOf(parent) !== null; parent = parentOf(parent)) {
        const hides = (field: PropertyDescriptor): boolean =>
            "get" in field ? isBare : field.enumerable === true && typeof field.value !== "function";
        const fields = Object.entries(Object.getOwnPropertyDescriptors(parent));
        if (fields.some(([name, field]) => hides(field) && !Object.keys(value).includes(name))) return true;
    }
    return false;
}

/** What JSON.stringify would leave out, or turn into null or {} without a word. `value` is `given` after its toJSON. */
function describeLoss(given: unknown, value: unknown): string | undefined {
    if (value === undefined) return "undefined";
    if (typeof value === "function" || typeof value === "symbol") return `a ${typeof value}`;
    if (typeof value === "number" && !Number.isFinite(value)) return String(value);
    if (value === null) return given instanceof Date ? "an invalid Date" : undefined;
    if (typeof value !== "object" || Array.isArray(value)) return undefined;
    const kind = Object.prototype.toString.call(value).slice("[object ".length, -1);
    if (kind !== "Object") return `a ${kind}`;
    return hidesFields(value) ? "an object whose fields are inherited or private" : undefined;
}

/** A number that stands for several integers, and is within the 64 bits of an integer field. */
function isRounded(value: unknown): value is number {
    return typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER && Math.abs(value) <= 2 ** 64;
}

/** A rounded number gets its exact digits and then `afterRounded`. JSON.stringify would end it in zeros. */
function stringify(whole: unknown, indent: number, afterRounded: string): string {
    function disguise(this: Record<string, unknown>, key: string, value: unknown): unknown {
        const loss = describeLoss(this[key], value);
        if (loss !== undefined) throw new TandemError("refused", `${key || "body"}: JSON cannot hold ${loss}`);
        if (isRounded(value)) return `${mark}${BigInt(value)}${afterRounded}`;
        return typeof value === "bigint" ? `${mark}${value}` : value;
    }
    return JSON.stringify(whole ?? null, disguise, indent).replace(markedNumber, "$1");
}

export function stringifyJson(value: unknown, indent = 0): string {
    return stringify(value, indent, "");
}

/**
 * Nobody can tell which integer a rounded number was meant to be, and the client does not know its field's type. So it
 * is sent with a half added: a floating-point field reads that as the same value, and an integer field refuses it.
 */
export function stringifyInput(body: unknown): string {
    return stringify(body, 0, ".5");
}

/** Puts a box's refusal of such a number in the sender's terms. */
export function explainRefusal(detail: string): string {
    return detail.replace(/(\d{16,})\.5 is not a whole number/, "$1 is beyond 2^53 and may be rounded: send a bigint");
}

export function utf8Bytes(text: string): number {
    return /[^ -~]/.test(text) ? new TextEncoder().encode(text).length : text.length;
}
