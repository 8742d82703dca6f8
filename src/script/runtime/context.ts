// The context of a plain handler. Most of its methods are the host's own functions, so that they cost no call between.
import type { Zone } from "../package/index.js";
import { host, type TypeMark } from "./host.js";
import { protectTable } from "./variables.js";

export interface TableHandle {
    type: TypeMark;
}

const tablesRead = new Map<TypeMark, object>();

export function lineOf(parts: unknown[]): string {
    const showAnyway = (_field: string, value: unknown): unknown => {
        if (typeof value === "bigint") return String(value);
        return value instanceof Map || value instanceof Set ? [...value] : value;
    };
    const isData = (part: unknown): boolean => typeof part === "object" && !(part instanceof Error);
    return parts.map((part) => (isData(part) ? JSON.stringify(part, showAnyway) : String(part))).join(" ");
}

export function zone(name: string): Zone {
    host.zoneOffset(name, 0); // It throws if there is none.
    return {
        offsetAt: (time) => host.zoneOffset(name, time),
        toLocal: (time) => Number(time) + host.zoneOffset(name, time),
        toUtc: (local, choice) => host.zoneToUtc(name, local, choice === "latest"),
    };
}

function table({ type }: TableHandle): object {
    const known = tablesRead.get(type);
    if (known) return known;
    const value = host.table(type);
    protectTable(value);
    tablesRead.set(type, value);
    return value;
}

const { self, key, sender, caller, now, random, send, broadcast, emit, reply, replyTo, defer, refuse } = host;
const { after, at, every, afterDelivered, cancel, watch, exit } = host;

export const context = Object.freeze({
    ...{ self, key, sender, caller, now, random, zone, table, send, broadcast, emit, reply, replyTo, defer, refuse },
    ...{ after, at, every, afterDelivered, cancel, watch, exit },
    log: (...parts: unknown[]): void => host.log(lineOf(parts)),
});
