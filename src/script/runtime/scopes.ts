// A receive that nothing awaits would swallow a message. So each ends with its scopes: the handler, and the races that it
// is written in. It is suspended while a branch that called its function has lost, and nothing awaits that branch again.
import { Branch, type Member, type Receive } from "./branch.js";
import { host } from "./host.js";
import { addOnce, needsScopes } from "./journal.js";
import type { Replay } from "./replay.js";

/** Races and branches have the numbers after it. compiler/waits.ts has it too. */
export const wholeHandler = 0;

export class Scopes {
    /** The receives of the handler and of each race, until it has ended. */
    readonly #members = new Map<number, Member[]>([[wholeHandler, []]]);
    readonly #branches = new Map<number, Branch>();
    /** By race, the branches that it waits for. */
    readonly #raced = new Map<number, Set<Branch>>();
    /** The race whose arguments are being worked out. */
    #racing = wholeHandler;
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

    /** A branch that is still in its race when the next result comes has got over its abort, and can lose as any other. */
    noteResult(): void {
        for (const number of this.#aborted) if (!this.#branches.get(number)?.hasLost) this.#aborted.delete(number);
    }

    /** `begin` starts a race, and gives the receives in it this run's number. */
    race(begin: (race: number) => Promise<unknown>): Promise<unknown> {
        const [outer, race] = [this.#racing, ++this.#latest];
        const end = (): void => this.end(race);
        this.#members.set(race, []);
        this.#raced.set(race, new Set());
        this.#racing = race;
        try {
            const promise = begin(race);
            promise.then(end, end);
            return promise;
        } catch (error) {
            this.end(race, /*hasThrown=*/ true);
            throw error;
        } finally {
            this.#racing = outer;
        }
    }

    /** `begin` makes some of the race's promises, by calling the program's functions. */
    branch(race: number, begin: (branch: number) => unknown): unknown {
        const branch = new Branch(++this.#latest);
        this.#branches.set(branch.number, branch);
        this.#enter(race, branch);
        const result = this.within([branch.number], () => begin(branch.number));
        branch.follow(result);
        return result;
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
        for (const member of this.#members.get(scope) ?? []) this.#stop(member);
        this.#members.delete(scope);
        for (const branch of this.#raced.get(scope) ?? []) {
            branch.races.delete(scope);
            if (branch.races.size === 0) this.#suspend(branch);
        }
        this.#raced.delete(scope);
    }

    /**
     * Call this as a receive begins, and the result each time that it is about to listen, which says whether it may.
     * It is written in `races`, and `wholeHandler` is among those if a race takes it from a variable.
     */
    bind(races: number[], hasSignal: boolean): (receive: Receive) => boolean {
        const lastCancelled = this.#lastCancelled ?? -1;
        const isSpared = (scope: number): boolean => scope <= lastCancelled && !races.includes(wholeHandler);
        const own = [wholeHandler, ...races].map((scope) => ({
            scope,
            isBound: (): boolean => !isSpared(scope) || !this.#hasAllRules(),
        }));
        // A function that takes a signal expects to hear of its end.
        const callers = (hasSignal ? [] : this.#calling).flatMap((scope) => {
            const branch = this.#branches.get(scope);
            const followsAbort = this.#aborted.has(scope);
            const isBound = (): boolean =>
                !(followsAbort && this.#aborted.has(scope)) && !isSpared(scope) && this.#hasAllRules();
            return branch ? { branch, isBound } : [];
        });
        return (receive) => {
            if (own.some(({ scope, isBound }) => !this.#members.has(scope) && isBound())) return false;
            const loser = callers.find(({ branch, isBound }) => branch.hasLost && isBound());
            loser?.branch.suspended.push(receive);
            if (loser) return false;
            for (const { scope, isBound } of own) this.#members.get(scope)?.push({ receive, isBound });
            for (const { branch, isBound } of callers) branch.members.push({ receive, isBound });
            return true;
        };
    }

    #enter(race: number, branch: Branch): void {
        this.#raced.get(race)?.add(branch);
        branch.wake(race);
    }

    /** Returns whether it has ended the receive's call. */
    #stop({ receive: { call }, isBound }: Member): boolean {
        if (call === undefined || !this.replay.waits.isOpen(call) || !isBound()) return false;
        this.endReceive(call);
        return true;
    }

    /** Of a list that has the winner in it, only the receives that are themselves in that list are known to have lost. */
    #suspend(branch: Branch): void {
        const wake = (): void => this.#enter(this.#racing, branch);
        branch.hasLost = !branch.hasWon;
        for (const promise of branch.pending) this.#whenAwaited(promise, wake);
        for (const member of branch.members.splice(0)) {
            const { receive } = member;
            if ((branch.hasLost || branch.pending.has(receive.promise)) && this.#stop(member)) {
                branch.suspended.push(receive);
                // Outside a race, it may be the loser itself that has only now come to await it.
                this.#whenAwaited(receive.promise, () => {
                    if (this.#racing !== wholeHandler) wake();
                });
            } else if (receive.call !== undefined && this.replay.waits.isOpen(receive.call)) {
                branch.members.push(member);
            }
        }
    }

    /** `await`, `then` and `Promise.race` all read a promise's `constructor`. Only its first listener is kept. */
    #whenAwaited(promise: Promise<unknown>, listener: () => void): void {
        const get = (): unknown => {
            if (!this.replay.isInState) listener();
            return Promise;
        };
        host.markAsScratch(get);
        if (Object.getPrototypeOf(promise) === Promise.prototype)
            Reflect.defineProperty(promise, "constructor", { get });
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
