// A message for `ctx.receive` can come while the process's handlers wait for something else. It is then kept for the
// next receive of its type, by the rules of flow_store.hpp.
import type { WaitingHandler } from "../package/own.js";
import { host, type Outline, type TypeMark } from "./host.js";
import type { Journal } from "./journal.js";
import { findLostField, pack, unpack, type Packed } from "./packed.js";

type Kept = Pick<Journal, "message" | "enumerators" | "forms">;

export const isKeptMessage = (key: number): boolean => key < 0;

/** Otherwise it refuses the message. */
export function keepMessage(outline: Outline, type: TypeMark, message: unknown): void {
    const { name = "", enumerators = [], form = "" } = outline.recorded[type] ?? {};
    const kept: Kept = { message: pack(message), enumerators, forms: [form] };
    const refusal = host.keepMessage(name, JSON.stringify(kept));
    if (refusal !== undefined) host.refuse(refusal);
}

/** One replay passes over the kept messages once for each type, since none can come meanwhile. */
export class KeptMessages {
    readonly #oldest = new Map<string, number | undefined>();

    /** Its key. */
    oldest(name: string): number | undefined {
        if (!this.#oldest.has(name)) this.#oldest.set(name, host.findKept(name, undefined));
        return this.#oldest.get(name);
    }

    takeOldest(name: string): Packed {
        const key = this.oldest(name);
        if (key === undefined) throw new Error(`no ${name} is kept`);
        const { journal } = host.storeGet(host.flowsStore(), key) as WaitingHandler;
        host.storeDelete(host.flowsStore(), key);
        this.#oldest.set(name, host.findKept(name, key));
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
