// Whatever an event writes to a module's variables is rewound with the engine's memory. The host notices every such
// write, but only when the event ends. Plain data is therefore frozen too, so that the error has the line of the write.
import { host } from "./host.js";
import { noteErrorClass } from "./thrown.js";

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
    host.markAsScratch(value);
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

/** An object of a package's class is left alone, since `scratchPackage` may let it change. */
function freeze(root: unknown, name: string): void {
    for (const unvisited = [root]; unvisited.length > 0;) {
        const value = unvisited.pop();
        if (!isObject(value) || mayBeForgotten.has(value)) continue;
        const isFunction = typeof value === "function";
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

export function protectTable(value: unknown): void {
    freeze(value, "a table");
    host.watchTable(value);
}

/** Returns each one's name, and then its value. */
export function freezeVariables(): unknown[] {
    const variables = files.flatMap((read) => Object.entries(read()));
    for (const [name, value] of variables) {
        noteErrorClass(name, value);
        if (typeof value === "function" && value.prototype !== undefined) ownPrototypes.add(value.prototype);
    }
    for (const [name, value] of variables) freeze(value, name);
    Object.freeze(globalThis);
    return variables.flat();
}
