// `ctx.state`: the one call of an async handler that runs its author's code, and only once.
import { describeAliases } from "./aliases.js";
import { host, type Digest, type StateUse, type TypeMark } from "./host.js";
import { addOnce, needsLaterModule, type Call } from "./journal.js";
import { addUndeclared, isData, pack, unpack } from "./packed.js";
import type { Replay } from "./replay.js";
import { packThrown, unpackThrown } from "./thrown.js";

type UseFunction = (process: object, ctx: object) => unknown;
type Outcome = { result: unknown } | { error: unknown };

/** As in JavaScript, what the function did before it threw stays done. */
function run(replay: Replay, use: UseFunction, context: object, call: Call): Outcome {
    const process = host.loadState();
    const outcome = host.callInState(use, (): Outcome => {
        try {
            return { result: use(process, context) };
        } catch (error) {
            return { error };
        }
    });
    try {
        const taken = host.saveState(process, replay.aliases.room);
        if (taken.length > 0) call.aliases = describeAliases(use, taken, replay.outline.fixedFields);
    } catch (misfit) {
        throw "error" in outcome ? outcome.error : misfit;
    }
    return outcome;
}

/** For a value that the journal holds with no type. */
function noteUntyped(replay: Replay, { enumerators }: StateUse, call: Call): void {
    addOnce(replay.journal.enumerators, needsLaterModule);
    if (enumerators.length > 0) call.enumerators = enumerators;
    replay.noteType(replay.handler.state);
}

function keepResult(replay: Replay, use: StateUse, type: TypeMark, call: Call, result: unknown): void {
    let copy: unknown;
    try {
        copy = host.copy(type, result);
    } catch (misfit) {
        // An inferred type can be wrong, as for `orders[id]`. The process stores no result, so that is no error.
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

function keepOutcome(replay: Replay, use: StateUse, call: Call, outcome: Outcome): void {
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

function digestOf({ code }: StateUse, use: UseFunction): Digest {
    const [paths, hashes] = host.digest(use);
    return [`code\n${paths}`, code + hashes];
}

/** Whether the function can tell that this part of a variable has come or gone. One that only stores it cannot. */
function canSee({ reads, mayEnumerate }: StateUse, path: string): boolean {
    return !reads || mayEnumerate || reads.includes(path.slice(path.lastIndexOf(".") + 1));
}

function requireSameMeaning(replay: Replay, use: StateUse, call: Call): void {
    const moved = call.enumerators?.find((enumerator) => !use.enumerators.includes(enumerator));
    if (moved !== undefined) replay.stray(`what it got from ctx.state needs ${moved}`);
    if (call.isNarrowed && use.result !== undefined && !use.isOnlyRead)
        replay.stray("it now passes on a result of ctx.state of which only a part was recorded");
    if (
        call.missed !== undefined &&
        call.missed !== (use.form ?? call.missed) &&
        unpack(call.whole ?? null) !== undefined
    )
        replay.stray("it holds a result of ctx.state that did not fit its type, and that type has changed");
    const rewritten = replay.rehearsal?.rewrittenFields;
    if (!rewritten || (use.result === undefined && !call.thrown && !(use.isUntyped && call.whole !== undefined)))
        return;
    // Without the hash of the function that was run, nothing tells which fields its result came from.
    const read = rewritten.find((field) => call.given === undefined || (use.reads?.includes(field) ?? true));
    if (read !== undefined) replay.stray(`it holds a result of ctx.state, and the hook may change what ${read} means`);
}

export function useState(replay: Replay, use: StateUse, itsFunction: UseFunction, context: object): unknown {
    if (replay.isInState) host.fail("ctx.state cannot be called inside ctx.state");
    let outcome: Outcome | undefined;
    const act = (call: Call): void => {
        replay.isInState = true;
        try {
            keepOutcome(replay, use, call, (outcome = run(replay, itsFunction, context, call)));
            replay.aliases.noteOffered(use, itsFunction);
            if (call.aliases) replay.aliases.noteReuse(use, itsFunction, call.aliases);
        } catch (error) {
            // Some of its effects may have happened, and a replay could not throw the same error.
            replay.abort(error);
            throw error;
        } finally {
            replay.isInState = false;
        }
    };
    const call = replay.once(
        "state",
        act,
        () => digestOf(use, itsFunction),
        (path) => canSee(use, path),
    );
    if (replay.rehearsal) requireSameMeaning(replay, use, call);
    replay.later = use.later ?? replay.later;
    replay.aliases.notePassed(use);
    if (call.aliases) replay.addAliases(use, itsFunction, call.aliases);
    if (call.thrown) {
        const error = unpackThrown(call.thrown, (name) => replay.stray(`it has caught a ${name}, which is gone`));
        if (error instanceof Error && outcome && "error" in outcome) error.stack = (outcome.error as Error).stack;
        throw error;
    }
    if (use.result === undefined && !use.isUntyped) return undefined;
    const hasType = use.result !== undefined && (call.value !== undefined || call.whole === undefined);
    const declared = hasType ? replay.recall(use.result as TypeMark, call.value) : undefined;
    const copy = call.whole === undefined ? declared : unpack(call.whole);
    if (call.whole !== undefined) replay.unseenFields.add(declared, copy);
    if (typeof copy === "object") host.watchResult(copy);
    return copy;
}
