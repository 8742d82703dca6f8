// The ways in which the host runs an async handler.
import type { Undelivered } from "../package/index.js";
import type { WaitingHandler } from "../package/own.js";
import { enterFlow } from "./flow.js";
import { host, type Outline, type TypeMark } from "./host.js";
import { addOnce, needsSharing, type Call, type Failure, type Journal } from "./journal.js";
import { isKeptMessage, keepMessage, rehearseKeptMessage } from "./kept_messages.js";
import { Replay, type Handler, type Rehearsal } from "./replay.js";
import { closeCall, endCall, isAsk, isReceive, type Awaited } from "./waits.js";

type AsyncMethod = (ctx: object, message: unknown) => Promise<unknown>;

/** In place of a call's number, it cancels the handler. module/schema/waits.hpp has it too. */
const everyCall = -1;

function failure(kind: Failure["kind"], why: string, hadNoEffect: boolean): Failure {
    return hadNoEffect ? { kind, why, hadNoEffect } : { kind, why };
}

function textOf({ journal, waits }: Replay): string {
    const open = journal.calls.filter((call) => call.since !== undefined).reverse();
    delete journal.receives;
    if (journal.hasReturned && !waits.scopes.wasCancelled) return JSON.stringify({ receivesNoMore: true, ...journal });
    if (open.length === 0) return JSON.stringify(journal);
    const receives: Record<string, number | undefined> = {};
    // Many events can have one time, so the timer's number tells whose turn it is.
    for (const { awaits, since, timer } of open)
        Object.assign(receives, { [String(awaits)]: since, [`${String(awaits)} timer`]: timer });
    return JSON.stringify({ receives, ...journal });
}

export class Flows {
    constructor(
        private readonly outline: Outline,
        private readonly classes: unknown[],
    ) {}

    start = (process: number, name: string, message: unknown): void => {
        const time = host.now();
        const journal: Journal = {
            self: host.self(),
            sender: host.sender(),
            caller: host.caller(),
            time,
            message: null,
            calls: [],
            results: [],
            hasReturned: false,
            enumerators: [needsSharing],
            endings: [],
        };
        // An id is never used again, so a timer that outlives its handler cannot wake another.
        const latest = host.storeNext(host.flowsStore(), undefined, true, true) as number | undefined;
        const id = Math.max(time * 1000, (latest ?? 0) + 1);
        const replay = new Replay(this.outline, this.#handler(process, name), id, journal);
        journal.message = replay.record(replay.handler.takes, message);
        this.#advance(replay);
    };

    /** For a timeout, and for the end of a sleep, `reply` only says whether the call is known to have had no effect. */
    resume = (process: number, awaited: Awaited, reply: [TypeMark, unknown] | boolean): void => {
        const replay = this.#load(process, awaited.flow);
        if (replay && awaited.call === everyCall) this.#cancel(replay);
        const call = replay?.journal.calls[awaited.call];
        if (!replay || call?.awaits === undefined) return; // It is a cancellation, or a deploy has dropped it.
        const { calls, results } = replay.journal;
        const result: Journal["results"][0] = { call: awaited.call, after: calls.length, time: host.now() };
        const [type, value] = typeof reply === "boolean" ? [] : reply;
        if (type === undefined) {
            if (isReceive(call)) result.failure = failure("timeout", "none came in time", true);
            else if (call.awaits !== true) result.failure = failure("timeout", "no reply came in time", reply === true);
        } else if (type === this.outline.undelivered) {
            const { why } = value as Undelivered;
            // The service has then done what was asked, and only its answer is of no use.
            result.failure = { kind: why.startsWith("the service succeeded") ? "unexpected" : "refused", why };
        } else if (replay.nameOf(type) === call.awaits) {
            result.value = replay.record(type, value);
        } else {
            result.failure = { kind: "unexpected", why: `the reply was a ${replay.nameOf(type)}` };
        }
        closeCall(call);
        results.push(result);
        this.#advance(replay);
    };

    /** `flow` is the handler that has waited longest for such a message, if any does. */
    receive = (process: number, flow: number | undefined, [type, message]: [TypeMark, unknown]): void => {
        const replay = flow === undefined ? flow : this.#load(process, flow);
        if (!replay) {
            keepMessage(this.outline, type, message);
            return;
        }
        const { calls, results } = replay.journal;
        const call = calls.findIndex((each) => isReceive(each) && each.awaits === replay.nameOf(type));
        endCall(calls[call] as Call, { flow: replay.id, call });
        results.push({ call, after: calls.length, time: host.now(), value: replay.record(type, message) });
        this.#advance(replay);
    };

    /** Rejecting the await in place of this would park the process again, unless the handler caught that. */
    abandon = ({ flow }: { flow: number }): void => {
        const waiting = host.storeGet(host.flowsStore(), flow) as WaitingHandler | undefined;
        if (!waiting) return;
        host.storeDelete(host.flowsStore(), flow);
        host.letGo(flow);
        const { calls, hasReturned } = JSON.parse(waiting.journal) as Journal;
        // An ask runs on, since its reply would otherwise be a late one, and could park the process again.
        calls.forEach((each, call) => {
            if (each.timer !== undefined && !isAsk(each)) endCall(each, { flow, call });
        });
        if (waiting.asker && !hasReturned) host.endDeferral(waiting.asker);
        host.log(`${waiting.handler} has ended, since an operator skipped what it waited for`);
    };

    /** `hook` is the one that has just made the state. */
    rehearse = (process: number, id: number, [hook, ...hookedMessages]: [string | undefined, ...string[]]): void => {
        const rewrittenFields = hook === undefined ? hook : this.outline.processes[process]?.rewrittenFields[hook];
        if (isKeptMessage(id)) rehearseKeptMessage(this.outline, process, id, hookedMessages);
        else this.#load(process, id, { rewrittenFields, hookedMessages })?.run();
    };

    #cancel(replay: Replay): void {
        const { calls, results, enumerators } = replay.journal;
        const [first, ...others] = calls.flatMap((each, call) => {
            if (each.awaits === undefined) return [];
            const mayHaveTakenEffect = endCall(each, { flow: replay.id, call });
            return { call, failure: failure("cancelled", "an operator cancelled the handler", !mayHaveTakenEffect) };
        });
        if (!first) return;
        addOnce(enumerators, needsSharing);
        results.push({ ...first, after: calls.length, time: host.now(), others });
        host.log(`${replay.handler.name} was cancelled`);
        this.#advance(replay);
    }

    #handler(process: number, name: string): Handler {
        const owner = this.classes[process] as Record<string, AsyncMethod>;
        const { state, holdsObjects, facts, receives, asyncHandlers } = this.outline.processes[
            process
        ] as Outline["processes"][0];
        const types = asyncHandlers[name];
        const method = owner[name];
        if (!types || !method) return host.fail(`the waiting handler ${name} would be stranded: its class lacks it`);
        return {
            name,
            state,
            holdsObjects,
            facts,
            receives,
            takes: types.takes,
            reply: types.reply,
            run: (replay, message) => method.call(owner, enterFlow(replay), message),
        };
    }

    #load(process: number, id: number, rehearsal?: Rehearsal): Replay | undefined {
        const waiting = host.storeGet(host.flowsStore(), id) as WaitingHandler | undefined;
        if (!waiting) return undefined;
        const handler = this.#handler(process, waiting.handler);
        const replay = new Replay(this.outline, handler, id, JSON.parse(waiting.journal) as Journal, rehearsal);
        replay.asker = waiting.asker;
        return replay;
    }

    #advance(replay: Replay): void {
        replay.run();
        replay.sharing?.save();
        if (!replay.isWaiting) return void host.storeDelete(host.flowsStore(), replay.id);
        const { handler, asker } = replay;
        const waiting: WaitingHandler = { handler: handler.name, asker, journal: textOf(replay) };
        host.storeSet(host.flowsStore(), replay.id, waiting);
    }
}
