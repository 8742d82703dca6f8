// The process may have moved its copy of a handler's object, as from `waiting` to `packed` (aliases.ts).
import { hasFields } from "./copies.js";
import type { Outline } from "./host.js";
import { Store } from "./store.js";

/** A large state must not use up the event. */
const mostSteps = 10_000;

export class MovedCopies {
    #steps = 0;
    /** By the field that an object was stored in. */
    #places = new Map<unknown, [string, unknown][]>();

    constructor(
        private readonly process: object,
        private readonly outline: Outline,
    ) {}

    /**
     * Those that have the object's id and fixed fields. Without an id it cannot be told from another that is just like it.
     * `keys` led to the place where it was stored.
     */
    find(keys: unknown[], before: unknown): unknown[] {
        const [{ id }, [origin]] = [before as { id?: unknown }, keys];
        const places =
            this.#places.get(origin) ??
            Object.entries(this.process).filter(([name]) => name !== origin && this.#isFedOnlyBy(origin, name));
        this.#places.set(origin, places);
        if (id === undefined || places.length === 0) return [];
        const marks = Object.entries(before as object).filter(
            ([name, value]) => name === "id" || (typeof value !== "object" && this.outline.fixedFields.includes(name)),
        );
        const isIt = (value: object): boolean =>
            hasFields(value, marks) && Object.keys(before as object).every((name) => name in value);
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

    /** Any other field may hold a copy that the program has made on purpose. */
    #isFedOnlyBy(origin: unknown, field: string): boolean {
        const upstream = new Set<unknown>([field]);
        for (const each of upstream) {
            if (each === origin) continue;
            const feeding = this.outline.moves.filter(([, to]) => to === each);
            if (feeding.length === 0) return false;
            for (const [from] of feeding) upstream.add(from);
        }
        return upstream.has(origin);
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
    return keys.filter(fits).map((key) => {
        try {
            return store.get(key);
        } catch {
            return undefined; // Its keys are of a narrower type.
        }
    });
}
