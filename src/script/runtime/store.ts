import type { StoreRange } from "../package/index.js";
import { host, type Key, type StoreNumber } from "./host.js";
import { protectTable } from "./variables.js";

export class Store {
    #number: StoreNumber;
    #isOfTable = false;
    /** The objects that the handler has had. It may have changed them in place, so each is written back. */
    #held: Map<Key, unknown> | undefined;

    static open(number: number, isOfTable: boolean): Store {
        const store = new Store();
        store.#number = number;
        store.#isOfTable = isOfTable;
        if (isOfTable) host.markAsScratch(store); // Reading an entry changes `#held`.
        return store;
    }

    static close(store: unknown): StoreNumber {
        if (!(store instanceof Store)) throw new TypeError("a field that is a Store was given something else");
        if (store.#held && !store.#isOfTable) {
            for (const [key, value] of store.#held) host.storeSet(store.#number, key, value);
        }
        return store.#number;
    }

    get size(): number {
        return host.storeSize(this.#number);
    }

    has(key: Key): boolean {
        return host.storeHas(this.#number, key);
    }

    get(key: Key): unknown {
        const held = this.#held?.get(key);
        if (held !== undefined) return held;
        const value = host.storeGet(this.#number, key);
        if (this.#isOfTable) protectTable(value);
        this.#hold(key, value);
        return value;
    }

    set(key: Key, value: unknown): void {
        host.storeSet(this.#number, key, value);
        this.#hold(key, value);
    }

    delete(key: Key): boolean {
        this.#held?.delete(key);
        return host.storeDelete(this.#number, key);
    }

    clear(): void {
        this.#held = undefined;
        host.storeClear(this.#number);
    }

    /** Each step looks for the next key afresh, so the Store may change meanwhile. */
    *keys({ from, reverse = false }: StoreRange<Key> = {}): Generator<Key> {
        let key = host.storeNext(this.#number, from, true, reverse);
        for (; key !== undefined; key = host.storeNext(this.#number, key, false, reverse)) yield key;
    }

    *values(range?: StoreRange<Key>): Generator {
        for (const key of this.keys(range)) yield this.get(key);
    }

    *entries(range?: StoreRange<Key>): Generator<[Key, unknown]> {
        for (const key of this.keys(range)) yield [key, this.get(key)];
    }

    [Symbol.iterator](): Generator<[Key, unknown]> {
        return this.entries();
    }

    #hold(key: Key, value: unknown): void {
        if (typeof value === "object" && value !== null) (this.#held ??= new Map()).set(key, value);
        else this.#held?.delete(key);
    }
}
