// Puts the exchanges of sharing.hpp into a handler's journal, and takes them out again in a replay.
import { host } from "./host.js";
import type { Call, Result } from "./journal.js";
import type { Replay } from "./replay.js";

export class Sharing {
    /** What each of this event's exchanges belongs to. */
    readonly #owners: (Call | Result)[] = [];

    constructor(private readonly replay: Replay) {}

    /** Returns the exchange's result. `use` is the function that the replay skips. */
    repeat(exchange: string | null | undefined, use?: object): unknown {
        if (!exchange) return undefined;
        try {
            return host.replayExchange(exchange, use);
        } catch (error) {
            return this.replay.stray((error as Error).message);
        }
    }

    /** The replay has come to where an event ended, with so many results. */
    passEnding(results: number): void {
        this.repeat(this.replay.journal.endings?.[results]);
    }

    /** The handler is about to get this result. */
    resume(result: Result): void {
        if (!this.replay.isLive) this.repeat(result.exchange);
        else if (host.rejoin(this.replay.id)) this.#owners.push(result);
    }

    call<Outcome>(call: Call, use: object, callIt: (process: object) => Outcome): Outcome {
        this.#owners.push(call);
        return host.callWithProcess(use, callIt);
    }

    /** This completes the journal. */
    save(): void {
        const { id, journal, handler, isWaiting, hasExited } = this.replay;
        if (this.#owners.length === 0) return;
        if (!isWaiting || hasExited) {
            host.saveProcess();
            return;
        }
        const exchanges = host.saveToWait(id);
        const ending = exchanges.pop();
        if (ending) (journal.endings ??= [])[journal.results.length] = ending;
        this.#owners.forEach((owner, place) => (owner.exchange = exchanges[place] || undefined));
        journal.holdsObjects = host.holdsAny(id) || undefined;
        if (host.hasHadObjects()) this.replay.noteType(handler.state);
    }
}
