// Brings every reader its records over one connection, with none skipped or repeated, through any number of boxes.
// The stream is opened again, from each reader's position, when a box fails and when readers come or go.
import type { Attempt } from "./attempt.js";
import { backOff, type Boxes, isFinal } from "./boxes.js";
import { eventsOf } from "./events.js";
import { Reader } from "./reader.js";
import type { OutputRecord } from "./types.js";

// An opening costs the cluster in proportion to its readers, so a stream lasts at least this long for each.
const leastMsForEachReader = 0.1;
// A stream is not replaced before its readers have started, or constant change would starve them. Nor does it wait
// longer than this for a stopped shard.
const longestStartMs = 250;
const changeCheckMs = 20;

export class Outputs {
    /** Those that want records. Each maps to the request that carries it, once there is one. */
    private readonly readers = new Map<Reader, Attempt | undefined>();
    private stream?: Attempt;
    private hasChanged = false;
    private running = false;

    constructor(private readonly boxes: Boxes) {}

    /** Never gives up on an outage. It ends when the signal fires or the client is closed. */
    async *recordsOf(process: string, after: number, era: number, signal?: AbortSignal): AsyncGenerator<OutputRecord> {
        const reader = new Reader(process, after, era);
        const isOver = (): boolean => this.boxes.closed || signal?.aborted === true;
        const remove = (): void => this.remove(reader);
        signal?.addEventListener("abort", remove);
        try {
            while (!isOver()) {
                const records = reader.takeAll();
                if (reader.wantsMore) this.add(reader);
                if (records.length === 0 && reader.error) throw reader.error;
                if (records.length === 0) await reader.nextChange();
                for (const record of records) {
                    if (isOver()) return;
                    yield record;
                }
            }
        } finally {
            signal?.removeEventListener("abort", remove);
            remove();
        }
    }

    private add(reader: Reader): void {
        if (this.readers.has(reader)) return;
        this.readers.set(reader, undefined);
        this.hasChanged = true;
        if (!this.running) void this.run();
    }

    private remove(reader: Reader): void {
        reader.wake();
        if (!this.readers.delete(reader)) return;
        this.hasChanged = true;
        if (this.readers.size === 0) this.stream?.end();
    }

    private async run(): Promise<void> {
        this.running = true;
        for (let failures = 0; ; ++failures) {
            await backOff(failures);
            if (this.readers.size === 0 || this.boxes.closed) break;
            const attempt = (this.stream = this.boxes.begin(failures));
            try {
                await this.carry(attempt, () => (failures = attempt.failures = 0));
            } catch (error) {
                if (isFinal(error)) {
                    for (const reader of this.readers.keys()) reader.error = error;
                    break;
                }
                if (!attempt.isEnded) this.boxes.leave(attempt.endpoint);
            } finally {
                this.boxes.finish(attempt);
            }
        }
        for (const reader of this.readers.keys()) this.remove(reader);
        this.running = false;
    }

    private async carry(attempt: Attempt, onProgress: () => void): Promise<void> {
        const carried = [...this.readers.keys()];
        for (const reader of carried) this.readers.set(reader, attempt);
        this.hasChanged = false;
        let unstarted = carried.length;
        let openedAt = Infinity;
        const timer = setInterval(() => {
            const leastMs = carried.length * leastMsForEachReader + (unstarted > 0 ? longestStartMs : 0);
            if (this.hasChanged && performance.now() - openedAt >= leastMs) attempt.end();
        }, changeCheckMs);
        try {
            for await (const event of eventsOf(attempt, carried, this.boxes.keepaliveMs())) {
                if (event.kind === "open") openedAt = performance.now();
                else onProgress();
                if (event.kind === "start" || event.kind === "refused") --unstarted;
                const reader = "reader" in event ? carried[event.reader] : undefined;
                // One that left and came back has missed some of this stream's records.
                if (!reader || this.readers.get(reader) !== attempt) continue;
                reader.hear(event);
                if (!reader.wantsMore) this.remove(reader);
            }
        } finally {
            clearInterval(timer);
        }
    }
}
