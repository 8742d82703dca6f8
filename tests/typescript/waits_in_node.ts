// One process whose waiting calls are plain promises in Node. It follows the manual, and has no journal and no replay.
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

interface Wait {
    handler: number;
    /** An ask's id, or a received message's type, or nothing for a sleep. */
    key: number | string | undefined;
    promise: Promise<unknown>;
    resolve: (value: unknown) => void;
    reject: (error: Error) => void;
}

/** Node has no types at run time, and does not know which receives are written in a race. */
export function loadWorkflows(program: string): ProcessClass {
    const plain = program.replace(/receive<(\w+)>\(/g, 'receive("$1", ').replaceAll("Promise.race(", "ctx.race(");
    return loadInNode(plain, "App", { AskError, Cancelled });
}

export class ProcessInNode {
    readonly records: string[] = [];
    /** The ids of those that have not been answered, whether or not they have ended. */
    readonly asks: number[] = [];
    readonly #app: Handlers;
    readonly #waits = new Set<Wait>();
    readonly #kept: [type: string, message: object][] = [];

    constructor(private readonly App: ProcessClass) {
        this.#app = new App();
    }

    get isWaiting(): boolean {
        return this.#waits.size > 0;
    }

    async begin(message: { id: number }): Promise<void> {
        const ended = this.App.onBegin?.(this.#contextOf(message.id), message) as Promise<void>;
        const endReceives = (): void => this.#endReceives(({ handler }) => handler === message.id);
        ended.then(endReceives, (error: unknown) => {
            if (!(error instanceof Cancelled)) throw error;
            endReceives();
        });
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
        else if (this.isWaiting) this.#kept.push([type, message]);
        else return false;
        return true;
    }

    async cancel(): Promise<void> {
        const handlers = new Set([...this.#waits].map(({ handler }) => handler).sort((one, other) => one - other));
        for (const handler of handlers) {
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
        if (kept < 0) return;
        this.#kept.splice(kept, 1);
        await this.#settle();
    }

    #give(key: Wait["key"], value: object): boolean {
        const wait = [...this.#waits].find((each) => each.key === key);
        wait?.resolve(value);
        return wait !== undefined && this.#waits.delete(wait);
    }

    #endReceives(isAmong: (wait: Wait) => boolean): void {
        for (const wait of this.#waits) if (typeof wait.key === "string" && isAmong(wait)) this.#waits.delete(wait);
    }

    #wait(handler: number, key: Wait["key"], { signal }: Options = {}): Promise<unknown> {
        if (signal?.aborted) return Promise.reject(new AskError(false));
        if (typeof key === "number") this.asks.push(key);
        const wait = { handler, key } as Wait;
        wait.promise = new Promise((resolve, reject) => Object.assign(wait, { resolve, reject }));
        this.#waits.add(wait);
        signal?.addEventListener("abort", () => {
            if (this.#waits.delete(wait)) wait.reject(new AskError(typeof key === "number"));
        });
        return wait.promise;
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
            race: (promises: Promise<unknown>[]) => {
                const race = Promise.race(promises);
                const endLosers = (): void => this.#endReceives(({ promise }) => promises.includes(promise));
                race.then(endLosers, endLosers);
                return race;
            },
        };
    }
}
