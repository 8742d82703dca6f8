// Puts the exchanges of sharing.hpp into a handler's journal, and takes them out again in a replay.
import { Filling, host, type StateUse } from "./host.js";
import { addOnce, findChangedField, needsNewExchanges, packDigest, type Call, type Result } from "./journal.js";
import type { Replay } from "./replay.js";

export class Sharing {
    /** What each of this event's exchanges belongs to. */
    readonly #owners: (Call | Result)[] = [];
    readonly #uses = new Map<Call | Result, StateUse>();

    constructor(private readonly replay: Replay) {}

    /** Returns the exchange's result. `use` is the function that the replay skips. */
    repeat(exchange: string | null | undefined, use?: object): unknown {
        if (!exchange && !this.replay.rehearsal) return undefined;
        try {
            return host.replayExchange(exchange ?? "", use);
        } catch (error) {
            return this.replay.stray((error as Error).message);
        }
    }

    /** The replay has come to where an event ended, with so many results. */
    passEnding(results: number): void {
        const { journal, rehearsal } = this.replay;
        this.repeat(journal.endings?.[results]);
        if (!rehearsal) return;
        const written = journal.writes?.[results] ?? [-1, ""];
        if (findChangedField(journal, written, host.digestWrites(), (path) => path === "") !== undefined)
            this.replay.stray("before a wait that it has reached, it now writes otherwise to an object that it shares");
        host.rehearseEvent(journal.shared?.[results + 1] ?? []);
    }

    /** No deploy converts what the process has put into the handler's objects, any more than a result. */
    beginRehearsal(): void {
        const { journal, handler, rehearsal } = this.replay;
        for (const [field, facts] of Object.entries(journal.filledFrom ?? {})) {
            const now = new Set(handler.facts[field]?.split(" "));
            if (rehearsal?.rewrittenFields?.includes(field))
                this.replay.stray(`the process has filled its objects, and the hook may change what ${field} means`);
            if (facts !== "" && !facts.split(" ").every((fact) => now.has(fact)))
                this.replay.stray(`the process has filled its objects, and what came from ${field} may no longer fit`);
        }
        host.rehearseEvent(journal.shared?.[0] ?? []);
    }

    /** For each `ctx.state`, whether it was run or skipped. */
    pass(call: Call, use: StateUse): void {
        this.#uses.set(call, use);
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
        this.#noteWrites();
        this.#noteFillings();
        journal.holdsObjects = host.holdsAny(id) || undefined;
        if (host.hasNewExchanges()) addOnce(journal.enumerators, needsNewExchanges);
        if (host.hasHadObjects()) this.replay.noteType(handler.state);
    }

    #noteWrites(): void {
        const { journal } = this.replay;
        const [shared, written] = [host.listShared(), packDigest(journal, host.digestWrites())];
        if (shared.length > 0) (journal.shared ??= [])[journal.results.length] = shared;
        if (written) (journal.writes ??= [])[journal.results.length] = written;
    }

    #noteFillings(): void {
        const { journal, handler } = this.replay;
        const fillings = host.listFillings();
        if (fillings.every((filling) => filling === Filling.nothing)) return;
        this.#owners.forEach((owner, place) => {
            const { enumerators = [] } = this.#uses.get(owner) ?? {};
            if (fillings[place] !== Filling.nothing && enumerators.length > 0) Object.assign(owner, { enumerators });
        });
        this.replay.noteAnyStoredType();
        // A value may have come by way of any object that the handler has got or stored.
        const uses = [...new Set([...this.#uses].flatMap(([{ exchange }, use]) => (exchange ? use : [])))];
        const filledFrom = (journal.filledFrom ??= {});
        for (const [field, facts] of Object.entries(handler.facts)) {
            if (!uses.some(({ reads }) => reads?.includes(field) ?? true)) continue;
            filledFrom[field] = fillings.includes(Filling.unconverted) || filledFrom[field] ? facts : "";
        }
    }
}
