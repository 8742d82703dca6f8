// The context of an async handler.
import { context, lineOf, zone } from "./context.js";
import { host, type TypeMark } from "./host.js";
import type { Replay } from "./replay.js";

/** An event runs at most one async handler, so its context is made only once, as part of the image. */
let replay: Replay;
export let isInFlow = false;

const self = (): string => replay.journal.self;

// As with a plain context, its methods work when they are taken off it.
export const flow = Object.freeze({
    self,
    key: (): string => self().slice(self().indexOf("/") + 1),
    sender: (): string => replay.journal.sender,
    caller: (): string => replay.journal.caller,
    now: host.now,
    zone,

    random: (): number => (replay.isInState ? host.random() : (replay.once("random", host.random).value as number)),

    /** A line is no part of the journal, so a deploy may add one anywhere. */
    log: (...parts: unknown[]): void => {
        if (replay.isLive) host.log(lineOf(parts));
    },

    send: (type: TypeMark, to: string, message: unknown): void =>
        replay.effect(`send ${to} ${replay.nameOf(type)}`, () => host.send(type, to, message)),

    broadcast: (type: TypeMark, prefix: string, message: unknown): void =>
        replay.effect(`broadcast ${prefix} ${replay.nameOf(type)}`, () => host.broadcast(type, prefix, message)),

    emit: (type: TypeMark, record: unknown): void =>
        replay.effect(`emit ${replay.nameOf(type)}`, () => host.emit(type, record)),

    exit: (): void => replay.effect("exit", host.exit),
    reply: (type: TypeMark, message: unknown): void => replay.answerAtOnce("reply", () => host.reply(type, message)),
    refuse: (why: string): void => replay.answerAtOnce("refuse", () => host.refuse(why)),

    ask: (type: TypeMark, reply: TypeMark, to: string, message: unknown, timeoutMs: number): unknown => {
        const what = `ask ${to} ${replay.nameOf(type)} for ${replay.nameOf(reply)}`;
        return replay.wait(what, reply, (awaited) => host.ask(type, to, message, timeoutMs, awaited));
    },

    sleep: (ms: number): unknown =>
        replay.wait("sleep", undefined, (awaited) => host.after(replay.outline.awaited, ms, awaited)),

    sleepUntil: (time: number | Date): unknown =>
        replay.wait("sleep", undefined, (awaited) => host.at(replay.outline.awaited, time, awaited)),

    /** `type` is null if nothing uses the result. */
    state: (type: TypeMark | null, use: (process: object, ctx: object) => unknown): unknown => {
        if (replay.isInState) host.fail("ctx.state cannot be called inside ctx.state");
        if (type !== null) replay.nameOf(type);
        const call = replay.once("state", () => {
            replay.isInState = true;
            try {
                const process = host.loadState();
                const result = host.callInState(use, process, contextInState);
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
    },
});

/** After an await, the event's sender and asker are no longer those of the handler's message. */
const contextInState = Object.freeze({
    ...context,
    ...{ sender: flow.sender, caller: flow.caller, reply: flow.reply, refuse: flow.refuse },
    defer: (): never => host.fail("an async handler cannot defer. Return its reply"),
});

/** Returns the context for that handler. */
export function enterFlow(its: Replay): object {
    replay = its;
    isInFlow = true;
    host.markAsScratch(replay); // A handler's promises lead to it.
    return flow;
}
