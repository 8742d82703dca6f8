// What a program gets when it imports "tandem". This runs in the engine, before the program's own files.
import { hashConstants, offerConstants } from "./constants.js";
import { context, type TableHandle } from "./context.js";
import { contextInBranches, flow, isInFlow, runBranch, runRace } from "./flow.js";
import { Flows } from "./flows.js";
import { host, type Outline, type TypeMark } from "./host.js";
import { AbortController, AbortSignal } from "./signals.js";
import { Store } from "./store.js";
import { freezeVariables, keepVariables } from "./variables.js";

export { Store } from "./store.js";
export { scratch } from "./variables.js";
export { AskError, Cancelled } from "./waits.js";

const messageHooks: unknown[] = [];

// The compiler has read these declarations, and gives each call a first argument.

export function table(type: TypeMark): TableHandle {
    const handle = Object.freeze({ type });
    host.markAsScratch(handle); // No digest may have its number, which differs from build to build.
    return handle;
}

export function service(): void {
    // It is all in the module's description.
}

export function scratchPackage(): void {
    // The plan says it of each of the package's files.
}

export function upgradeMessage(place: number, hook: unknown): void {
    messageHooks[place] = hook;
}

const log = (...parts: unknown[]): void => (isInFlow ? flow : context).log(...parts);
// The engine's own generator would begin again in every event.
Math.random = (): number => (isInFlow ? flow : context).random();
// A digest must not depend on the code of this release.
for (const own of [flow, context]) host.markAsScratch(own);
Object.assign(globalThis, {
    console: { log, info: log, warn: log, error: log, debug: log },
    ...{ AbortController, AbortSignal },
    __tandemRace: runRace,
    __tandemBranch: runBranch,
    __tandemInBranches: contextInBranches,
    __tandemKeep: keepVariables,
    __tandemConstants: offerConstants,
});

/** The bundle ends by calling this. program.cpp takes the result apart. */
export function start(exported: Record<string, unknown>, outline: Outline): object {
    host.runJobs();
    const variables = freezeVariables();
    host.markAsScratch(variables); // Or a change would be blamed on this way to it, which has no name.
    hashConstants(outline);
    const classes = outline.processes.map((process) => exported[process.exportName]);
    const flows = new Flows(outline, classes);
    return {
        ...{ classes, context, messageHooks, openStore: Store.open.bind(Store), closeStore: Store.close.bind(Store) },
        ...{ startFlow: flows.start, resumeFlow: flows.resume, rehearseFlow: flows.rehearse },
        ...{ variables, roots: [...classes, ...messageHooks], toBigint: BigInt },
        ...{ abandonFlow: flows.abandon, receiveInFlow: flows.receive },
        create: (Class: new () => object): object => new Class(),
    };
}
