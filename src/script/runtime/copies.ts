// How the process's copy of an object stands to the handler's own, which was `before` and is `now` (aliases.ts). A stored
// object has no identity, so only its fields can tell a copy that others have changed from another object.
import { host } from "./host.js";

/** Whether the handler can have changed this field of the copy inside `ctx.state`. The copy itself has no name. */
export type MayBeOwn = (name: string | undefined, value: unknown) => boolean;

function isStruct(value: unknown): value is Record<string, unknown> {
    return Object.prototype.toString.call(value) === "[object Object]";
}

/** Whether the copy still has the earlier value of something that has changed. */
function hasMissedChange(copy: unknown, before: unknown, now: unknown): boolean {
    if (host.areAlike(before, now)) return false;
    if (!isStruct(copy) || !isStruct(before) || !isStruct(now)) return host.areAlike(before, copy);
    return Object.keys({ ...before, ...now }).some((field) => hasMissedChange(copy[field], before[field], now[field]));
}

/** Whether the copy differs even in what the handler has not changed. */
export function isAnother(copy: unknown, before: unknown, now: unknown): boolean {
    if (!isStruct(copy) || !isStruct(before) || !isStruct(now)) return false;
    return Object.keys(now).some(
        (field) => host.areAlike(before[field], now[field]) && !host.areAlike(copy[field], now[field]),
    );
}

/** Whether the copy lacks the id that the object has had all along. */
export function hasAnotherId(copy: unknown, before: unknown, now: unknown): boolean {
    if (!isStruct(copy) || !isStruct(before) || !isStruct(now)) return false;
    return typeof now.id !== "object" && before.id === now.id && copy.id !== undefined && copy.id !== now.id;
}

/** Its id, or else all the plain values that the handler has not changed. */
function tellingFields(before: unknown, now: unknown): [string, unknown][] {
    if (!isStruct(before) || !isStruct(now)) return [];
    const plain = Object.entries(now).filter(
        ([field, value]) => typeof value !== "object" && value !== undefined && value === before[field],
    );
    const id = plain.find(([field]) => field === "id");
    return id ? [id] : plain;
}

function itemsOf(value: unknown): unknown[] | undefined {
    return Array.isArray(value) || value instanceof Set || value instanceof Map ? [...(value as unknown[])] : undefined;
}

/** Whether the copy shows nothing of some change, whatever else has happened to it. */
function lacksChange(copy: unknown, before: unknown, now: unknown, mayBeOwn: MayBeOwn, name?: string): boolean {
    if (host.areAlike(before, now) || host.areAlike(copy, now)) return false;
    if (isStruct(copy) && isStruct(before) && isStruct(now))
        return Object.keys({ ...before, ...now }).some((field) =>
            lacksChange(copy[field], before[field], now[field], mayBeOwn, field),
        );
    if (mayBeOwn(name, now)) return host.areAlike(copy, before);
    const [stored, earlier, later] = [copy, before, now].map(itemsOf);
    if (!stored || !earlier || !later) return true;
    const has = (items: unknown[], item: unknown): boolean => items.some((each) => host.areAlike(each, item));
    const onlyIn = (items: unknown[], others: unknown[]): unknown[] =>
        items.filter((item, place) => !host.areAlike(item, others[place]) && !has(others, item));
    return (
        onlyIn(later, earlier).some((item) => !has(stored, item)) ||
        onlyIn(earlier, later).some((item) => has(stored, item))
    );
}

export function hasFields(copy: unknown, fields: [string, unknown][]): boolean {
    return fields.every((field) => (copy as Record<string, unknown> | undefined)?.[field[0]] === field[1]);
}

/** `areItems` says that they are all of an array's items, and so mostly other objects. */
export function isAnyStale(
    copies: unknown[],
    before: unknown,
    now: unknown,
    areItems: boolean,
    mayBeOwn: MayBeOwn,
): boolean {
    const telling = tellingFields(before, now);
    return copies.some((copy) => {
        if (areItems ? host.areAlike(copy, before) : hasMissedChange(copy, before, now)) return true;
        return telling.length > 0 && hasFields(copy, telling) && lacksChange(copy, before, now, mayBeOwn);
    });
}

/** What tells the object from others, given that other events may have changed all but its fixed fields. */
export function fixedPartOf(before: unknown, now: unknown, fixedFields: string[]): [string, unknown][] {
    return tellingFields(before, now).filter(([field]) => field === "id" || fixedFields.includes(field));
}

/** Whether a list of the copy begins with all that the object's had. One that has replaced it would hardly do so. */
export function hasGrownFrom(copy: unknown, before: unknown): boolean {
    if (isStruct(copy) && isStruct(before))
        return Object.keys(copy).some((field) => hasGrownFrom(copy[field], before[field]));
    if (!Array.isArray(copy) || !Array.isArray(before) || before.length === 0) return false;
    return copy.length > before.length && before.every((item, place) => host.areAlike(item, copy[place]));
}

export function areAllStale(copies: unknown[], before: unknown, now: unknown, mayBeOwn: MayBeOwn): boolean {
    return copies.length > 0 && copies.every((copy) => lacksChange(copy, before, now, mayBeOwn));
}

/** Searching an array for each of its items would use up the event. */
export class ItemsByField {
    #indexes = new Map<unknown[], Map<string, Map<unknown, unknown[]>>>();

    /** The items that the first of these fields, if there is one, does not rule out. */
    narrow(items: unknown[], fields: [string, unknown][]): unknown[] {
        if (!fields[0]) return items;
        const [name, value] = fields[0];
        const indexes = this.#indexes.get(items) ?? new Map<string, Map<unknown, unknown[]>>();
        let index = indexes.get(name);
        if (!index) {
            this.#indexes.set(items, indexes.set(name, (index = new Map<unknown, unknown[]>())));
            for (const item of items) {
                const its = (item as Record<string, unknown> | undefined)?.[name];
                if (!index.get(its)?.push(item)) index.set(its, [item]);
            }
        }
        return index.get(value) ?? [];
    }
}
