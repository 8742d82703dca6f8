// Values as a journal holds them: JSON, with an array for whatever JSON lacks. Such an array begins with what it is.
// A journal outlasts deploys, so this form may only grow.

export type Packed = string | number | boolean | null | Packed[] | { [field: string]: Packed };

const typedArrays = {
    ...{ Int8Array, Uint8Array, Int16Array, Uint16Array, Int32Array, Uint32Array },
    ...{ BigInt64Array, BigUint64Array, Float32Array, Float64Array },
} as unknown as Record<string, new (items: unknown[]) => unknown>;

function mapFields<From, To>(object: Record<string, From>, convert: (value: From) => To): Record<string, To> {
    // The copy has each field already, so even one that is named "__proto__" is assigned as a field.
    const copy: Record<string, unknown> = { ...object };
    for (const field of Object.keys(object)) copy[field] = convert(object[field] as From);
    return copy as Record<string, To>;
}

/** The value has come from the host, so it is one that Tandem can store. */
export function pack(value: unknown): Packed {
    if (typeof value === "string" || typeof value === "boolean" || value === null) return value;
    if (typeof value === "number") {
        if (Object.is(value, -0)) return ["number", "-0"];
        return Number.isFinite(value) ? value : ["number", String(value)];
    }
    if (value === undefined) return ["undefined"];
    if (typeof value === "bigint") return ["bigint", String(value)];
    if (value instanceof Date) return ["Date", pack(value.getTime())];
    if (Symbol.iterator in (value as object))
        return [value.constructor.name, ...Array.from(value as Iterable<unknown>, pack)];
    return mapFields(value as Record<string, unknown>, pack);
}

export function unpack(packed: Packed): unknown {
    if (typeof packed !== "object" || packed === null) return packed;
    if (!Array.isArray(packed)) return mapFields(packed, unpack);
    const [kind, ...items] = packed.map(unpack) as [string, ...unknown[]];
    switch (kind) {
        case "Array":
            return items;
        case "undefined":
            return undefined;
        case "number":
            return Number(items[0]);
        case "bigint":
            return BigInt(items[0] as string);
        case "Date":
            return new Date(items[0] as number);
        case "Map":
            return new Map(items as [unknown, unknown][]);
        case "Set":
            return new Set(items);
        default:
            return new (typedArrays[kind] as new (items: unknown[]) => unknown)(items);
    }
}

/** The name of a field that `earlier` has somewhere, and `later` lacks there. Only those `among` count, if it is given. */
export function findLostField(earlier: Packed, later: Packed | undefined, among?: string[]): string | undefined {
    if (typeof earlier !== "object" || earlier === null) return undefined;
    for (const [field, value] of Object.entries(earlier)) {
        const kept = (later as Record<string, Packed | undefined>)[field];
        const counts = !among || (among.includes(field) && unpack(value) !== undefined);
        const lost = kept !== undefined ? findLostField(value, kept, among) : counts ? field : undefined;
        if (lost !== undefined) return lost;
    }
    return undefined;
}

const plainPrototypes = new Set<unknown>([null, Object.prototype]);
const collectionPrototypes = new Set<unknown>([Array.prototype, Map.prototype, Set.prototype]);
const leafPrototypes = new Set<unknown>([Date, ...Object.values(typedArrays)].map((each): unknown => each.prototype));

/** Whether `pack` and `unpack` give its like. */
export function isData(value: unknown, holders: unknown[] = []): boolean {
    if (typeof value !== "object" || value === null) return typeof value !== "function" && typeof value !== "symbol";
    const prototype: unknown = Object.getPrototypeOf(value);
    if (leafPrototypes.has(prototype)) return true;
    const isPlain = plainPrototypes.has(prototype);
    if ((!isPlain && !collectionPrototypes.has(prototype)) || holders.includes(value)) return false;
    const within = [...holders, value];
    return (isPlain ? Object.values(value) : [...(value as Iterable<unknown>)]).every((part) => isData(part, within));
}

/** Gives the host's copy of a value each field that its type left out and that is wanted. Returns whether there was any. */
export function addUndeclared(copy: unknown, original: unknown, isWanted: (value: unknown) => boolean): boolean {
    if (typeof copy !== "object" || copy === null || ArrayBuffer.isView(copy) || copy instanceof Set) return false;
    let hasAdded = false;
    if (copy instanceof Map) {
        for (const [key, value] of copy)
            hasAdded = addUndeclared(value, (original as Map<unknown, unknown>).get(key), isWanted) || hasAdded;
    } else if (Array.isArray(copy)) {
        copy.forEach(
            (item, place) => (hasAdded = addUndeclared(item, (original as unknown[])[place], isWanted) || hasAdded),
        );
    } else {
        for (const [field, value] of Object.entries(original as Record<string, unknown>)) {
            if (Object.hasOwn(copy, field)) {
                hasAdded = addUndeclared((copy as Record<string, unknown>)[field], value, isWanted) || hasAdded;
            } else if (value !== undefined && isWanted(value)) {
                Object.defineProperty(copy, field, { value, enumerable: true });
                hasAdded = true;
            }
        }
    }
    return hasAdded;
}
