// A receive that nothing awaits would swallow a message. So each ends with its scopes: the handler, the races that it is
// written in, and the branches of races that called its function. A branch ends only if it loses its race.
import { addOnce, needsScopes } from "./journal.js";
import type { Replay } from "./replay.js";

/** Races and branches have the numbers after it. compiler/waits.ts has it too. */
export const wholeHandler = 0;

interface Member {
    call: number;
    /** Whether this scope ends it. The reason for a function is in `#hasAllRules`. */
    isBound: () => boolean;
}

export class Scopes {
    /** The receives of each that has not ended. */
    readonly #members = new Map<number, Member[]>([[wholeHandler, []]]);
    /** By race, the branches whose promises have not settled. */
    readonly #pending = new Map<number, Set<number>>();
    /** The branches whose code is running. */
    #calling: number[] = [];
    /** Those in which a signal has ended a wait. What they receive afterwards is part of their cleaning up. */
    readonly #aborted = new Set<number>();
    #latest = wholeHandler;
    /** The last that began before a cancellation. */
    #lastCancelled: number | undefined;
    #isOf070: boolean | undefined;

    constructor(
        private readonly replay: Replay,
        private readonly endReceive: (call: number) => void,
    ) {}

    get wasCancelled(): boolean {
        return this.#lastCancelled !== undefined;
    }

    /** A receive that begins from now on is part of some `catch` or `finally`, which no other branch may cut short. */
    noteCancellation(): void {
        this.#lastCancelled = this.#latest;
    }

    /** `begin` starts a race, and gives the receives in it this run's number. */
    race(begin: (race: number) => Promise<unknown>): Promise<unknown> {
        const race = ++this.#latest;
        const end = (): void => this.end(race);
        this.#members.set(race, []);
        this.#pending.set(race, new Set());
        try {
            const promise = begin(race);
            promise.then(end, end);
            return promise;
        } catch (error) {
            this.end(race, /*hasThrown=*/ true);
            throw error;
        }
    }

    /** `begin` makes one of the race's promises, by calling the program's functions. What the winner has made goes on. */
    branch(race: number, begin: (branch: number) => unknown): unknown {
        const branch = ++this.#latest;
        const release = (): void => void this.#pending.get(race)?.delete(branch);
        this.#members.set(branch, []);
        this.#pending.get(race)?.add(branch);
        const promise = this.within([branch], () => begin(branch));
        if (promise instanceof Promise) promise.then(release, release);
        else release();
        return promise;
    }

    /** The waits that `run` begins belong to these branches. */
    within(branches: number[], run: () => unknown): unknown {
        const outer = this.#calling;
        this.#calling = [...outer, ...branches];
        try {
            return run();
        } finally {
            this.#calling = outer;
        }
    }

    /** Call this as a wait with a signal begins, and the result if that signal ends it. */
    watchForAbort(): () => void {
        const branches = this.#calling;
        return () => branches.forEach((branch) => this.#aborted.add(branch));
    }

    end(scope: number, hasThrown = false): void {
        if (hasThrown && !this.#hasAllRules()) return;
        for (const { call, isBound } of this.#members.get(scope) ?? []) {
            if (this.replay.waits.isOpen(call) && isBound()) this.endReceive(call);
        }
        this.#members.delete(scope);
        for (const loser of this.#pending.get(scope) ?? []) this.end(loser);
        this.#pending.delete(scope);
    }

    /**
     * Undefined if a scope of the receive has already ended. Otherwise call the result once the receive has begun.
     * It is written in `races`, and `wholeHandler` is among those if a race takes it from a variable.
     */
    admit(races: number[], hasSignal: boolean): ((call: number) => void) | undefined {
        const own = [wholeHandler, ...races];
        // A function that takes a signal expects to hear of its end.
        const scopes = hasSignal ? own : [...own, ...this.#calling.filter((branch) => !this.#aborted.has(branch))];
        const lastCancelled = this.#lastCancelled ?? -1;
        const isBoundTo = (scope: number) => (): boolean => {
            const isSpared = scope <= lastCancelled && !races.includes(wholeHandler);
            return own.includes(scope) ? !isSpared || !this.#hasAllRules() : !isSpared && this.#hasAllRules();
        };
        if (scopes.some((scope) => !this.#members.has(scope) && isBoundTo(scope)())) return undefined;
        return (call) => {
            for (const scope of scopes) this.#members.get(scope)?.push({ call, isBound: isBoundTo(scope) });
        };
    }

    /**
     * A module of 0.7.0 ended a receive only with the handler and with the settled races that it is written in. Ask this
     * only where that makes a difference. A handler that passed such a point in that module keeps those rules, and any
     * other can go back to that module until it comes to one.
     */
    #hasAllRules(): boolean {
        const { isLive, journal } = this.replay;
        this.#isOf070 ??= !isLive && !journal.enumerators.includes(needsScopes);
        if (!this.#isOf070) addOnce(journal.enumerators, needsScopes);
        return !this.#isOf070;
    }
}
