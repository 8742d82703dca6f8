// The process gets a copy of an object that a handler puts into it. In JavaScript it would have the object itself, so a
// later change to the handler's object is lost unless the handler brings the process up to date. That is an error.
import { host, type TakenObject } from "./host.js";
import { pack, unpack, type Packed } from "./packed.js";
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

function partOf(holder: unknown, label: Label): unknown {
    if (typeof label === "number") return host.partsOf(holder, label)[1];
    const property = Object.getOwnPropertyDescriptor(holder ?? {}, label);
    if (property) return property.value;
    const parts = host.partsOf(holder); // It may be a #private field.
    return parts.find((_, place) => place % 2 === 1 && parts[place - 1] === label);
}

/** The values that the keys lead to. */
function follow(holder: unknown, [key, ...rest]: unknown[]): unknown[] {
    if (typeof holder !== "object" || holder === null) return [];
    let values = [(holder as Record<string, unknown>)[key as string]];
    if (holder instanceof Store || holder instanceof Map) values = [holder.get(key as string)];
    else if (Array.isArray(holder)) values = holder;
    return rest.length === 0 ? values : values.flatMap((value) => follow(value, rest));
}

function isStruct(value: unknown): value is Record<string, unknown> {
    return Object.prototype.toString.call(value) === "[object Object]";
}

/** Whether the copy still has the earlier value of something that has changed. */
function hasMissedChange(copy: unknown, before: unknown, now: unknown): boolean {
    if (host.areAlike(before, now)) return false;
    if (!isStruct(copy) || !isStruct(before) || !isStruct(now)) return host.areAlike(before, copy);
    return Object.keys({ ...before, ...now }).some((field) => hasMissedChange(copy[field], before[field], now[field]));
}

/** Each costs every later event of its handler some work, and one that stores a large batch must still get through. */
const mostAliases = 2000;

/** Whether the copy differs even in what the handler has not changed. */
function isAnother(copy: unknown, before: unknown, now: unknown): boolean {
    if (!isStruct(copy) || !isStruct(before) || !isStruct(now)) return false;
    return Object.keys(now).some(
        (field) => host.areAlike(before[field], now[field]) && !host.areAlike(copy[field], now[field]),
    );
}

interface Watched {
    object: unknown;
    to: Packed[];
    before?: unknown;
}

export class Aliases {
    #all: Watched[] = [];
    #latest = new Map<unknown, Watched>();
    #unwatched = new Set<Watched>();
    /** Each of those objects that a function of `ctx.state` has had in this event, as it was then. */
    #offered = new Map<unknown, unknown>();

    get room(): number {
        return mostAliases - this.#all.length;
    }

    /** An object that is stored in one place again and again counts once. */
    add(use: object, aliases: Alias[]): void {
        for (const { from, to } of aliases) {
            const object = from.reduce<unknown>(partOf, use);
            let alias = this.#latest.get(object);
            if (!alias || !host.areAlike(alias.to, to)) {
                this.#all.push((alias = { object, to }));
                this.#latest.set(object, alias);
            }
            this.#unwatched.add(alias);
        }
    }

    noteOffered(use: object): void {
        if (this.#all.length === 0) return;
        for (const part of host.partsOf(use)) if (this.#latest.has(part)) this.#offered.set(part, host.snapshot(part));
    }

    /** Changes count from now on. Earlier events have judged those before. */
    watch(): void {
        for (const alias of this.#unwatched) alias.before = host.snapshot(alias.object);
        this.#unwatched.clear();
    }

    requireNoChangeLost(): void {
        let process: object | undefined;
        for (const { object, to, before } of this.#all) {
            if (host.areAlike(before, object)) continue;
            const copies = follow((process ??= host.loadState()), to.map(unpack));
            const now = host.snapshot(object);
            const isStale = (copy: unknown): boolean =>
                to.includes(null) ? host.areAlike(copy, before) : hasMissedChange(copy, before, now);
            if (copies.some((copy) => host.areAlike(copy, now)) || !copies.some(isStale)) continue;
            // The handler has seen that another object has taken the place, and has left that there.
            const wasOffered = !to.includes(null) && host.areAlike(this.#offered.get(object), now);
            if (wasOffered && copies.every((copy) => isAnother(copy, before, now))) continue;
            host.fail(
                `an object was changed after ctx.state had put it into the field ${to[0] as string}, which has only ` +
                    "a copy. Put it there again before the next await, or change the process inside ctx.state",
            );
        }
    }
}
