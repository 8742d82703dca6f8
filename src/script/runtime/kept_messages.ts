// A message for `ctx.receive` can come while the process's handlers wait for something else. It is then kept for the
// next receive of its type. Those lie among the waiting handlers, under negative keys in the order of their coming.
import type { WaitingHandler } from "../package/own.js";
import { host, type Outline, type TypeMark } from "./host.js";
import type { Journal } from "./journal.js";
import { findLostField, pack, unpack, type Packed } from "./packed.js";

type Kept = Pick<Journal, "message" | "enumerators" | "forms">;

const mostKept = 1000;
/** A receive reads them all, within one event's memory and fuel. */
const mostKib = 8 * 1024;
const firstKey = -(2 ** 52);

/** A key ends with its message's size, so that the sizes can be added up without reading the messages. */
const kibAt = (key: number): number => (key - firstKey) % mostKib;

const labelOf = (name: string): string => `(kept ${name})`;
export const isKeptMessage = (key: number): boolean => key < 0;

function* keptKeys(): Generator<number> {
    const store = host.flowsStore();
    let key = host.storeNext(store, undefined, true, false) as number | undefined;
    for (; key !== undefined && isKeptMessage(key); key = host.storeNext(store, key, false, false) as typeof key)
        yield key;
}

/** Otherwise it refuses the message. */
export function keepMessage(outline: Outline, type: TypeMark, message: unknown): void {
    const store = host.flowsStore();
    const { name = "", enumerators = [], form = "" } = outline.recorded[type] ?? {};
    const keys = [...keptKeys()];
    const kept: Kept = { message: pack(message), enumerators, forms: [form] };
    const journal = JSON.stringify(kept);
    const kib = Math.floor(journal.length / 1024);
    if (keys.length === host.storeSize(store)) {
        host.refuse(`no handler is waiting for ${name}`);
    } else if (keys.length >= mostKept) {
        host.refuse(`the process already keeps ${mostKept} messages that no handler has received yet`);
    } else if (keys.reduce((sum, key) => sum + kibAt(key), kib) >= mostKib) {
        host.refuse(`the process can keep only ${mostKib / 1024} MiB of messages that no handler has received yet`);
    } else {
        const last = keys.at(-1) ?? firstKey;
        host.storeSet(store, last - kibAt(last) + mostKib + kib, { handler: labelOf(name), journal });
    }
}

/** The keys of the kept messages of each type, the oldest first. One replay reads them once, since none can come. */
export class KeptMessages {
    readonly #keys = new Map<string, number[]>();

    constructor() {
        for (const key of keptKeys()) {
            const { handler } = host.storeGet(host.flowsStore(), key) as WaitingHandler;
            if (this.#keys.get(handler)?.push(key) === undefined) this.#keys.set(handler, [key]);
        }
    }

    oldest(name: string): number | undefined {
        return this.#keys.get(labelOf(name))?.[0];
    }

    takeOldest(name: string): Packed {
        const key = this.#keys.get(labelOf(name))?.shift();
        if (key === undefined) throw new Error(`no ${name} is kept`);
        const { journal } = host.storeGet(host.flowsStore(), key) as WaitingHandler;
        host.storeDelete(host.flowsStore(), key);
        return (JSON.parse(journal) as Kept).message;
    }
}

/** As for what a journal holds, no deploy converts it. */
export function rehearseKeptMessage(outline: Outline, process: number, key: number, hookedMessages: string[]): void {
    const { handler, journal } = host.storeGet(host.flowsStore(), key) as WaitingHandler;
    const { message, enumerators, forms = [] } = JSON.parse(journal) as Kept;
    const name = handler.slice("(kept ".length, -1);
    const strand = (how: string): never =>
        host.fail(`a ${name} that no handler has received yet would be stranded: ${how}`);
    const type =
        outline.processes[process]?.receives.find((each) => outline.recorded[each]?.name === name) ??
        strand("the class no longer receives it");
    if (hookedMessages.includes(name) || forms.some((form) => outline.hookedForms.includes(form)))
        strand("it would miss its hook");
    const moved = enumerators.find((each) => !outline.recorded[type]?.enumerators.includes(each));
    if (moved !== undefined) strand(`it needs ${moved}`);
    const misfit = host.findMisfit(type, unpack(message));
    if (misfit !== undefined) strand(`it no longer fits: ${misfit.trim()}`);
    const lost = findLostField(message, pack(host.copy(type, unpack(message))));
    if (lost !== undefined) strand(`its type no longer has the field ${lost}`);
}
