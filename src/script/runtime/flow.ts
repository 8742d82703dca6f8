// The context of an async handler.
import type { WaitOptions } from "../package/index.js";
import { context, lineOf, zone } from "./context.js";
import { host, type Digest, type TypeMark } from "./host.js";
import type { Replay } from "./replay.js";
import { wholeHandler } from "./scopes.js";
import { signalIn } from "./signals.js";
import { useState } from "./state.js";
import type { Awaited } from "./waits.js";

/** An event runs at most one async handler, so its context is made only once, as part of the image. */
let replay: Replay;
export let isInFlow = false;

const self = (): string => replay.journal.self;
const body = (type: TypeMark, message: unknown) => (): Digest =>
    replay.rehearsal ? host.digestMessage(type, message) : host.digestLatestMessage();
const plain = (value: unknown) => (): Digest => host.digest(value);
const timer = (set: typeof host.after, when: number | Date) => (awaited: Awaited) =>
    Number(set(replay.outline.awaited, when, awaited).id);

/** A receive that was suspended begins again with the time that it has left. */
function timerFromNow(ms: number): (awaited: Awaited) => number {
    const start = host.now();
    return (awaited) => timer(host.after, host.now() > start ? Math.max(0, start + ms - host.now()) : ms)(awaited);
}

function sleep(set: typeof host.after, when: number | Date, options: WaitOptions | undefined): unknown {
    return replay.waits.begin({
        what: "sleep",
        begin: timer(set, when),
        given: plain(when),
        signal: signalIn(options),
    });
}

/** The compiler puts this around each race that may have a receive in it. */
export function runRace(begin: (race: number) => Promise<unknown>): unknown {
    return isInFlow && !replay.isInState ? replay.waits.scopes.race(begin) : begin(wholeHandler);
}

/** And this around each call of the program's functions that gives it promises. */
export function runBranch(race: number, begin: (branch: number) => unknown): unknown {
    return race === wholeHandler || replay.isInState ? begin(wholeHandler) : replay.waits.scopes.branch(race, begin);
}

/** The branches of each context that `contextInBranches` has made. */
const callersOf = new WeakMap<object, number[]>();

/** And this around a context that a branch gives to a function, whose receives then end if that branch loses. */
export function contextInBranches(branches: number[], given: object): object {
    const earlier = given === flow ? [] : callersOf.get(given);
    if (!earlier || replay.isInState) return given;
    const callers = [...earlier, ...branches];
    const waits = (["ask", "receive", "sleep", "sleepUntil"] as const).map((name) => {
        const wait = (...values: unknown[]): unknown =>
            replay.waits.scopes.within(callers, () => Reflect.apply(flow[name], undefined, values));
        host.markAsScratch(wait);
        return [name, wait] as const;
    });
    const derived = Object.freeze({ ...flow, ...Object.fromEntries(waits) });
    host.markAsScratch(derived);
    callersOf.set(derived, callers);
    return derived;
}

// As with a plain context, its methods work when they are taken off it.
export const flow = Object.freeze({
    self,
    key: (): string => self().slice(self().indexOf("/") + 1),
    sender: (): string => replay.journal.sender,
    caller: (): string => replay.journal.caller,
    now: host.now,
    zone,

    random: (): number => {
        if (replay.isInState) return host.random();
        return replay.once("random", (call) => void (call.value = host.random())).value as number;
    },

    /** A line is no part of the journal, so a deploy may add one anywhere. */
    log: (...parts: unknown[]): void => {
        if (replay.isLive) host.log(lineOf(parts));
    },

    send: (type: TypeMark, to: string, message: unknown): void =>
        replay.effect(`send ${to} ${replay.nameOf(type)}`, () => host.send(type, to, message), body(type, message)),

    broadcast: (type: TypeMark, prefix: string, message: unknown): void => {
        const what = `broadcast ${prefix} ${replay.nameOf(type)}`;
        replay.effect(what, () => host.broadcast(type, prefix, message), body(type, message));
    },

    emit: (type: TypeMark, record: unknown): void =>
        replay.effect(`emit ${replay.nameOf(type)}`, () => host.emit(type, record), body(type, record)),

    exit: (): void => {
        replay.effect("exit", () => host.exit());
        replay.hasExited = true;
    },

    reply: (type: TypeMark, message: unknown): void =>
        replay.answerAtOnce("reply", () => host.reply(type, message), body(type, message)),

    refuse: (why: string): void => replay.answerAtOnce("refuse", () => host.refuse(why), plain(why)),

    ask: (type: TypeMark, reply: TypeMark, to: string, message: unknown, ms: number, options?: WaitOptions): unknown =>
        replay.waits.begin({
            what: `ask ${to} ${replay.nameOf(type)} for ${replay.nameOf(reply)}`,
            result: reply,
            begin: (awaited) => host.ask(type, to, message, ms, awaited),
            given: body(type, message),
            signal: signalIn(options),
        }),

    receive: (type: TypeMark, races: number[], ms: number, options?: WaitOptions): unknown =>
        replay.waits.begin({
            ...{ what: `receive ${replay.nameOf(type)}`, result: type, races },
            ...{ begin: timerFromNow(ms), signal: signalIn(options) },
        }),

    sleep: (ms: number, options?: WaitOptions): unknown => sleep(host.after, ms, options),
    sleepUntil: (time: number | Date, options?: WaitOptions): unknown => sleep(host.at, time, options),

    state: (place: TypeMark, use: (process: object, ctx: object) => unknown): unknown => {
        const known = replay.outline.stateUses[place] ?? host.fail("the compiler did not see this call's type");
        return useState(replay, known, use, contextInState);
    },
});

/** After an await, the event's sender and asker are no longer those of the handler's message. */
const contextInState = Object.freeze({
    ...context,
    ...{ sender: flow.sender, caller: flow.caller, reply: flow.reply, refuse: flow.refuse, exit: flow.exit },
    defer: (): never => host.fail("an async handler cannot defer. Return its reply"),
});

/** Returns the context for that handler. */
export function enterFlow(its: Replay): object {
    replay = its;
    isInFlow = true;
    host.markAsScratch(replay); // A handler's promises lead to it.
    return flow;
}
