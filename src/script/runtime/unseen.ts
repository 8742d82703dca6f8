// A result of `ctx.state` carries the fields that its type lacks, so that writing it back loses none. The handler cannot
// see those, so where it stores the result in a place of the narrow type, they are left out and not refused.
import { host } from "./host.js";
import { addUndeclared } from "./packed.js";

function jsonOf(object: object): string | undefined {
    try {
        return JSON.stringify(object);
    } catch {
        return undefined; // It holds a bigint, or itself.
    }
}

export class UnseenFields {
    #results: [declared: unknown, whole: unknown][] = [];
    #values = new Map<string, Set<unknown>>();
    /** The objects that have such fields. Few handlers need their JSON, so they wait here until one does. */
    #holders = new Set<object>();
    #jsonOfHolders = new Set<string | undefined>();

    add(declared: unknown, whole: unknown): void {
        this.#results.push([declared, whole]);
    }

    has(name: string, value: unknown, holder: object): boolean {
        for (const [declared, whole] of this.#results.splice(0)) {
            addUndeclared(declared, whole, (found, field, itsHolder) => {
                this.#values.set(field, (this.#values.get(field) ?? new Set()).add(found));
                this.#holders.add(itsHolder);
                return false;
            });
        }
        const values = this.#values.get(name);
        return values !== undefined && (values.has(value) || this.#isCopyByJson(holder));
    }

    /** All of its fields count. One that alone is equal, such as an empty list, may be the handler's own. */
    #isCopyByJson(object: object): boolean {
        for (const holder of this.#holders) this.#jsonOfHolders.add(jsonOf(holder));
        this.#holders.clear();
        const json = jsonOf(object);
        return json !== undefined && this.#jsonOfHolders.has(json) && host.areAlike(object, JSON.parse(json));
    }
}
