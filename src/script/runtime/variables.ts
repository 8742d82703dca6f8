// Whatever an event writes to a module's variables is rewound with the engine's memory. So that nothing is forgotten in
// silence, those variables are frozen once the program has loaded.
import { host } from "./host.js";

const mayBeForgotten = new WeakSet();
const ownPrototypes = new Set<unknown>([null, Object.prototype, Array.prototype]);
const files: (() => Record<string, unknown>)[] = [];

const writingMethods = new Map<unknown, string[]>([
    [Map.prototype, ["set", "delete", "clear"]],
    [Set.prototype, ["add", "delete", "clear"]],
    [WeakMap.prototype, ["set", "delete"]],
    [WeakSet.prototype, ["add", "delete"]],
    [Date.prototype, Object.getOwnPropertyNames(Date.prototype).filter((name) => name.startsWith("set"))],
]);

export function scratch<Value extends object>(value: Value): Value {
    mayBeForgotten.add(value);
    return value;
}

/** The compiler ends each of the user's files with a call of this. */
export function keepVariables(read: () => Record<string, unknown>): void {
    files.push(read);
}

function isObject(value: unknown): value is object {
    return typeof value === "function" || (typeof value === "object" && value !== null);
}

function forbidMethods(object: object, methods: string[], name: string): void {
    const refuse = (): never => {
        throw new TypeError(`${name} is read-only`);
    };
    for (const method of methods) Object.defineProperty(object, method, { value: refuse });
}

/** An object of a package's class is left alone, since those often fill caches of their own. */
export function freeze(root: unknown, name: string): void {
    for (const unvisited = [root]; unvisited.length > 0;) {
        const value = unvisited.pop();
        if (!isObject(value) || mayBeForgotten.has(value)) continue;
        const isFunction = typeof value === "function";
        if (isFunction || ArrayBuffer.isView(value)) host.guard(value, name);
        const prototype: unknown = Object.getPrototypeOf(value);
        const methods = writingMethods.get(prototype);
        const isOwnClass = isFunction && value.prototype !== undefined && ownPrototypes.has(value.prototype);
        if (!methods && !isOwnClass && !ownPrototypes.has(prototype)) continue;
        mayBeForgotten.add(value); // It has been visited.
        if (methods && Object.isExtensible(value)) forbidMethods(value, methods, name);
        if (value instanceof Map || value instanceof Set) for (const entry of value.entries()) unvisited.push(...entry);
        for (const [key, property] of Object.entries(Object.getOwnPropertyDescriptors(value))) {
            if (!isFunction || key !== "prototype") unvisited.push(property.value);
        }
        Object.freeze(value);
    }
}

export function freezeVariables(): void {
    const variables = files.flatMap((read) => Object.entries(read()));
    for (const [, value] of variables) {
        if (typeof value === "function" && value.prototype !== undefined) ownPrototypes.add(value.prototype);
    }
    for (const [name, value] of variables) freeze(value, name);
    Object.freeze(globalThis);
}

/** The name of one of a handler's variables, and a function that reads it. */
export type Variable = [string, () => unknown];

/** How many more values this event may compare. Without a bound, the check could use up the work that it may do. */
let valuesLeft = 10_000;

/** What an object holds directly. No getter runs, and as in `freeze`, an object of a package's class is left alone. */
function contentsOf(object: object): unknown[] {
    if (object instanceof Date) return [object.getTime()];
    if (object instanceof Map) return [...object.keys(), ...object.values()];
    if (object instanceof Set) return [...object];
    if (Array.isArray(object) || ArrayBuffer.isView(object)) return Array.from(object as ArrayLike<unknown>);
    if (!ownPrototypes.has(Object.getPrototypeOf(object))) return [];
    const keys = Object.keys(object);
    return [...keys, ...keys.map((key): unknown => Object.getOwnPropertyDescriptor(object, key)?.value)];
}

function sizeOf(object: object): number {
    if (object instanceof Map || object instanceof Set) return object.size;
    return Array.isArray(object) || ArrayBuffer.isView(object) ? (object as unknown[]).length : 0;
}

function valueOf(read: () => unknown): unknown {
    try {
        return read();
    } catch {
        return undefined; // The handler has not yet come to its declaration.
    }
}

/** Returns a function that ends the event if one of the variables, or anything that it holds, has changed since. */
export function watchVariables(variables: Variable[]): () => void {
    const watched: [name: string, read: () => unknown[], before: unknown[]][] = [];
    const seen = new Set<object>();
    const watch = (name: string, read: () => unknown[]): void => {
        const before = read();
        valuesLeft -= before.length + 1;
        watched.push([name, read, before]);
    };
    for (const [name, read] of variables) watch(name, () => [valueOf(read)]);
    for (const [name, , values] of watched) {
        for (const value of values) {
            if (valuesLeft <= 0) break;
            if (typeof value !== "object" || value === null || seen.has(value) || mayBeForgotten.has(value)) continue;
            seen.add(value);
            if (sizeOf(value) <= valuesLeft) watch(name, () => contentsOf(value));
        }
    }
    return () => {
        for (const [name, read, before] of watched) {
            const after = read();
            if (after.length === before.length && after.every((value, at) => Object.is(value, before[at]))) continue;
            host.fail(`ctx.state changed ${name}, which would be forgotten at the next await. Return the value`);
        }
    };
}
