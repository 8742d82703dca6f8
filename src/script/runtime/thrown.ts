// What the function of `ctx.state` has thrown. A replay skips the function, and must throw the like.
import { host } from "./host.js";
import { isData, pack, unpack, type Packed } from "./packed.js";

/** It is part of a journal. */
export type Thrown =
    | { value: Packed }
    | { object: number }
    | { error: string; fields: [name: string, isEnumerable: boolean, value: Thrown][] };

const languages = { Error, AggregateError, EvalError, RangeError, ReferenceError, SyntaxError, TypeError, URIError };
const errorClasses = new Map<string, ErrorConstructor>(Object.entries(languages) as [string, ErrorConstructor][]);

/** For each of the module's variables, as it loads. */
export function noteErrorClass(name: string, value: unknown): void {
    const isErrorClass = typeof value === "function" && value.prototype instanceof Error;
    if (isErrorClass && !errorClasses.has(name)) errorClasses.set(name, value as ErrorConstructor);
}

/** Undefined if nothing like it could be made again. Objects other than errors go into `shared`, or else are copied. */
export function packThrown(thrown: unknown, shared?: object[]): Thrown | undefined {
    if (!(thrown instanceof Error)) {
        if (shared && typeof thrown === "object" && thrown) return { object: shared.push(thrown) - 1 };
        return isData(thrown) ? { value: pack(thrown) } : undefined;
    }
    const error = [...errorClasses].find(([, each]) => each.prototype === Object.getPrototypeOf(thrown))?.[0];
    const hasPrivateFields = host.partsOf(thrown).length > 2 * Object.keys(thrown).length;
    if (error === undefined || hasPrivateFields) return undefined;
    const fields: [string, boolean, Thrown][] = [];
    for (const [name, property] of Object.entries(Object.getOwnPropertyDescriptors(thrown))) {
        if (name === "stack") continue;
        const value = "value" in property ? packThrown(property.value, shared) : undefined;
        if (!value) return undefined;
        fields.push([name, property.enumerable === true, value]);
    }
    return { error, fields };
}

export function unpackThrown(thrown: Thrown, shared: object[], lackClass: (name: string) => never): unknown {
    if ("value" in thrown) return unpack(thrown.value);
    if ("object" in thrown) return shared[thrown.object];
    const error = Reflect.construct(Error, [], errorClasses.get(thrown.error) ?? lackClass(thrown.error));
    host.addPrivateMethods(error);
    for (const [name, enumerable, packed] of thrown.fields) {
        const value = unpackThrown(packed, shared, lackClass);
        Object.defineProperty(error, name, { value, enumerable, writable: true, configurable: true });
    }
    return error;
}
