// One replay's asks, sleeps and receives that have no result yet, and the ways in which they end early.
import { host, type Digest, type TypeMark } from "./host.js";
import { addOnce, needsSharing, type Call, type Failure, type Result } from "./journal.js";
import { KeptMessages } from "./kept_messages.js";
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

type Given = Pick<Result, "call" | "value" | "others">;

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
    return new AskError(kind, `${what}: ${why}`, hadNoEffect ? false : undefined);
}

const wholeHandler = 0;

export class Waits {
    /** By the place of each call in the journal. */
    readonly #open = new Map<number, (result: Given) => void>();
    /** The receives of each race that has not ended. The handler itself is the first, since they end with it too. */
    readonly #racing = new Map<number, number[]>([[wholeHandler, []]]);
    #races = wholeHandler;
    /** By type, the receives for which a kept message may be there. One that comes later is not kept. */
    readonly #newReceives = new Map<TypeMark, number[]>();
    #kept: KeptMessages | undefined;
    #failures: Map<number, Failure> | undefined;

    constructor(private readonly replay: Replay) {}

    begin(wait: Wait): Promise<unknown> {
        const { replay } = this;
        const { what, result: type, signal, races } = wait;
        if (replay.isInState) host.fail("the function that is given to ctx.state cannot wait");
        const rivals = races ? [wholeHandler, ...races].map((race) => this.#racing.get(race)) : [];
        if (rivals.includes(undefined)) return new Promise(() => undefined);
        if (signal?.aborted) return Promise.reject(this.#aborted(what, signal, false));
        const number = replay.callsMade;
        replay.once(what, (made) => this.#make(wait, made, number), wait.given);
        for (const each of rivals) each?.push(number);
        if (races && this.#newReceives.get(type as TypeMark)?.push(number) === undefined)
            this.#newReceives.set(type as TypeMark, [number]);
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

    give(result: Given): void {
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
        let oldest: { type: TypeMark; number: number; key: number } | undefined;
        for (const [type, numbers] of this.#newReceives) {
            while (numbers[0] !== undefined && !this.#open.has(numbers[0])) numbers.shift();
            const [number] = numbers;
            const key = number === undefined ? number : this.#keptFor(type, number);
            if (number === undefined || key === undefined) this.#newReceives.delete(type);
            else if (!oldest || key < oldest.key) oldest = { type, number, key };
        }
        if (!oldest) return false;
        const call = replay.journal.calls[oldest.number] as Call;
        if (replay.isLive) {
            Object.assign(call, { keptAt: oldest.key, value: this.#kept?.takeOldest(replay.nameOf(oldest.type)) });
            replay.noteType(oldest.type);
            this.#end(oldest.number);
        }
        this.give({ call: oldest.number, value: call.value });
        return true;
    }

    /** `begin` starts a race, and gives the receives in it this run's number. */
    race(begin: (race: number) => Promise<unknown>): Promise<unknown> {
        const race = ++this.#races;
        this.#racing.set(race, []);
        const promise = begin(race);
        const end = (): void => this.endReceives(race);
        promise.then(end, end);
        return promise;
    }

    /** Nothing would use what they took. Their promises never settle, nor do those of any that begin later. */
    endReceives(race = wholeHandler): void {
        for (const number of this.#racing.get(race) ?? []) {
            if (this.#open.delete(number) && this.replay.isLive) this.#end(number);
        }
        this.#racing.delete(race);
    }

    /** A deploy must not leave a call open that nothing waits for, nor the reverse. */
    requireSameOpenCalls(): void {
        this.replay.journal.calls.forEach((call, number) => {
            if (this.#open.has(number) !== (call.awaits !== undefined))
                this.replay.stray(`it ${call.awaits ? "no longer waits" : "now still waits"} for "${call.what}"`);
        });
    }

    #make({ result: type, begin, races }: Wait, call: Call, number: number): void {
        const { replay } = this;
        if (races) addOnce(replay.journal.enumerators, needsSharing);
        call.timer = begin({ flow: replay.id, call: number });
        call.awaits = type === undefined ? true : replay.nameOf(type);
        // Many events can have one time, but a process numbers its timers in order.
        if (races) call.since = call.timer;
    }

    #keptFor(type: TypeMark, receive: number): number | undefined {
        const { replay } = this;
        if (!replay.isLive) return replay.journal.calls[receive]?.keptAt;
        return (this.#kept ??= new KeptMessages()).oldest(replay.nameOf(type));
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
