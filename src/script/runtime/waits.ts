// One replay's asks, sleeps and receives that have no result yet, and the ways in which they end early.
import { host, type Digest, type TypeMark } from "./host.js";
import { addOnce, needsSharing, type Call, type Failure, type Result } from "./journal.js";
import { takeKeptMessage } from "./kept_messages.js";
import type { Replay } from "./replay.js";
import type { AbortSignal } from "./signals.js";

export class AskError extends Error {
    override name = "AskError";
    constructor(
        readonly kind: Exclude<Failure["kind"], "cancelled"> | "aborted",
        message: string,
        readonly mayHaveTakenEffect = kind !== "refused",
    ) {
        super(message);
    }
}

export class Cancelled extends Error {
    override name = "Cancelled";
    constructor(
        message: string,
        readonly mayHaveTakenEffect = false,
    ) {
        super(message);
    }
}

export interface Awaited {
    flow: number;
    call: number;
}

export interface Wait {
    what: string;
    /** Undefined for a sleep. */
    result?: TypeMark;
    /** Returns the id of the wait's timer. */
    begin: (awaited: Awaited) => number;
    given?: () => Digest;
    signal: AbortSignal | undefined;
    /** Of a receive: the number of the race that it is written in, or zero. */
    race?: number;
}

export const isReceive = ({ what }: Call): boolean => what.startsWith("receive ");
const isAsk = ({ what }: Call): boolean => what.startsWith("ask ");

export function closeCall(call: Call): void {
    delete call.awaits;
    delete call.timer;
    delete call.since;
}

/** Ends the call at the node too, and returns whether it may have taken effect. */
export function endCall(call: Call, awaited: Awaited): boolean {
    const { timer } = call;
    closeCall(call);
    if (isAsk(call) || timer === undefined) return host.endAsk(timer ?? 0, awaited) && isAsk(call);
    host.cancel({ id: BigInt(timer) });
    return false;
}

function errorFor(what: string, { kind, why, hadNoEffect }: Failure): Error {
    if (kind === "cancelled") return new Cancelled(`${what}: ${why}`, !hadNoEffect);
    return new AskError(kind, `${what}: ${why}`, hadNoEffect ? false : undefined);
}

export class Waits {
    /** By the place of each call in the journal. */
    readonly #open = new Map<number, (result: Result) => void>();
    readonly #racing = new Map<number, number[]>();
    #failures: Map<number, Failure> | undefined;

    constructor(private readonly replay: Replay) {}

    begin(wait: Wait): Promise<unknown> {
        const { replay } = this;
        const { what, result: type, signal, race } = wait;
        if (replay.isInState) host.fail("the function that is given to ctx.state cannot wait");
        if (signal?.aborted) return Promise.reject(this.#aborted(what, signal, false));
        const number = replay.callsMade;
        const call = replay.once(what, (made) => this.#make(wait, made, number), wait.given);
        if (call.value !== undefined) return Promise.resolve(replay.recall(type as TypeMark, call.value));
        if (race) this.#racing.set(race, [...(this.#racing.get(race) ?? []), number]);
        // The error is made here, so that it has the line of the call.
        const failure = this.#failureOf(number);
        const error = failure && errorFor(what, failure);
        return new Promise((resolve, reject) => {
            const abort = (): void => {
                if (replay.isInState) host.fail("the function that is given to ctx.state cannot abort a wait");
                if (!this.#open.delete(number)) return;
                const ending = replay.once(`abort of ${what}`, (made) => (made.value = this.#end(number)));
                reject(this.#aborted(what, signal, ending.value === true));
            };
            signal?.addEventListener("abort", abort);
            this.#open.set(number, ({ value }) => {
                signal?.removeEventListener("abort", abort);
                if (error) reject(error);
                else resolve(type === undefined ? undefined : replay.recall(type, value));
            });
        });
    }

    give(result: Result): void {
        for (const { call } of [result, ...(result.others ?? [])]) {
            const resume = this.#open.get(call);
            this.#open.delete(call);
            resume?.(result);
        }
    }

    /** The promise is that of the race with this number, whose receives have just begun. */
    endWith(race: number, promise: Promise<unknown>): void {
        const numbers = this.#racing.get(race) ?? [];
        this.#racing.delete(race);
        const withdraw = (): void => numbers.forEach((number) => this.#withdraw(number));
        promise.then(withdraw, withdraw);
    }

    /** For a handler that has ended, and so would drop what they took. */
    withdrawReceives(): void {
        for (const number of this.#open.keys()) {
            if (isReceive(this.replay.journal.calls[number] as Call)) this.#withdraw(number);
        }
    }

    /** A deploy must not leave a call open that nothing waits for, nor the reverse. */
    requireSameOpenCalls(): void {
        this.replay.journal.calls.forEach((call, number) => {
            if (this.#open.has(number) !== (call.awaits !== undefined))
                this.replay.stray(`it ${call.awaits ? "no longer waits" : "now still waits"} for "${call.what}"`);
        });
    }

    #make({ result: type, begin, race }: Wait, call: Call, number: number): void {
        const { replay } = this;
        if (race !== undefined) {
            addOnce(replay.journal.enumerators, needsSharing);
            call.value = takeKeptMessage(replay, type as TypeMark);
            if (call.value !== undefined) return;
        }
        call.timer = begin({ flow: replay.id, call: number });
        call.awaits = type === undefined ? true : replay.nameOf(type);
        if (race !== undefined) call.since = host.now();
    }

    #end(number: number): boolean {
        return endCall(this.replay.journal.calls[number] as Call, { flow: this.replay.id, call: number });
    }

    /** Its promise never settles. */
    #withdraw(number: number): void {
        if (this.#open.delete(number) && this.replay.isLive) this.#end(number);
    }

    #aborted(what: string, signal: AbortSignal | undefined, mayHaveTakenEffect: boolean): Error {
        const error = new AskError("aborted", `${what}: its signal was aborted`, mayHaveTakenEffect);
        return Object.assign(error, { cause: signal?.reason });
    }

    #failureOf(call: number): Failure | undefined {
        this.#failures ??= new Map(
            this.replay.journal.results
                .flatMap((result) => [result, ...(result.others ?? [])])
                .flatMap((each) => (each.failure ? [[each.call, each.failure] as const] : [])),
        );
        return this.#failures.get(call);
    }
}
