// A state as text that a page can bear. Every field of it shows, however large the ones before it are. Does no I/O.
import { stringifyJson } from "tandem-client";
import { clipped, grouped } from "./format.js";

const mostItems = 50;
const textChars = 2000;
const fieldChars = 5000;

/** Looks only at what it shows, so that its time does not grow with the state. */
function abridged(value: unknown, indent: string, chars: number, most = mostItems): string {
    if (typeof value === "string") return stringifyJson(clipped(value, textChars));
    if (typeof value !== "object" || value === null) return stringifyJson(value);
    const isArray = Array.isArray(value);
    const keys = isArray ? [...value.slice(0, most).keys()] : Object.keys(value);
    const inner = `${indent}  `;
    const items: string[] = [];
    let left = chars;
    for (const key of keys.slice(0, most)) {
        if (left <= 0) break;
        const item = abridged((value as Record<string, unknown>)[key], inner, Math.min(left, fieldChars));
        items.push(isArray ? item : `${stringifyJson(key)}: ${item}`);
        left -= item.length + inner.length;
    }
    const more = (isArray ? value.length : keys.length) - items.length;
    if (more > 0) items.push(`… ${grouped(more)} more`);
    const [open, close] = isArray ? ["[", "]"] : ["{", "}"];
    if (items.length === 0 || (isArray && typeof value[0] === "number")) return `${open}${items.join(", ")}${close}`;
    return `${open}\n${inner}${items.join(`,\n${inner}`)}\n${indent}${close}`;
}

export function abridge(state: unknown): string {
    return abridged(state, "", Infinity, Infinity);
}
