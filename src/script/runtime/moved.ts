// The process may have moved its copy of a handler's object, as from `waiting` to `packed` (aliases.ts).
import { host } from "./host.js";
import { Store } from "./store.js";

/** A large state must not use up the event. */
const mostSteps = 10_000;

export class MovedCopies {
    #steps = 0;

    /** `fields` are those to which some code can move an object. */
    constructor(private readonly fields: string[]) {}

    /** Those that have the object's id, or else all that it had. `keys` led to the place where it was stored. */
    find(process: object, keys: unknown[], before: unknown): unknown[] {
        const { id } = before as { id?: unknown };
        const names = Object.keys(before as object);
        if (names.length === 0) return [];
        const isIt = (value: object): boolean =>
            id === undefined
                ? host.areAlike(value, before)
                : (value as { id?: unknown }).id === id && names.every((name) => name in value);
        // Its own field may well have another that is just like it.
        const places = Object.entries(process).filter(
            ([name]) => this.fields.includes(name) && (id !== undefined || name !== keys[0]),
        );
        const found: unknown[] = [];
        const unopened = places.flatMap(([, value]): unknown =>
            value instanceof Store ? entriesOf(value, [id, ...keys]) : [value],
        );
        for (const value of unopened) {
            if (typeof value !== "object" || value === null || ArrayBuffer.isView(value)) continue;
            if (isIt(value)) found.push(value);
            else for (const part of this.#latestPartsOf(value)) unopened.push(part);
        }
        return found;
    }

    #latestPartsOf(holder: object): unknown[] {
        const most = Math.floor((mostSteps - this.#steps) / 2);
        if (most === 0) return [];
        const all: unknown[] = Array.isArray(holder)
            ? holder
            : holder instanceof Map
              ? [...holder.values()]
              : Object.values(holder);
        this.#steps += Math.min(all.length, most);
        return all.slice(-most);
    }
}

function entriesOf(store: Store, keys: unknown[]): unknown[] {
    const kind = typeof store.keys().next().value;
    const fits = (key: unknown): key is string =>
        typeof key === kind && (kind === "string" || Number.isSafeInteger(key));
    return keys.filter(fits).map((key) => store.get(key));
}
