// A handler that a module of 0.6 began gives the process only copies. If it changes an object that it has stored, the
// process must get that change in some other way. Otherwise the process parks when the handler ends.
import { host, type StateUse } from "./host.js";
import type { Call } from "./journal.js";
import { isData, pack, unpack, type Packed } from "./packed.js";
import { Store } from "./store.js";

type Label = string | number;
type Fields = Record<string, unknown>;

/** It is part of a journal, and has the form that 0.6.1 gave it. */
export interface Alias {
    /** The way from the function of `ctx.state` to the handler's object. */
    from: Label[];
    /** The keys from the process to its copy. Null stands for any item of an array, since those move. */
    to: Packed[];
}

const mostSearched = 3000;

const isObject = (value: unknown): value is object => typeof value === "object" && value !== null;
const isStruct = (value: unknown): value is Fields => Object.prototype.toString.call(value) === "[object Object]";
const isAsPacked = (object: unknown, packed: Packed): boolean => host.areAlike(unpack(packed), object);

function waysFrom(use: object): Map<unknown, Label[]> {
    const ways = new Map<unknown, Label[]>([[use, []]]);
    for (const [holder, way] of ways) {
        const parts = host.partsOf(holder);
        for (let place = 0; place < parts.length; place += 2) {
            const part = parts[place + 1];
            if (Object(part) === part && !ways.has(part)) ways.set(part, [...way, parts[place] as Label]);
        }
    }
    return ways;
}

function partOf(holder: unknown, label: Label): unknown {
    if (typeof label === "number") return host.partsOf(holder, label)[1];
    const parts = host.partsOf(holder);
    return parts.find((_, place) => place % 2 === 1 && parts[place - 1] === label);
}

/** The handler's objects that the function has just put into the process. */
export function findAliases(use: object, process: object): Alias[] | undefined {
    const ways = waysFrom(use);
    if (![...ways.keys()].some(isObject)) return undefined;
    const aliases: Alias[] = [];
    const seen = new Set<unknown>();
    const search = (value: unknown, to: Packed[]): void => {
        const from = ways.get(value);
        if (from) aliases.push({ from, to });
        if (from || seen.has(value) || value instanceof Store || ArrayBuffer.isView(value)) return;
        seen.add(value);
        const entries: Iterable<[unknown, unknown]> = value instanceof Map ? value : Object.entries(value as object);
        for (const [key, part] of entries)
            if (isObject(part)) search(part, [...to, Array.isArray(value) ? null : pack(key)]);
    };
    search(process, []);
    const loaded = host.loadedEntries();
    for (let place = 0; place < loaded.length; place += 3)
        if (isObject(loaded[place + 2])) search(loaded[place + 2], loaded.slice(place, place + 2).map(pack));
    return aliases.length > 0 ? aliases : undefined;
}

/** A module of 0.6.0 recorded none, so any object that the function could reach may lie anywhere in the process. */
function guessAliases(use: object): Alias[] {
    const canBeFound = (value: unknown): boolean => isObject(value) && host.partsOf(value, 0).length > 0;
    return [...waysFrom(use)].flatMap(([value, from]) => (canBeFound(value) ? { from, to: [null] } : []));
}

/** The values that the keys lead to. */
function follow(holder: unknown, [key, ...rest]: unknown[]): unknown[] {
    if (!isObject(holder)) return [];
    let values = [(holder as Fields)[key as string]];
    if (holder instanceof Store || holder instanceof Map) values = [holder.get(key as string)];
    else if (Array.isArray(holder)) values = holder;
    return rest.length === 0 ? values.filter(isObject) : values.flatMap((value) => follow(value, rest));
}

/** Whether the copy still has the earlier value of something that has changed. */
function hasMissedChange(copy: unknown, before: unknown, now: unknown): boolean {
    if (host.areAlike(before, now)) return false;
    if (!isStruct(copy) || !isStruct(before) || !isStruct(now)) return host.areAlike(before, copy);
    return Object.keys({ ...before, ...now }).some((field) => hasMissedChange(copy[field], before[field], now[field]));
}

/** It is not if it lacks the id that the object has had all along. */
function mayBeCopy(copy: unknown, before: unknown, now: unknown): boolean {
    if (!isStruct(copy) || !isStruct(before) || !isStruct(now) || isObject(now.id)) return true;
    return before.id !== now.id || copy.id === undefined || copy.id === now.id;
}

/** Another event may have moved the copy. Undefined if the process is too large to be searched. */
function findMoved(process: object, before: unknown): unknown[] | undefined {
    const id = isStruct(before) && !isObject(before.id) ? before.id : undefined;
    const isCopy = (value: unknown): boolean =>
        host.areAlike(value, before) || (id !== undefined && isStruct(value) && value.id === id);
    const all = new Set<object>([process]);
    for (const holder of all) {
        if (ArrayBuffer.isView(holder)) continue;
        const hasEntries = holder instanceof Store || holder instanceof Map;
        for (const part of hasEntries ? (holder.values() as Iterable<unknown>) : Object.values(holder)) {
            if (isObject(part) && all.add(part).size > mostSearched) return undefined;
        }
    }
    return [...all].filter(isCopy);
}

interface Stored {
    to: Packed[];
    by: StateUse;
    /** One call has put it in several places with different values, so each is meant to keep what it got. */
    isReused: boolean;
    /** The object as it was stored, and as it was after the last event in which the handler used `ctx.state`. */
    before: Packed;
    settled?: Packed;
}

export class StoredCopies {
    /** Each object, and the latest place to which it went. */
    readonly #stored = new Map<unknown, Stored>();
    #hasUsedState = false;

    /** The handler has come to this `ctx.state`, in the first run or in a replay. */
    pass({ aliases = [], given }: Call, by: StateUse, use: object): void {
        this.#hasUsedState = true;
        for (const { from, to } of given ? aliases : guessAliases(use)) {
            const object = from.reduce<unknown>(partOf, use);
            if (!isObject(object) || !isData(object)) continue;
            const earlier = this.#stored.get(object);
            const isElsewhere = to.includes(null) || !host.areAlike(earlier?.to, to);
            const isReused =
                earlier?.by === by && isElsewhere && (earlier.isReused || !isAsPacked(object, earlier.before));
            this.#stored.set(object, { to, by, isReused, before: pack(object) });
        }
    }

    endEvent(): void {
        if (!this.#hasUsedState) return;
        this.#hasUsedState = false;
        for (const [object, stored] of this.#stored) stored.settled = isData(object) ? pack(object) : undefined;
    }

    requireNoChangeLost(): void {
        this.endEvent();
        const changed = [...this.#stored].filter(
            ([object, { before, isReused }]) => !isReused && !isAsPacked(object, before),
        );
        if (changed.length === 0) return;
        host.callWithCopies({}, (process) => {
            for (const [now, { to, before: packed, settled = packed }] of changed) {
                const before = unpack(packed);
                const inPlace = follow(process, to.map(unpack)).filter((copy) => mayBeCopy(copy, before, now));
                const copies = inPlace.length > 0 ? inPlace : findMoved(process, before);
                if (copies && (copies.length === 0 || copies.some((copy) => host.areAlike(copy, now)))) continue;
                // A ctx.state may have made the same change to the copy, which others have changed as well.
                if (isAsPacked(now, settled) && !copies?.some((copy) => hasMissedChange(copy, before, now))) continue;
                const place = typeof to[0] === "string" ? `the field ${to[0]}` : "the process";
                host.fail(
                    `an object was changed after ctx.state had put it into ${place}, which has only ` +
                        "a copy, since Tandem 0.6 began this handler. Deploy code that stores the object again " +
                        "before the handler ends, and then resume",
                );
            }
        });
    }
}
