// A result of `ctx.state` carries the fields that its type lacks, so that writing it back loses none. The handler cannot
// see those, so where it stores the result in a place of the narrow type, they are left out and not refused.
import { addUndeclared } from "./packed.js";

export class UnseenFields {
    #results: [declared: unknown, whole: unknown][] = [];
    #values: Map<string, Set<unknown>> | undefined;

    add(declared: unknown, whole: unknown): void {
        this.#results.push([declared, whole]);
    }

    has(name: string, value: unknown): boolean {
        const values = (this.#values ??= new Map<string, Set<unknown>>());
        for (const [declared, whole] of this.#results.splice(0)) {
            addUndeclared(declared, whole, (found, field) => {
                values.set(field, (values.get(field) ?? new Set()).add(found));
                return false;
            });
        }
        return values.get(name)?.has(value) ?? false;
    }
}
