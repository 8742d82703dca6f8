// All that a process can name beyond the language itself. `tandem build` supplies the code, and reads each call's types.
/* eslint-disable @typescript-eslint/no-unnecessary-type-parameters -- A type argument names the message. */

/** A whole number within ±(2^53 - 1), stored in 64 bits. A plain `number` is stored as a double. */
export type Int = number & { readonly __int64?: true };
export type Int32 = number & { readonly __int32?: true };
export type Int16 = number & { readonly __int16?: true };
export type Int8 = number & { readonly __int8?: true };
export type Uint = number & { readonly __uint64?: true };
export type Uint32 = number & { readonly __uint32?: true };
export type Uint16 = number & { readonly __uint16?: true };
export type Uint8 = number & { readonly __uint8?: true };
export type Float32 = number & { readonly __float32?: true };
/** A plain `bigint` is stored as a signed one of 64 bits. */
export type BigUint = bigint & { readonly __biguint64?: true };
/** Microseconds since 1970, as C++'s tandem::Time. */
export type TimeUs = number & { readonly __timeUs?: true };

/** Names a timer for `cancel`. */
export interface Timer {
    readonly id: BigUint;
}

/** Whoever waits for a reply, from `defer`. */
export interface Asker {
    readonly process: string;
    readonly is_client: boolean;
    readonly producer: BigUint;
    readonly number: BigUint;
}

/** What `watch` delivers. */
export interface Exited {
    name: string;
}

/** Comes back to the sender of a message that could not start its receiver, or that the receiver refused. */
export interface Undelivered {
    name: string;
    type: string;
    why: string;
}

/** For `static options: ProcessOptions = { ... }`. Write each value as a literal. */
export interface ProcessOptions {
    /** The type's name. By default it is the class's, in lower case. */
    name?: string;
    /** Only these messages start a process. */
    startsOn?: string[];
    /** Only processes and timers can send these messages. */
    internal?: string[];
    /** A reply of one of these types may be dropped if it comes after its ask has ended. */
    ignoresLate?: string[];
    keepOutputMs?: number;
    keepOutputRecords?: number;
}

export interface StoreRange<Key> {
    /** The first key to visit, if it exists. Otherwise the visit begins with the next one. */
    from?: Key;
    reverse?: boolean;
}

/**
 * A sorted map that stays outside the engine, so that an event pays only for the entries that it touches.
 * It can be a field of a process or of a table. A value that is changed in place is saved.
 */
export class Store<Key extends string | Int, Value> {
    get size(): Int;
    has(key: Key): boolean;
    get(key: Key): Value | undefined;
    set(key: Key, value: Value): void;
    delete(key: Key): boolean;
    clear(): void;
    keys(range?: StoreRange<Key>): IterableIterator<Key>;
    values(range?: StoreRange<Key>): IterableIterator<Value>;
    entries(range?: StoreRange<Key>): IterableIterator<[Key, Value]>;
    [Symbol.iterator](): IterableIterator<[Key, Value]>;
}

export interface Table<Value> {
    readonly __table?: Value;
}

/** Declares read-only data that `tandem table set NAME FILE` changes, and that handlers read with `ctx.table`. */
export function table<Value>(name: string): Table<Value>;

/**
 * Declares an outside service, which `tandem service set NAME` locates. `ctx.ask("NAME/path", ...)` posts to it.
 * A deploy refuses a new request that has no field `idempotencyKey`, unless it does no harm if the service acts twice on
 * one call, or takes one for the repeat of an equal one.
 */
// eslint-disable-next-line @typescript-eslint/no-unused-vars -- The compiler reads them.
export function service<Request, Reply>(name: string, ...options: [] | [{ harmlessToRepeat: true }]): void;

/** Declares a hook that a deploy passes each waiting message through, if it has exactly the fields of `Earlier`. */
export function upgradeMessage<Earlier, Later>(hook: (earlier: Earlier) => Later): void;

/** Marks a module's object, such as a cache, as one whose changes may be forgotten after each event. */
export function scratch<Value extends object>(value: Value): Value;

/** Declares the same of all that an npm package keeps: its variables, and the module's objects of its classes. */
export function scratchPackage(name: string): void;

/** A time zone. Times are milliseconds since 1970. A local time is one whose UTC fields show the zone's clock. */
export interface Zone {
    /** How many milliseconds the zone's clocks are ahead of UTC. */
    offsetAt(time: number | Date): number;
    toLocal(time: number | Date): number;
    /** A local time that the clocks skip gives the moment at which they jump. */
    toUtc(local: number | Date, ifItOccursTwice?: "earliest" | "latest"): number;
}

/** What every handler can do. A call that is turned down, such as a send to a malformed name, throws a TypeError. */
export interface Basics {
    /** This process's name, "type/key". */
    self(): string;
    key(): string;
    /** The process that sent the handler's message. It is empty for a client's input. */
    sender(): string;
    /** For a client's input, the name of the token that sent it. It is empty for any other message. */
    caller(): string;
    /** Milliseconds since 1970, as Date.now() gives them too. */
    now(): number;
    /** As Math.random(), and the same on every copy. Not for secrets. */
    random(): number;
    zone(name: string): Zone;
    /** Arrives exactly once, after this process's earlier messages to the same receiver. */
    send<Message>(to: string, message: Message): void;
    /** As a send to each live process whose name starts with the prefix. */
    broadcast<Message>(prefix: string, message: Message): void;
    /** Appends to this process's output, which clients read. */
    emit<Record>(record: Record): void;
    /** Answers the client or the process that sent the message, as returning a value does. */
    reply<Reply>(message: Reply): void;
    /** In place of a reply: a client gets 422 and this text, and a process gets Undelivered. It undoes nothing. */
    refuse(why: string): void;
    /** Writes a line for `tandem logs`, as console.log does. */
    log(...parts: unknown[]): void;
    /** After this event, frees the state and ends the timers and the waiting handlers. */
    exit(): void;
}

export interface Context extends Basics {
    after<Message>(ms: number, message: Message): Timer;
    at<Message>(time: number | Date, message: Message): Timer;
    every<Message>(ms: number, message: Message): Timer;
    /** As `at`, but it also waits until this process has handled all that any process sent it before then. */
    afterDelivered<Message>(time: number | Date, message: Message): Timer;
    cancel(timer: Timer | undefined | null): void;
    /** Lets a later event reply, with `replyTo`. A client is kept waiting for that. */
    defer(): Asker;
    replyTo<Reply>(asker: Asker, message: Reply): void;
    /** Delivers Exited once, when that process exits. */
    watch(name: string): void;
    table<Value>(table: Table<Value>): Readonly<Value>;
}

/** What a `static async` handler gets. It can call `reply` and `refuse` only before it first waits. */
export interface Flow<Process> extends Basics {
    /** Reads or changes the process, once. The function cannot assign to the handler's variables. */
    state<Result>(use: (process: Process, ctx: Context) => Result): Result;
    /** Sends the message, and resolves with the reply. Otherwise it rejects with an AskError. */
    ask<Message, Reply>(to: string, message: Message, timeoutMs: number, waitOptions?: WaitOptions): Promise<Reply>;
    /** Resolves with the process's next message or input of that type. Otherwise it rejects with an AskError. */
    receive<Message>(timeoutMs: number, waitOptions?: WaitOptions): Promise<Message>;
    sleep(ms: number, waitOptions?: WaitOptions): Promise<void>;
    sleepUntil(time: number | Date, waitOptions?: WaitOptions): Promise<void>;
}

export interface WaitOptions {
    /** That of an AbortController. Aborting it ends the wait, which rejects with an AskError. */
    signal?: { readonly aborted: boolean };
}

/** `tandem cancel` rejects all that a handler waits for with this. A handler that lets it through just ends. */
export class Cancelled extends Error {
    /** As that of an AskError. */
    readonly mayHaveTakenEffect: boolean;
}

export class AskError extends Error {
    /**
     * A timeout does not mean that the message was lost. "unexpected" is for a reply of another type, and for a service
     * that succeeded but whose answer does not fit.
     */
    readonly kind: "timeout" | "refused" | "unexpected" | "aborted";
    /** False if the ask was never sent, or its only attempt was refused. Sleeps and receives have no effect. */
    readonly mayHaveTakenEffect: boolean;
}
