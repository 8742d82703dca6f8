// The compiler reads this with every program. It has the one global that is no part of the language, and the types that
// Tandem itself stores.
import type { Asker, Exited, Int, Store, Timer, Uint32, Undelivered } from "./index.js";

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
}
