// The process gets a copy of an object that a handler puts into it. In JavaScript it would have the object itself, so a
// later change to the handler's object is lost unless the handler brings the process up to date. That is an error.
import { host, type TakenObject } from "./host.js";
import { isSame, pack, unpack, type Packed } from "./packed.js";
import { Store } from "./store.js";

type Label = string | number;

/** It is part of a journal. A replay skips the function of `ctx.state`, and finds the object again by this. */
export interface Alias {
    /** The way from the function to the handler's object. */
    from: Label[];
    /** The keys from the process to its copy. Null stands for any item of an array, since those move. */
    to: Packed[];
}

export function describeAliases(use: object, taken: TakenObject[]): Alias[] {
    const missing = new Set<unknown>(taken.map(([object]) => object));
    const ways = new Map<unknown, Label[]>([[use, []]]);
    for (const [holder, way] of ways) {
        if (missing.size === 0) break;
        const parts = host.partsOf(holder);
        for (let place = 0; place < parts.length && missing.size > 0; place += 2) {
            const part = parts[place + 1];
            if (Object(part) !== part || ways.has(part)) continue;
            ways.set(part, [...way, parts[place] as Label]);
            missing.delete(part);
        }
    }
    return taken.flatMap(([object, ...keys]) => {
        const from = ways.get(object);
        return from ? { from, to: keys.reverse().map(pack) } : [];
    });
}

/** The values that the keys lead to. */
function follow(holder: unknown, [key, ...rest]: unknown[]): unknown[] {
    if (typeof holder !== "object" || holder === null) return [];
    let values = [(holder as Record<string, unknown>)[key as string]];
    if (holder instanceof Store || holder instanceof Map) values = [holder.get(key as string)];
    else if (Array.isArray(holder)) values = holder;
    return rest.length === 0 ? values : values.flatMap((value) => follow(value, rest));
}

function isStruct(value: Packed | undefined): value is Record<string, Packed> {
    return typeof value === "object" && value !== null && !Array.isArray(value);
}

/** Whether the copy still has the earlier value of something that has changed. */
function hasMissedChange(copy: Packed | undefined, before: Packed | undefined, now: Packed | undefined): boolean {
    if (!isStruct(copy) || !isStruct(before) || !isStruct(now)) return !isSame(before, now) && isSame(before, copy);
    return Object.keys({ ...before, ...now }).some((field) => hasMissedChange(copy[field], before[field], now[field]));
}

export class Aliases {
    #all: { object: unknown; to: Packed[]; before?: Packed }[] = [];

    add(use: object, aliases: Alias[]): void {
        const known = new Map<unknown, Map<unknown, unknown>>();
        const partOf = (holder: unknown, label: Label): unknown => {
            if (!known.has(holder)) known.set(holder, mapOfPairs(host.partsOf(holder)));
            return known.get(holder)?.get(label);
        };
        for (const { from, to } of aliases) this.#all.push({ object: from.reduce<unknown>(partOf, use), to });
    }

    /** Changes count from now on. Earlier events have judged those before. */
    watch(): void {
        for (let place = this.#all.length - 1; ; place--) {
            const alias = this.#all[place];
            if (!alias || "before" in alias) return;
            alias.before = pack(alias.object);
        }
    }

    requireNoChangeLost(): void {
        let process: object | undefined;
        for (const { object, to, before } of this.#all) {
            const now = pack(object);
            if (isSame(before, now)) continue;
            const copies = follow((process ??= host.loadState()), to.map(unpack)).map(pack);
            const isStale = (copy: Packed): boolean =>
                to.includes(null) ? isSame(copy, before) : hasMissedChange(copy, before, now);
            if (copies.some((copy) => isSame(copy, now)) || !copies.some(isStale)) continue;
            host.fail(
                `an object was changed after ctx.state had put it into the field ${to[0] as string}, which has only ` +
                    "a copy. Put it there again before the next await, or change the process inside ctx.state",
            );
        }
    }
}

function mapOfPairs(flat: unknown[]): Map<unknown, unknown> {
    const map = new Map<unknown, unknown>();
    for (let place = 0; place < flat.length; place += 2) map.set(flat[place], flat[place + 1]);
    return map;
}
