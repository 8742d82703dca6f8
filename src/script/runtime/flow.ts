// The context of an async handler, and the three ways in which the host runs one.
import type { WaitingHandler } from "../package/own.js";
import { context, lineOf, zone } from "./context.js";
import { host, type Outline, type TypeMark } from "./host.js";
import { Replay, type Handler, type Journal } from "./replay.js";

type AsyncMethod = (flow: Flow, message: unknown) => Promise<unknown>;

/** Set while an async handler runs, for Math.random and the console. */
export let running: Flow | undefined;

// As with a plain context, its methods work when they are taken off it.
class Flow {
    constructor(private readonly replay: Replay) {
        host.markAsScratch(this);
        host.markAsScratch(replay);
    }

    self = (): string => this.replay.journal.self;
    key = (): string => this.self().slice(this.self().indexOf("/") + 1);
    sender = (): string => this.replay.journal.sender;
    caller = (): string => this.replay.journal.caller;
    now = host.now;
    zone = zone;

    random = (): number =>
        this.replay.isInState ? host.random() : (this.replay.once("random", host.random).value as number);

    /** A line is no part of the journal, so a deploy may add one anywhere. */
    log = (...parts: unknown[]): void => {
        if (this.replay.isLive) host.log(lineOf(parts));
    };

    send = (type: TypeMark, to: string, message: unknown): void =>
        this.replay.effect(`send ${to} ${this.replay.nameOf(type)}`, () => host.send(type, to, message));

    broadcast = (type: TypeMark, prefix: string, message: unknown): void =>
        this.replay.effect(`broadcast ${prefix} ${this.replay.nameOf(type)}`, () =>
            host.broadcast(type, prefix, message),
        );

    emit = (type: TypeMark, record: unknown): void =>
        this.replay.effect(`emit ${this.replay.nameOf(type)}`, () => host.emit(type, record));

    exit = (): void => this.replay.effect("exit", host.exit);
    reply = (type: TypeMark, message: unknown): void =>
        this.replay.answerAtOnce("reply", () => host.reply(type, message));
    refuse = (why: string): void => this.replay.answerAtOnce("refuse", () => host.refuse(why));

    ask = (type: TypeMark, reply: TypeMark, to: string, message: unknown, timeoutMs: number): unknown => {
        const what = `ask ${to} ${this.replay.nameOf(type)} for ${this.replay.nameOf(reply)}`;
        return this.replay.wait(what, reply, (awaited) => host.ask(type, to, message, timeoutMs, awaited));
    };

    sleep = (ms: number): unknown =>
        this.replay.wait("sleep", undefined, (awaited) => host.after(this.replay.outline.awaited, ms, awaited));

    sleepUntil = (time: number | Date): unknown =>
        this.replay.wait("sleep", undefined, (awaited) => host.at(this.replay.outline.awaited, time, awaited));

    /** `type` is null if nothing uses the result. */
    state = (type: TypeMark | null, use: (process: object, ctx: object) => unknown): unknown => {
        const { replay } = this;
        if (replay.isInState) host.fail("ctx.state cannot be called inside ctx.state");
        if (type !== null) replay.nameOf(type);
        const call = replay.once("state", () => {
            replay.isInState = true;
            try {
                const process = host.loadState();
                const result = host.callInState(use, process, this.#contextInState());
                host.saveState(process);
                return type === null ? undefined : replay.record(type, host.copy(type, result));
            } catch (error) {
                // Some of its effects may have happened, and a replay could not throw the same error.
                replay.abort(error);
                throw error;
            } finally {
                replay.isInState = false;
            }
        });
        const copy = type === null ? undefined : replay.recall(type, call.value);
        if (typeof copy === "object") host.watchResult(copy);
        return copy;
    };

    /** After an await, the event's sender and asker are no longer those of the handler's message. */
    #contextInState(): object {
        const { sender, caller, reply, refuse } = this;
        const defer = (): never => host.fail("an async handler cannot defer. Return its reply");
        return Object.create(context, {
            sender: { value: sender },
            caller: { value: caller },
            reply: { value: reply },
            refuse: { value: refuse },
            defer: { value: defer },
        }) as object;
    }
}

export class Flows {
    constructor(
        private readonly outline: Outline,
        private readonly classes: unknown[],
    ) {}

    start = (process: number, name: string, message: unknown): void => {
        const time = host.now();
        const journal: Journal = {
            ...{ self: host.self(), sender: host.sender(), caller: host.caller(), time, message: null },
            ...{ calls: [], results: [], hasReturned: false, enumerators: [] },
        };
        // An id is never used again, so a timer that outlives its handler cannot wake another.
        const latest = host.storeNext(host.flowsStore(), undefined, true, true) as number | undefined;
        const id = Math.max(time * 1000, (latest ?? 0) + 1);
        const replay = new Replay(this.outline, this.#handler(process, name), id, journal);
        journal.message = replay.record(replay.handler.takes, message);
        this.#advance(replay);
    };

    /** `reply` is empty for a timeout, and for the end of a sleep. */
    resume = (process: number, awaited: { flow: number; call: number }, reply: [] | [TypeMark, unknown]): void => {
        const replay = this.#load(process, awaited.flow, false);
        const call = replay?.journal.calls[awaited.call];
        if (!replay || call?.awaits === undefined) return; // A deploy has dropped it.
        const { calls, results } = replay.journal;
        const result: Journal["results"][0] = { call: awaited.call, after: calls.length, time: host.now() };
        const [type, value] = reply;
        if (type === undefined) {
            if (call.awaits !== true) result.failure = { kind: "timeout", why: "no reply came in time" };
        } else if (type === this.outline.undelivered) {
            result.failure = { kind: "refused", why: (value as { why: string }).why };
        } else if (replay.nameOf(type) === call.awaits) {
            result.value = replay.record(type, value);
        } else {
            result.failure = { kind: "unexpected", why: `the reply was a ${replay.nameOf(type)}` };
        }
        delete call.awaits;
        results.push(result);
        this.#advance(replay);
    };

    rehearse = (process: number, id: number): void => this.#load(process, id, true)?.run();

    #handler(process: number, name: string): Handler {
        const owner = this.classes[process] as Record<string, AsyncMethod>;
        const types = this.outline.processes[process]?.asyncHandlers[name];
        const method = owner[name];
        if (!types || !method) return host.fail(`the waiting handler ${name} would be stranded: its class lacks it`);
        return { name, ...types, run: (replay, message) => method.call(owner, (running = new Flow(replay)), message) };
    }

    #load(process: number, id: number, isRehearsal: boolean): Replay | undefined {
        const waiting = host.storeGet(host.flowsStore(), id) as WaitingHandler | undefined;
        if (!waiting) return undefined;
        const handler = this.#handler(process, waiting.handler);
        const replay = new Replay(this.outline, handler, id, JSON.parse(waiting.journal) as Journal, isRehearsal);
        replay.asker = waiting.asker;
        return replay;
    }

    #advance(replay: Replay): void {
        replay.run();
        if (!replay.isWaiting) return void host.storeDelete(host.flowsStore(), replay.id);
        const { handler, asker, journal } = replay;
        const waiting: WaitingHandler = { handler: handler.name, asker, journal: JSON.stringify(journal) };
        host.storeSet(host.flowsStore(), replay.id, waiting);
    }
}
