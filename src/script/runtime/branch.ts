// One call of the program's functions that gives a race some promises, and the receives that it has begun.
// If it loses, they are only suspended, since the program may have kept a promise to await it again.

export interface Receive {
    promise: Promise<unknown>;
    /** Begins its call in the journal, anew if it was suspended. */
    listen: () => void;
    /** The latest such call. */
    call?: number;
}

export interface Member {
    receive: Receive;
    /** Whether this scope ends it. The reason for a function is in `Scopes.#hasAllRules`. */
    isBound: () => boolean;
}

function promisesIn(value: unknown): Promise<unknown>[] {
    if (typeof value !== "object" || value === null) return [];
    const parts = Object.values(Object.getOwnPropertyDescriptors(value)).map((each): unknown => each.value);
    return parts.filter((part): part is Promise<unknown> => part instanceof Promise);
}

export class Branch {
    /** The races that wait for it. The whole handler is among them once it is awaited outside any race. */
    readonly races = new Set<number>();
    /** Its promises that have not settled. */
    readonly pending = new Set<Promise<unknown>>();
    readonly members: Member[] = [];
    readonly suspended: Receive[] = [];
    /** Some promise of it has settled, or it gave none. What it has made goes on then. */
    hasWon = false;
    hasLost = false;

    constructor(readonly number: number) {}

    /** The result is a promise, or a list or an object that holds some. */
    follow(result: unknown): void {
        const promises = result instanceof Promise ? [result] : this.members.length > 0 ? promisesIn(result) : [];
        this.hasWon = promises.length === 0;
        for (const promise of promises) {
            const release = (): void => {
                this.pending.delete(promise);
                this.hasWon = true;
            };
            this.pending.add(promise);
            promise.then(release, release);
        }
    }

    wake(race: number): void {
        this.races.add(race);
        this.hasLost = false;
        for (const receive of this.suspended.splice(0)) receive.listen();
    }
}
