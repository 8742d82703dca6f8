// `ctx.state` for a handler that a module of 0.6 began. Its journal has copies, and so it ends with them: the process
// gets a copy of what the handler stores, and the handler a copy of each result.
import { host, type StateUse, type TypeMark } from "./host.js";
import { noteUntyped, type Call, type Outcome } from "./journal.js";
import { addUndeclared, isData, pack, unpack } from "./packed.js";
import type { Replay } from "./replay.js";
import { findAliases } from "./stored_copies.js";
import { packThrown } from "./thrown.js";

export function runWithCopies(call: Call, use: object, callIt: (process: object) => Outcome): Outcome {
    const outcome = host.callWithCopies(use, (process) => {
        const its = callIt(process);
        call.aliases = findAliases(use, process);
        return its;
    });
    try {
        host.saveProcess();
    } catch (misfit) {
        throw "error" in outcome ? outcome.error : misfit;
    }
    return outcome;
}

function keepResult(replay: Replay, use: StateUse, type: TypeMark, call: Call, result: unknown): void {
    let copy: unknown;
    try {
        copy = host.copy(type, result);
    } catch (misfit) {
        if (!isData(result)) throw misfit;
        [call.whole, call.missed] = [pack(result), use.form];
        replay.noteType(type);
        noteUntyped(replay, use, call);
        return;
    }
    call.value = replay.record(type, copy);
    const isWanted = (value: unknown): boolean => {
        if (use.isOnlyRead) call.isNarrowed = true;
        return !use.isOnlyRead && isData(value);
    };
    if (!addUndeclared(copy, result, isWanted)) return;
    call.whole = pack(copy);
    replay.noteType(replay.handler.state);
}

export function keepCopy(replay: Replay, use: StateUse, call: Call, outcome: Outcome): void {
    if ("error" in outcome) {
        call.thrown = packThrown(outcome.error);
        if (!call.thrown) throw outcome.error;
        noteUntyped(replay, use, call);
    } else if (use.result !== undefined) {
        keepResult(replay, use, use.result, call, outcome.result);
    } else if (use.isUntyped && outcome.result !== undefined) {
        if (!isData(outcome.result)) throw new TypeError("the result of ctx.state must be plain data");
        call.whole = pack(outcome.result);
        noteUntyped(replay, use, call);
    }
}

export function recallCopy(replay: Replay, use: StateUse, call: Call): unknown {
    if (use.result === undefined && !use.isUntyped) return undefined;
    const hasType = use.result !== undefined && (call.value !== undefined || call.whole === undefined);
    const declared = hasType ? replay.recall(use.result as TypeMark, call.value) : undefined;
    const copy = call.whole === undefined ? declared : unpack(call.whole);
    if (typeof copy === "object") host.watchResult(copy);
    return copy;
}
