// One replay's asks, sleeps and receives that have no result yet, and the ways in which they end early.
import type { Receive } from "./branch.js";
import { host, type Digest, type TypeMark } from "./host.js";
import { addOnce, needsSharing, type Call, type Failure, type Result } from "./journal.js";
import { KeptMessages } from "./kept_messages.js";
import type { Replay } from "./replay.js";
import { Scopes } from "./scopes.js";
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

type Given = Pick<Result, "call" | "value" | "others">;

interface Settlers {
    resolve: (value: unknown) => void;
    reject: (error: Error) => void;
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
    /** Of a receive: the races that it is written in. */
    races?: number[];
}

/** `Promise.any` wraps the errors of its promises. */
export function isCancellation(error: unknown): boolean {
    return error instanceof Cancelled || (error instanceof AggregateError && error.errors.some(isCancellation));
}

export const isReceive = ({ what }: Call): boolean => what.startsWith("receive ");
export const isAsk = ({ what }: Call): boolean => what.startsWith("ask ");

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
    // protocol/call_failures.hpp has this text too.
    const isClearRefusal = kind === "refused" && !why.endsWith("(the call may have taken effect)");
    return new AskError(kind, `${what}: ${why}`, !hadNoEffect && !isClearRefusal);
}

export class Waits {
    readonly scopes: Scopes;
    /** By the place of each call in the journal. */
    readonly #open = new Map<number, (result: Given) => void>();
    /** The receives that took a kept message in an earlier event, and have yet to get it again. The oldest is last. */
    readonly #served: [key: number, call: number][] = [];
    /** By type, this event's receives, for which a kept message may be there. One that comes later is not kept. */
    readonly #newReceives = new Map<TypeMark, number[]>();
    readonly #kept = new KeptMessages();
    #failures: Map<number, Failure> | undefined;

    constructor(private readonly replay: Replay) {
        // Nothing would use what it took, so its promise does not settle.
        this.scopes = new Scopes(replay, (number) => {
            this.#open.delete(number);
            if (replay.isLive) this.#end(number);
        });
    }

    isOpen(call: number): boolean {
        return this.#open.has(call);
    }

    begin(wait: Wait): Promise<unknown> {
        const { signal, races } = wait;
        if (this.replay.isInState) host.fail("the function that is given to ctx.state cannot wait");
        const mayListen = races && this.scopes.bind(races, signal !== undefined);
        const noteAbort = signal && this.scopes.watchForAbort();
        const settlers = {} as Settlers;
        const promise = new Promise((resolve, reject) => Object.assign(settlers, { resolve, reject }));
        const receive: Receive = {
            promise,
            listen: () => {
                if (!mayListen || mayListen(receive)) receive.call = this.#listen(wait, settlers, noteAbort);
            },
        };
        receive.listen();
        return promise;
    }

    /** Returns the place of its call in the journal, if it has made one. */
    #listen(wait: Wait, { resolve, reject }: Settlers, noteAbort: (() => void) | undefined): number | undefined {
        const { replay } = this;
        const { what, result: type, signal } = wait;
        if (signal?.aborted) {
            noteAbort?.();
            reject(this.#aborted(what, signal, false));
            return undefined;
        }
        const number = replay.callsMade;
        const { keptAt } = replay.once(what, (made) => this.#make(wait, made, number), wait.given);
        if (keptAt !== undefined) this.#noteServed(keptAt, number);
        // The error is made here, so that it has the line of the call.
        const failure = this.#failureOf(number);
        const error = failure && errorFor(what, failure);
        const abort = (): void => {
            if (replay.isInState) host.fail("the function that is given to ctx.state cannot abort a wait");
            if (!this.#open.delete(number)) return;
            noteAbort?.();
            const ending = replay.once(`abort of ${what}`, (made) => (made.value = this.#end(number)));
            reject(this.#aborted(what, signal, ending.value === true));
        };
        // Through it, the digest of a signal would have the results that this replay has yet to come to.
        if (signal) host.markAsScratch(abort);
        signal?.addEventListener("abort", abort);
        this.#open.set(number, ({ value }) => {
            signal?.removeEventListener("abort", abort);
            if (error) reject(error);
            else resolve(type === undefined ? undefined : replay.recall(type, value));
        });
        return number;
    }

    give(result: Given): void {
        this.scopes.noteResult();
        if (result.others) this.scopes.noteCancellation();
        for (const { call } of [result, ...(result.others ?? [])]) {
            const resume = this.#open.get(call);
            this.#open.delete(call);
            resume?.(result);
        }
    }

    /**
     * Gives the oldest kept message that a receive waits for, if there is one. The handler must have run as far as it
     * can, or a receive that is about to lose its race would take a message.
     */
    giveKeptMessage(): boolean {
        const { replay } = this;
        const number = replay.isLive ? this.#takeKeptMessage() : this.#served.pop()?.[1];
        if (number === undefined) return false;
        const { what, value } = replay.journal.calls[number] as Call;
        if (!this.#open.has(number)) replay.stray(`it no longer waits for "${what}", which has taken a message`);
        this.give({ call: number, value });
        return true;
    }

    /** No call may be open that nothing waits for, nor the reverse. */
    requireSameOpenCalls(): void {
        this.replay.journal.calls.forEach((call, number) => {
            if (this.#open.has(number) !== (call.awaits !== undefined))
                this.replay.stray(`it ${call.awaits ? "no longer waits" : "now still waits"} for "${call.what}"`);
        });
    }

    #make({ result: type, begin, races }: Wait, call: Call, number: number): void {
        const { replay } = this;
        const received = races && type;
        if (received !== undefined && !replay.handler.receives.includes(received))
            host.fail(`its class does not accept ${replay.nameOf(received)}. Receive it on a Flow of that class`);
        call.timer = begin({ flow: replay.id, call: number });
        call.awaits = type === undefined ? true : replay.nameOf(type);
        if (received === undefined) return;
        addOnce(replay.journal.enumerators, needsSharing);
        call.since = host.now();
        if (this.#newReceives.get(received)?.push(number) === undefined) this.#newReceives.set(received, [number]);
    }

    #noteServed(key: number, call: number): void {
        const served = this.#served;
        let [low, high] = [0, served.length];
        while (low < high) {
            const middle = (low + high) >> 1;
            if ((served[middle]?.[0] ?? key) > key) low = middle + 1;
            else high = middle;
        }
        served.splice(low, 0, [key, call]);
    }

    /** Returns the receive that has it now. The journal gets its key, so that a replay has nothing to choose. */
    #takeKeptMessage(): number | undefined {
        const { replay } = this;
        let oldest: { type: TypeMark; number: number; key: number } | undefined;
        for (const [type, numbers] of this.#newReceives) {
            while (numbers[0] !== undefined && !this.#open.has(numbers[0])) numbers.shift();
            const [number] = numbers;
            const key = number === undefined ? number : this.#kept.oldest(replay.nameOf(type));
            if (number === undefined || key === undefined) this.#newReceives.delete(type);
            else if (!oldest || key < oldest.key) oldest = { type, number, key };
        }
        if (!oldest) return undefined;
        const value = this.#kept.takeOldest(replay.nameOf(oldest.type));
        Object.assign(replay.journal.calls[oldest.number] as Call, { keptAt: oldest.key, value });
        replay.noteType(oldest.type);
        this.#end(oldest.number);
        return oldest.number;
    }

    #end(number: number): boolean {
        return endCall(this.replay.journal.calls[number] as Call, { flow: this.replay.id, call: number });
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
