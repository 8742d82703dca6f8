// The three ways in which the host runs an async handler.
import type { Undelivered } from "../package/index.js";
import type { WaitingHandler } from "../package/own.js";
import { enterFlow } from "./flow.js";
import { host, type Outline, type TypeMark } from "./host.js";
import { needsSharing, type Journal } from "./journal.js";
import { Replay, type Handler, type Rehearsal } from "./replay.js";

type AsyncMethod = (ctx: object, message: unknown) => Promise<unknown>;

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

    /** `reply` is empty for a timeout, and for the end of a sleep. */
    resume = (process: number, awaited: { flow: number; call: number }, reply: [] | [TypeMark, unknown]): void => {
        const replay = this.#load(process, awaited.flow);
        const call = replay?.journal.calls[awaited.call];
        if (!replay || call?.awaits === undefined) return; // A deploy has dropped it.
        const { calls, results } = replay.journal;
        const result: Journal["results"][0] = { call: awaited.call, after: calls.length, time: host.now() };
        const [type, value] = reply;
        if (type === undefined) {
            if (call.awaits !== true) result.failure = { kind: "timeout", why: "no reply came in time" };
        } else if (type === this.outline.undelivered) {
            const { why } = value as Undelivered;
            // The service has then done what was asked, and only its answer is of no use.
            result.failure = { kind: why.startsWith("the service succeeded") ? "unexpected" : "refused", why };
        } else if (replay.nameOf(type) === call.awaits) {
            result.value = replay.record(type, value);
        } else {
            result.failure = { kind: "unexpected", why: `the reply was a ${replay.nameOf(type)}` };
        }
        delete call.awaits;
        results.push(result);
        this.#advance(replay);
    };

    /** Rejecting the await in place of this would park the process again, unless the handler caught that. */
    abandon = ({ flow }: { flow: number }): void => {
        const waiting = host.storeGet(host.flowsStore(), flow) as WaitingHandler | undefined;
        if (!waiting) return;
        host.storeDelete(host.flowsStore(), flow);
        host.letGo(flow);
        if (waiting.asker && !(JSON.parse(waiting.journal) as Journal).hasReturned) host.endDeferral(waiting.asker);
        host.log(`${waiting.handler} has ended, since an operator skipped what it waited for`);
    };

    /** `hook` is the one that has just made the state. */
    rehearse = (process: number, id: number, [hook, ...hookedMessages]: [string | undefined, ...string[]]): void => {
        const rewrittenFields = hook === undefined ? hook : this.outline.processes[process]?.rewrittenFields[hook];
        this.#load(process, id, { rewrittenFields, hookedMessages })?.run();
    };

    #handler(process: number, name: string): Handler {
        const owner = this.classes[process] as Record<string, AsyncMethod>;
        const { state, asyncHandlers } = this.outline.processes[process] as Outline["processes"][0];
        const types = asyncHandlers[name];
        const method = owner[name];
        if (!types || !method) return host.fail(`the waiting handler ${name} would be stranded: its class lacks it`);
        return {
            name,
            state,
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
        const { handler, asker, journal } = replay;
        const waiting: WaitingHandler = { handler: handler.name, asker, journal: JSON.stringify(journal) };
        host.storeSet(host.flowsStore(), replay.id, waiting);
    }
}
