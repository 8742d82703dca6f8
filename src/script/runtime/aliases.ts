// The process gets a copy of an object that a handler puts into it. In JavaScript it would have the object itself, so a
// later change to the handler's object is lost unless the handler brings the process up to date. That is an error as soon
// as the handler has no way left to do so.
import {
    areAllStale,
    fixedPartOf,
    hasAnotherId,
    hasFields,
    hasGrownFrom,
    isAnother,
    isAnyStale,
    ItemsByField,
    type MayBeOwn,
} from "./copies.js";
import { host, type Outline, type StateUse, type TakenObject } from "./host.js";
import { MovedCopies } from "./moved.js";
import { pack, unpack, type Packed } from "./packed.js";
import { Store } from "./store.js";

type Label = string | number;

/** It is part of a journal. A replay skips the function of `ctx.state`, and finds the object again by this. */
export interface Alias {
    /** The way from the function to the handler's object. */
    from: Label[];
    /** The keys from the process to its copy. Null stands for any item of an array, since those move. */
    to: Packed[];
    /** If it lies within an array's item: some fixed fields of that, by the item's place in `to`. */
    within?: Record<number, Record<string, Packed>>;
    /** The process still lacks changes that the handler has made since it had this many results. */
    behindSince?: number;
    /** The handler fills the object afresh for each place, and so means each to keep what it got. */
    isReused?: true;
}

export function describeAliases(use: object, taken: TakenObject[], fixedFields: string[]): Alias[] {
    const missing = new Set<unknown>(taken.map(([object]) => object));
    const ways = new Map<unknown, Label[]>([[use, []]]);
    for (const [holder, way] of ways) {
        for (const [object, place] of findItemsInOrder(holder, missing)) {
            ways.set(object, [...way, place]);
            missing.delete(object);
        }
        if (missing.size === 0) break;
        const parts = host.partsOf(holder);
        for (let place = 0; place < parts.length && missing.size > 0; place += 2) {
            const part = parts[place + 1];
            if (Object(part) !== part || ways.has(part)) continue;
            ways.set(part, [...way, parts[place] as Label]);
            missing.delete(part);
        }
    }
    const marks = new Map<unknown, Record<string, Packed>>();
    return taken.flatMap(([object, ...keys]) => {
        const from = ways.get(object);
        if (!from) return [];
        const alias: Alias = { from, to: keys.reverse().map((key) => (typeof key === "object" ? null : pack(key))) };
        keys.forEach((item, place) => {
            if (typeof item !== "object" || item === object || Array.isArray(item)) return;
            const its = marks.get(item) ?? marksOf(item as object, fixedFields);
            marks.set(item, ((alias.within ??= {})[place] = its));
        });
        return alias;
    });
}

/**
 * A loop that stores `rows[i]` would use up the event if each call listed all the rows. This passes over the array once,
 * and stops at the first object that is not further on in it.
 */
function findItemsInOrder(holder: unknown, objects: Set<unknown>): [object: unknown, place: number][] {
    // Only a plain array has numbered parts, so no getter or proxy runs.
    if (!Array.isArray(holder) || host.partsOf(holder, 0)[0] !== 0) return [];
    const found: [unknown, number][] = [];
    let place = 0;
    for (const object of objects) {
        place = Array.prototype.indexOf.call(holder, object, place);
        if (place < 0) break;
        found.push([object, place]);
    }
    return found;
}

/** They go into the journal, so they are few and short. */
function marksOf(item: object, fixedFields: string[]): Record<string, Packed> {
    const [most, longest] = [3, 64];
    const isShort = (value: unknown): boolean =>
        Number.isFinite(value) || (typeof value === "string" && value.length <= longest);
    const marks = Object.entries(item).filter(([name, value]) => fixedFields.includes(name) && isShort(value));
    const id = marks.find(([name]) => name === "id");
    return Object.fromEntries(id ? [id] : marks.slice(0, most));
}

function partOf(holder: unknown, label: Label): unknown {
    if (typeof label === "number") return host.partsOf(holder, label)[1];
    const property = Object.getOwnPropertyDescriptor(holder ?? {}, label);
    if (property) return property.value;
    const parts = host.partsOf(holder); // It may be a #private field.
    return parts.find((_, place) => place % 2 === 1 && parts[place - 1] === label);
}

/** Of the array at this place in the keys, the items in which an object lies. */
type PickItems = (items: unknown[], place: number) => unknown[] | undefined;

/** The values that the keys lead to. */
function follow(holder: unknown, [key, ...rest]: unknown[], pick?: PickItems, place = 0): unknown[] {
    if (typeof holder !== "object" || holder === null) return [];
    let values = [(holder as Record<string, unknown>)[key as string]];
    if (holder instanceof Store || holder instanceof Map) values = [holder.get(key as string)];
    else if (Array.isArray(holder)) values = holder;
    if (rest.length === 0) return values;
    const marked = pick?.(values, place);
    // Otherwise a new item may have taken the object over, as by a spread.
    if (marked?.length) values = marked;
    const onwards = (value: unknown): unknown[] => follow(value, rest, pick, place + 1);
    // Each of an array's items may come this way, so the array must not be copied.
    return values.length === 1 ? onwards(values[0]) : values.flatMap(onwards);
}

function names({ reads }: StateUse, name: string | undefined): boolean {
    return name === undefined || (reads?.includes(name) ?? true);
}

/** The `earlier` calls came before the change. They can explain a number, since a handler may count in the copy first. */
function mayBeDoneBy(uses: StateUse[], earlier: StateUse[] = []): MayBeOwn {
    return (name, value) =>
        [...uses, ...(typeof value === "number" ? earlier : [])].some(
            (use) =>
                !use.changes ||
                (typeof value === "object"
                    ? use.changes.length > 0 && names(use, name)
                    : use.changes.includes(name ?? "")),
        );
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

/** What the searches for all the objects' copies share. */
interface Search {
    process: object;
    items: ItemsByField;
    moved: MovedCopies;
    /** The place of the last copy that was up to date. */
    found: number;
    /** With how many more items the objects that can still catch up may be compared. */
    spareComparisons: number;
}

/** Of an array's item. Unless this is seen at once, another event that undoes the change makes it look lost. */
function hasCaughtUp({ object, alias, before }: Watched, search: Search): boolean {
    if (search.spareComparisons < 0) return false;
    const items = follow(search.process, alias.to.map(unpack));
    search.spareComparisons -= items.length;
    const has = (value: unknown): boolean => items.some((item) => host.areAlike(item, value));
    return search.spareComparisons >= 0 && has(object) && !has(before);
}

export class Aliases {
    #all: Watched[] = [];
    #latest = new Map<unknown, Watched>();
    /** By the count of results from which each is to be watched. */
    #unwatched = new Map<number, Set<Watched>>();
    /** Each object that is filled afresh, and the calls that store it so. */
    #reused = new Map<unknown, Set<StateUse>>();
    /** Each of those objects that a function of `ctx.state` has had in this event, as it was for each. */
    #offered = new Map<unknown, Map<StateUse, unknown>>();
    /** When the handler last passed each `ctx.state`, by its counts of such calls and of results. */
    #passed = new Map<StateUse, { calls: number; results: number }>();
    #calls = 0;
    #given = 0;

    /** Takes the journal's results, which will have that of this event. */
    constructor(
        private readonly results: unknown[],
        private readonly outline: Outline,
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

    noteOffered(use: StateUse, itsFunction: object): void {
        if (this.#all.length === 0) return;
        for (const part of host.partsOf(itsFunction)) {
            if (!this.#latest.has(part)) continue;
            const offers = this.#offered.get(part) ?? new Map<StateUse, unknown>();
            this.#offered.set(part, offers.set(use, host.snapshot(part)));
        }
    }

    /** The handler has come to this many results. Earlier events have cleared any change that is not watched yet. */
    watch(given: number): void {
        this.#given = given;
        const due = this.#unwatched.get(given);
        if (!due) return;
        // An object may lie in many places, which share one snapshot.
        const snapshots = new Map<unknown, unknown>();
        for (const watched of due) {
            const before = snapshots.get(watched.object) ?? host.snapshot(watched.object);
            snapshots.set(watched.object, (watched.before = before));
            watched.since = given;
        }
        due.clear();
    }

    /** `inReach` has the fields that the handler can yet change, and is undefined if that is any. */
    requireNoChangeLost(inReach: string[] | undefined): void {
        let search: Search | undefined;
        const unchanged = new Map<unknown, unknown>(); // Objects, by their snapshots.
        for (const watched of this.#all) {
            const { object, alias, before } = watched;
            delete alias.behindSince;
            if (this.#isReused(watched) || unchanged.get(before) === object) continue;
            if (host.areAlike(before, object)) {
                unchanged.set(before, object);
                continue;
            }
            const [field, isItem] = [alias.to[0] as string, alias.to.includes(null)];
            const canCatchUp = inReach?.includes(field) ?? true;
            // Searching an array for each of its items would use up the event.
            if ((!canCatchUp || !isItem) && !this.#isStale(watched, (search ??= this.#beginSearch()))) continue;
            const mayHaveCaughtUp = canCatchUp && isItem && !this.#hasOnlyLooked(watched);
            if (mayHaveCaughtUp && hasCaughtUp(watched, (search ??= this.#beginSearch()))) continue;
            alias.behindSince = watched.since;
            if (canCatchUp) continue;
            host.fail(
                `an object was changed after ctx.state had put it into the field ${field}, which has only a copy. ` +
                    "Put it there again, or store a copy of your own if the process is to keep the earlier value",
            );
        }
    }

    /** An item that has the change is then a twin, if another still lacks it. */
    #hasOnlyLooked({ storedAt }: Watched): boolean {
        return [...this.#passed].every(([use, { calls }]) => calls <= storedAt || use.changes?.length === 0);
    }

    #beginSearch(): Search {
        const process = host.loadState();
        const moved = new MovedCopies(process, this.outline);
        return { process, items: new ItemsByField(), moved, found: -1, spareComparisons: 5000 };
    }

    #isStale(watched: Watched, search: Search): boolean {
        const { object, alias, before, since = 0, storedAt } = watched;
        const [keys, isItem, now] = [alias.to.map(unpack), alias.to.includes(null), host.snapshot(object)];
        const isCurrent = (copy: unknown): boolean => host.areAlike(copy, now);
        let copies = follow(search.process, keys, (items, place) => {
            const marks = alias.within?.[place];
            const fields = Object.entries(marks ?? {});
            return marks && search.items.narrow(items, fields).filter((item) => hasFields(item, fields));
        });
        const isInOneArray = alias.to.indexOf(null) === keys.length - 1;
        let fixed: [string, unknown][] | undefined;
        // An array's items were mostly stored in their order.
        if (!isCurrent(copies[++search.found])) {
            fixed = isInOneArray ? fixedPartOf(before, now, this.outline.fixedFields) : undefined;
            if (fixed) copies = search.items.narrow(copies, fixed);
            search.found = copies.findIndex(isCurrent);
        }
        if (search.found >= 0 && !(isItem && this.#hasOnlyLooked(watched))) return false;

        const reachesIt = (use: StateUse): boolean => names(use, keys[0] as string);
        // The handler has seen that another object has taken the place, and has left that there.
        const offers = isItem ? [] : [...(this.#offered.get(object) ?? [])];
        const wasOffered = offers.some(([use, offer]) => reachesIt(use) && isCurrent(offer));
        if (wasOffered && copies.every((copy) => isAnother(copy, before, now))) return false;

        if (!isItem && this.outline.fixedFields.includes("id"))
            copies = copies.filter((copy) => !hasAnotherId(copy, before, now));
        const passed = [...this.#passed].filter(([, { calls }]) => calls > storedAt);
        const later = passed.map(([use]) => use);
        const isOldItem = isItem && since !== this.results.length;
        const recent = passed.flatMap(([use, { results }]) => (results >= since || isOldItem ? use : []));
        const mayBeOwn = mayBeDoneBy(recent.filter(reachesIt), later.filter(reachesIt));
        if (isAnyStale(copies, before, now, isItem, mayBeOwn)) return true;
        if (alias.within) {
            // It may have gone to another of the array's items.
            const all = follow(search.process, keys);
            if (all.some(isCurrent)) return false;
            if (isAnyStale(all, before, now, isItem, mayBeOwn)) return true;
        }
        fixed ??= fixedPartOf(before, now, this.outline.fixedFields);
        const likely = copies.filter((copy) => typeof copy === "object" && copy !== null && hasFields(copy, fixed));
        if (likely.length === 0) return areAllStale(search.moved.find(keys, before), before, now, mayBeDoneBy(later));
        if (later.some((use) => reachesIt(use) && !use.changes)) return false;
        // Another handler may have put its own object in the place, and any call may have told this one so.
        const mayBeGone = this.#canBeDropped(keys) || (!isItem && later.length > 0);
        const isKnown = fixed.length > 0 || (!isItem && hasGrownFrom(likely[0], before));
        return (isKnown || !mayBeGone) && areAllStale(likely, before, now, mayBeOwn);
    }

    #canBeDropped(keys: unknown[]): boolean {
        return this.outline.droppingFields?.some((field) => keys.includes(field)) ?? true;
    }

    #isReused({ object, use }: Watched): boolean {
        return this.#reused.get(object)?.has(use) ?? false;
    }

    #unwatchedLike({ behindSince = this.results.length }: Alias): Set<Watched> {
        if (!this.#unwatched.has(behindSince)) this.#unwatched.set(behindSince, new Set());
        return this.#unwatched.get(behindSince) as Set<Watched>;
    }
}
