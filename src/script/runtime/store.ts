import type { StoreRange } from "../package/index.js";
import { host, type Key, type StoreNumber } from "./host.js";
import { protectTable } from "./variables.js";

export class Store {
    #number: StoreNumber;
    /** Only for a table's: the entries that have been read. The host keeps those of a process. */
    #read: Map<Key, unknown> | undefined;

    static open(number: number, isOfTable: boolean): Store {
        const store = new Store();
        store.#number = number;
        if (isOfTable) {
            store.#read = new Map();
            host.markAsScratch(store);
        }
        return store;
    }

    static close(store: unknown): StoreNumber {
        if (!(store instanceof Store)) throw new TypeError("a field that is a Store was given something else");
        return store.#number;
    }

    get size(): number {
        return host.storeSize(this.#number);
    }

    has(key: Key): boolean {
        return host.storeHas(this.#number, key);
    }

    get(key: Key): unknown {
        const read = this.#read;
        if (!read) return host.storeGet(this.#number, key);
        if (read.has(key)) return read.get(key);
        const value = host.storeGet(this.#number, key);
        protectTable(value);
        if (typeof value === "object") read.set(key, value);
        return value;
    }

    set(key: Key, value: unknown): void {
        host.storeSet(this.#number, key, value);
    }

    delete(key: Key): boolean {
        return host.storeDelete(this.#number, key);
    }

    clear(): void {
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
}
