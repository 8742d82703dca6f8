// The compiler reads this with every program. It has the console, which is no part of the language, and the types that
// Tandem itself stores.
import type { Asker, Exited, Int, Store, Timer, Uint, Uint8, Uint32, Undelivered } from "./index.js";

declare global {
    interface Console {
        log(...parts: unknown[]): void;
        info(...parts: unknown[]): void;
        warn(...parts: unknown[]): void;
        error(...parts: unknown[]): void;
    }
    // Only a `var` can merge with the declarations of Node and the DOM.
    var console: Console;
}

export interface AwaitEnded {
    flow: Int;
    call: Int;
}

export interface WaitingHandler {
    handler: string;
    asker?: Asker;
    journal: string;
}

// These three are as in notes.hpp.
export interface PlacedId {
    place: Uint32;
    id: Uint;
}

export interface Extra {
    place: Uint32;
    traits: Uint8;
    constant: string;
    undeclared: Uint8Array;
    ids: Uint[];
    hasNumbers: boolean;
    mayBeStale: boolean;
}

export interface NotesAtPath {
    orders: string[][];
    objects: Uint32[];
    ids: PlacedId[];
    extras: Extra[];
}

// All that a module of 0.6.1 noted.
export interface KeyOrdersAtPath {
    orders: string[][];
    objects: Uint32[];
}

// As script::OwnTypes.
export interface OwnTypes {
    timer: Timer;
    asker: Asker;
    exited: Exited;
    undelivered: Undelivered;
    awaited: AwaitEnded;
    flows: Store<Int, WaitingHandler>;
    keyOrders: Store<string, Map<string, KeyOrdersAtPath>>;
    notes: Store<string, Map<string, NotesAtPath>>;
}
