// One process whose waiting calls are plain promises in Node. It follows the manual, and has no journal and no replay.
import { AsyncLocalStorage } from "node:async_hooks";
import { setImmediate } from "node:timers/promises";
import { loadInNode, type Handlers, type ProcessClass } from "./in_node.js";

class AskError extends Error {
    readonly kind = "aborted";
    constructor(readonly mayHaveTakenEffect: boolean) {
        super();
    }
}

class Cancelled extends Error {
    constructor(readonly mayHaveTakenEffect: boolean) {
        super();
    }
}

interface Options {
    signal?: AbortSignal;
}

/** A handler, or one run of a race. Its receives end with it. */
interface Scope {
    handler: number;
    hasEnded?: true;
    /** It then leaves alone the receives that begin later. */
    wasCancelled?: true;
}

/** Those that the running code lies in, or was called from. */
const scopesAround = new AsyncLocalStorage<Scope[]>();

interface Wait {
    handler: number;
    scopes: Scope[];
    /** An ask's id, or a received message's type, or nothing for a sleep. */
    key: number | string | undefined;
    resolve: (value: unknown) => void;
    reject: (error: Error) => void;
}

/** Node has no types at run time, and does not know which receives are written in a race. */
export function loadWorkflows(program: string): ProcessClass {
    const plain = program.replace(/receive<(\w+)>\(/g, 'receive("$1", ').replaceAll("race([", "race(() => [");
    return loadInNode(plain.replaceAll("Promise.race(", "ctx.race("), "App", { AskError, Cancelled });
}

export class ProcessInNode {
    readonly records: string[] = [];
    /** The ids of those that have not been answered, whether or not they have ended. */
    readonly asks: number[] = [];
    /** The messages that were kept until every handler had returned. */
    readonly leftOver: object[] = [];
    readonly #app: Handlers;
    readonly #handlers = new Map<number, Scope>();
    readonly #scopes: Scope[] = [];
    readonly #waits = new Set<Wait>();
    readonly #kept: [type: string, message: object][] = [];

    constructor(private readonly App: ProcessClass) {
        this.#app = new App();
    }

    get isWaiting(): boolean {
        return this.#waits.size > 0;
    }

    /** Whether some handler may still begin a receive. */
    get #expectsMessages(): boolean {
        return [...this.#waits].some(({ handler }) => {
            const { hasEnded, wasCancelled } = this.#handlers.get(handler) as Scope;
            return !hasEnded || wasCancelled;
        });
    }

    async begin(message: { id: number }): Promise<void> {
        const scope = this.#beginScope(message.id);
        this.#handlers.set(message.id, scope);
        const ended = scopesAround.run([scope], () => this.App.onBegin?.(this.#contextOf(message.id), message));
        (ended as Promise<void>).then(
            () => this.#endScope(scope),
            (error: unknown) => {
                if (!(error instanceof Cancelled)) throw error;
                this.#endScope(scope);
            },
        );
        await this.#settle();
    }

    async answer(id: number): Promise<void> {
        this.asks.splice(this.asks.indexOf(id), 1);
        if (!this.#give(id, { woken: id })) this.#app.onLateWoken?.(this.#contextOf(0), { woken: id });
        await this.#settle();
    }

    /** Resolves with false if it is refused. */
    async send(type: string, message: object): Promise<boolean> {
        if (this.#give(type, message)) await this.#settle();
        else if (this.#app[`on${type}`]) this.#app[`on${type}`]?.(this.#contextOf(0), message);
        else if (this.#expectsMessages) this.#kept.push([type, message]);
        else return false;
        return true;
    }

    async cancel(): Promise<void> {
        const handlers = new Set([...this.#waits].map(({ handler }) => handler).sort((one, other) => one - other));
        for (const handler of handlers) {
            for (const scope of this.#scopes) if (scope.handler === handler) scope.wasCancelled = true;
            for (const wait of this.#waits) {
                if (wait.handler === handler && this.#waits.delete(wait))
                    wait.reject(new Cancelled(typeof wait.key === "number"));
            }
            await this.#settle();
        }
    }

    /** Kept messages are given one at a time, the oldest first, each when the handlers can go no further. */
    async #settle(): Promise<void> {
        await setImmediate();
        const kept = this.#kept.findIndex(([type, message]) => this.#give(type, message));
        if (kept < 0 && !this.#expectsMessages) this.leftOver.push(...this.#kept.splice(0).map(([, each]) => each));
        if (kept < 0) return;
        this.#kept.splice(kept, 1);
        await this.#settle();
    }

    #give(key: Wait["key"], value: object): boolean {
        const wait = [...this.#waits].find((each) => each.key === key);
        wait?.resolve(value);
        return wait !== undefined && this.#waits.delete(wait);
    }

    #beginScope(handler: number): Scope {
        const scope = { handler };
        this.#scopes.push(scope);
        return scope;
    }

    #endScope(scope: Scope): void {
        scope.hasEnded = true;
        for (const wait of this.#waits) if (wait.scopes.includes(scope)) this.#waits.delete(wait);
    }

    #race(handler: number, list: () => Promise<unknown>[]): Promise<unknown> {
        const scope = this.#beginScope(handler);
        const end = (): void => this.#endScope(scope);
        try {
            const race = Promise.race(scopesAround.run([...(scopesAround.getStore() ?? []), scope], list));
            race.then(end, end);
            return race;
        } catch (error) {
            end();
            throw error;
        }
    }

    #wait(handler: number, key: Wait["key"], { signal }: Options = {}): Promise<unknown> {
        const scopes =
            typeof key === "string" ? (scopesAround.getStore() ?? []).filter((each) => !each.wasCancelled) : [];
        if (scopes.some(({ hasEnded }) => hasEnded)) return new Promise(() => undefined);
        if (signal?.aborted) return Promise.reject(new AskError(false));
        if (typeof key === "number") this.asks.push(key);
        const wait = { handler, key, scopes } as Wait;
        const promise = new Promise((resolve, reject) => Object.assign(wait, { resolve, reject }));
        this.#waits.add(wait);
        signal?.addEventListener("abort", () => {
            if (this.#waits.delete(wait)) wait.reject(new AskError(typeof key === "number"));
        });
        return promise;
    }

    #contextOf(handler: number): object {
        return {
            key: () => "",
            emit: ({ text }: { text: string }) => this.records.push(text),
            state: (use: (app: object) => unknown) => use(this.#app),
            ask: (_to: string, { id }: { id: number }, _ms: number, options?: Options) =>
                this.#wait(handler, id, options),
            receive: (type: string, _ms: number, options?: Options) => this.#wait(handler, type, options),
            sleep: (_ms: number, options?: Options) => this.#wait(handler, undefined, options),
            race: (list: () => Promise<unknown>[]) => this.#race(handler, list),
        };
    }
}
