// Runs the JavaScript that it is sent. node.test.ts gives the same to an object of this class in Node.
import type { Context, Int } from "tandem";

export interface Run { sources: string[] }
export interface Ran { results: string[] }
interface Row { name: string; size?: Int; tags: string[] }

/** Tells apart all that a script can, such as 0 and -0, or a hole and undefined. */
function show(value: unknown): string {
    if (typeof value === "string") return JSON.stringify(value);
    if (typeof value === "bigint") return `${value}n`;
    if (typeof value === "function") return "a function";
    if (typeof value !== "object" || value === null) return Object.is(value, -0) ? "-0" : String(value);
    if (value instanceof Date) return `Date ${value.getTime()}`;
    if (value instanceof RegExp) return String(value);
    const entries = value instanceof Map || value instanceof Set ? [...value.entries()] : Object.entries(value);
    const kind = Object.prototype.toString.call(value) + (Array.isArray(value) ? value.length : "");
    return `${kind}{${entries.map(([key, part]) => `${show(key)}: ${show(part)}`).join(", ")}}`;
}

export class Evaluator {
    number = 0;
    text = "";
    big = 0n;
    date = new Date(0);
    note?: string = undefined;
    numbers: number[] = [];
    bytes = new Uint8Array(4);
    set = new Set<number>();
    map = new Map<string, Row>();
    record: Record<string, number> = {};

    #evaluate(source: string): string {
        try {
            return show(new Function(`"use strict"; return ${source}`).call(this));
        } catch (error) {
            return `throws ${(error as Error).name}`;
        }
    }

    onRun(_ctx: Context, { sources }: Run): Ran {
        delete this.note;
        this.note = "back";
        return { results: sources.map((source) => this.#evaluate(source)) };
    }
}
