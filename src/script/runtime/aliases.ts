// The process gets a copy of an object that a handler puts into it. In JavaScript it would have the object itself, so a
// later change to the handler's object is lost unless the handler brings the process up to date. That is an error as soon
// as the handler has no way left to do so.
import { isAnother, isAnyStale, isLikelyStale, type MayBeOwn } from "./copies.js";
import { host, type StateUse, type TakenObject } from "./host.js";
import { pack, unpack, type Packed } from "./packed.js";
import { Store } from "./store.js";

type Label = string | number;

/** It is part of a journal. A replay skips the function of `ctx.state`, and finds the object again by this. */
export interface Alias {
    /** The way from the function to the handler's object. */
    from: Label[];
    /** The keys from the process to its copy. Null stands for any item of an array, since those move. */
    to: Packed[];
    /** The process still lacks changes that the handler has made since it had this many results. */
    behindSince?: number;
    /** The handler fills the object afresh for each place, and so means each to keep what it got. */
    isReused?: true;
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
    if (rest.length === 0) return values;
    // Each of an array's items may come this way, so the array must not be copied.
    return values.length === 1 ? follow(values[0], rest) : values.flatMap((value) => follow(value, rest));
}

/** Each costs every later event of its handler some work, and one that stores a large batch must still get through. */
const mostAliases = 2000;

interface Watched {
    object: unknown;
    /** These two are of the latest call that has put it there. */
    alias: Alias;
    use: StateUse;
    /** How many calls of `ctx.state` the handler had passed by then. */
    storedAt: number;
    /** The object as it was when the handler had `since` results. */
    before?: unknown;
    since?: number;
}

export class Aliases {
    #all: Watched[] = [];
    #latest = new Map<unknown, Watched>();
    /** By the count of results from which each is to be watched. */
    #unwatched = new Map<number, Set<Watched>>();
    /** Each object that is filled afresh, and the calls that store it so. */
    #reused = new Map<unknown, Set<StateUse>>();
    /** Each of those objects that a function of `ctx.state` has had in this event, as it was then. */
    #offered = new Map<unknown, unknown>();
    /** When the handler last passed each `ctx.state`, by its counts of such calls and of results. */
    #passed = new Map<StateUse, { calls: number; results: number }>();
    #calls = 0;
    #given = 0;

    /** Takes the journal's results, which will have that of this event. */
    constructor(
        private readonly results: unknown[],
        private readonly fixedFields: string[],
    ) {}

    get room(): number {
        return mostAliases - this.#all.length;
    }

    /** An object that is stored in one place again and again counts once. */
    add(use: StateUse, itsFunction: object, aliases: Alias[]): void {
        for (const alias of aliases) {
            const object = alias.from.reduce<unknown>(partOf, itsFunction);
            let watched = this.#latest.get(object);
            if (watched && host.areAlike(watched.alias.to, alias.to)) {
                this.#unwatchedLike(watched.alias).delete(watched);
                delete watched.alias.behindSince;
                Object.assign(watched, { alias, use, storedAt: this.#calls });
            } else {
                this.#all.push((watched = { object, alias, use, storedAt: this.#calls }));
                this.#latest.set(object, watched);
            }
            if (alias.isReused) this.#reused.set(object, (this.#reused.get(object) ?? new Set<StateUse>()).add(use));
            this.#unwatchedLike(alias).add(watched);
        }
    }

    /**
     * As by a loop that moves a date on, and stores it beside the earlier ones. In JavaScript they would all be alike, so
     * only copies can be meant. Such a loop stores few objects at a time, and each costs a search.
     */
    noteReuse(use: StateUse, itsFunction: object, aliases: Alias[]): void {
        const few = 8;
        for (const alias of aliases.length > few ? [] : aliases) {
            const earlier = this.#latest.get(alias.from.reduce<unknown>(partOf, itsFunction));
            if (earlier?.use !== use || earlier.alias.to[0] !== alias.to[0]) continue;
            const [{ object, before }, { to }] = [earlier, earlier.alias];
            const isReplaced = !to.includes(null) && host.areAlike(to, alias.to);
            if (isReplaced || this.#isReused(earlier) || host.areAlike(before, object)) continue;
            if (follow(host.loadState(), to.map(unpack)).some((copy) => host.areAlike(copy, before)))
                alias.isReused = true;
        }
    }

    notePassed(use: StateUse): void {
        if (this.#all.length > 0) this.#passed.set(use, { calls: ++this.#calls, results: this.#given });
    }

    noteOffered(itsFunction: object): void {
        if (this.#all.length === 0) return;
        for (const part of host.partsOf(itsFunction))
            if (this.#latest.has(part)) this.#offered.set(part, host.snapshot(part));
    }

    /** The handler has come to this many results. Earlier events have cleared any change that is not watched yet. */
    watch(given: number): void {
        this.#given = given;
        const due = this.#unwatched.get(given);
        if (!due) return;
        for (const watched of due) [watched.before, watched.since] = [host.snapshot(watched.object), given];
        due.clear();
    }

    /** `inReach` has the fields that the handler can yet change, and is undefined if that is any. */
    requireNoChangeLost(inReach: string[] | undefined): void {
        let process: object | undefined;
        let found = -1;
        for (const watched of this.#all) {
            const { object, alias, before } = watched;
            delete alias.behindSince;
            if (this.#isReused(watched) || host.areAlike(before, object)) continue;
            const [field, isItem] = [alias.to[0] as string, alias.to.includes(null)];
            const canCatchUp = inReach?.includes(field) ?? true;
            // Searching an array for each of its items would use up the event.
            if (!canCatchUp || !isItem) {
                const copies = follow((process ??= host.loadState()), alias.to.map(unpack));
                const now = host.snapshot(object);
                // An array's items were mostly stored in their order.
                if (!host.areAlike(copies[++found], now)) found = copies.findIndex((copy) => host.areAlike(copy, now));
                if (found >= 0 || !this.#isStale(watched, copies, now)) continue;
                // The handler has seen that another object has taken the place, and has left that there.
                const wasOffered = !isItem && host.areAlike(this.#offered.get(object), now);
                if (wasOffered && copies.every((copy) => isAnother(copy, before, now))) continue;
            }
            alias.behindSince = watched.since;
            if (canCatchUp) continue;
            host.fail(
                `an object was changed after ctx.state had put it into the field ${field}, which has only a copy. ` +
                    "Put it there again, or store a copy of your own if the process is to keep the earlier value",
            );
        }
    }

    #isStale({ alias, before, since = 0, storedAt }: Watched, copies: unknown[], now: unknown): boolean {
        const names = ({ reads }: StateUse, name: string | undefined): boolean =>
            name === undefined || (reads?.includes(name) ?? true);
        const later = [...this.#passed].filter(
            ([use, { calls }]) => calls > storedAt && names(use, alias.to[0] as string),
        );
        const mayBeOwn: MayBeOwn = (name, isPlain) =>
            later.some(([use, { results }]) => {
                if (results < since || !use.changes) return results >= since;
                return isPlain ? use.changes.includes(name ?? "") : use.changes.length > 0 && names(use, name);
            });
        if (isAnyStale(copies, before, now, alias.to.includes(null), mayBeOwn)) return true;
        const mayHaveDropped = later.some(([use]) => !use.changes);
        return !mayHaveDropped && isLikelyStale(copies, before, now, this.fixedFields, mayBeOwn);
    }

    #isReused({ object, use }: Watched): boolean {
        return this.#reused.get(object)?.has(use) ?? false;
    }

    #unwatchedLike({ behindSince = this.results.length }: Alias): Set<Watched> {
        if (!this.#unwatched.has(behindSince)) this.#unwatched.set(behindSince, new Set());
        return this.#unwatched.get(behindSince) as Set<Watched>;
    }
}
