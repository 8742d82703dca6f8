// Once the module has loaded, the hash of each function that `ctx.state` may run comes to cover the values of the
// module's variables that it uses. Those never change afterwards.
import { host, type Code, type Constant, type Outline } from "./host.js";

const readers: Record<string, () => unknown> = {};

/** The compiler ends a file with a call of this. */
export function offerConstants(ofFile: typeof readers): void {
    Object.assign(readers, ofFile);
}

/** It stops before a getter, and the whole object then counts. */
function valueOf([key, ...path]: Constant): unknown {
    let value: unknown;
    try {
        value = readers[key]?.();
    } catch {
        return undefined; // It was only declared.
    }
    for (const name of path) {
        const property = Object.getOwnPropertyDescriptor(value ?? {}, name);
        if (!property || !("value" in property)) break;
        value = property.value;
    }
    return value;
}

export function hashConstants({ callbacks, stateUses }: Outline): void {
    const known = new Map<unknown, number>();
    const hashOfValue = (value: unknown): unknown =>
        known.get(value) ?? known.set(value, host.hashOfWhole(value)).get(value);
    const hashOf = ({ code, constants }: Code): number =>
        host.hashOfWhole([code, ...constants.map(valueOf).map(hashOfValue)]);
    const setHash = (hash: number, place: number): void =>
        host.setHashOfCallback(place, (hash & ~1) | Number(callbacks[place]?.isInner));
    // A constant may hold such a function in turn, which then counts by its text.
    callbacks.map(({ code }) => host.hashOfWhole(code)).forEach(setHash);
    callbacks.map(hashOf).forEach(setHash);
    for (const use of Object.values(stateUses))
        if (use.constants.length > 0) use.code = hashOf(use).toString(36).padStart(6, "0");
}
