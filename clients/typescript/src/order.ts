// Keeps the inputs to one process in order, whether they have keys or get numbers. Neither kind says anything to the
// cluster about the other, so a run of one kind leaves only when the run before it has its outcomes. Does no I/O.
import type { TandemError } from "./error.js";
import { Keyed } from "./keyed.js";
import { type Answer, type Input, type Lines, Numbering } from "./numbering.js";
import type { Producer } from "./producer.js";

export class Order {
    private readonly numbering: Numbering;
    private readonly keyed: Keyed;
    /** From the first input that is of another kind than those under way. */
    private waiting: Input[] = [];

    constructor(process: string, producer: Producer) {
        this.numbering = new Numbering(process, producer);
        this.keyed = new Keyed(process);
    }

    get isEmpty(): boolean {
        return this.underWay.size === 0;
    }

    /** When the first input was found to have a deferred reply, if that is awaited. */
    get deferredAt(): number | undefined {
        return this.underWay.deferredAt;
    }

    add(input: Input): void {
        if (this.waiting.length > 0 || !this.admit(input)) this.waiting.push(input);
    }

    /** The next lines of a batch, at least one. Until they are settled, the same ones are taken again. */
    take(mostLines: number, mostBytes: number): Lines {
        return this.underWay.take(mostLines, mostBytes);
    }

    /** Takes the answers to the lines in flight, where a missing one is unknown. Returns whether there was progress. */
    settle(answers: readonly Answer[], nowMs: number): boolean {
        const hasProgress = this.underWay.settle(answers, nowMs);
        const admitted = this.waiting.findIndex((input) => !this.admit(input));
        if (admitted !== 0) this.waiting = admitted < 0 ? [] : this.waiting.slice(admitted);
        return hasProgress;
    }

    /** Rejects every input. */
    giveUp(error: TandemError): void {
        this.underWay.giveUp(error);
        for (const input of this.waiting.splice(0)) input.reject(error);
    }

    private get underWay(): Numbering | Keyed {
        return this.keyed.size > 0 ? this.keyed : this.numbering;
    }

    private admit(input: Input): boolean {
        if (this.keyed.shutOutStrays()) return false;
        if (input.key !== undefined) this.numbering.shutOutStrays();
        const [own, other] = input.key === undefined ? [this.numbering, this.keyed] : [this.keyed, this.numbering];
        if (other.size > 0) return false;
        own.add(input);
        return true;
    }
}
