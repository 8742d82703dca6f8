// A durable consumer: the records of every process under a prefix, which the cluster keeps until they are acknowledged.
import type { Attempt } from "./attempt.js";
import { backOff, type Boxes, isFinal } from "./boxes.js";
import { errorOfStatus, TandemError } from "./error.js";
import { serverEventsOf } from "./events.js";
import { parseJson } from "./json.js";
import type { ConsumedRecord } from "./types.js";

export interface ConsumeOptions {
    /** If it is given, the consumer is first made, unless it exists. */
    prefix?: string;
    /** With a prefix: keep only these records. */
    types?: readonly string[];
    /** The id of a record. Without it, reading starts at the last acknowledgement. */
    after?: string;
    signal?: AbortSignal;
}

export class Consumer<Outputs = Record<string, unknown>> {
    private wasReset = false;
    private hasMissed = false;

    private constructor(
        private readonly boxes: Boxes,
        private readonly path: string,
        private after: string | undefined,
        private readonly signal: AbortSignal | undefined,
    ) {}

    static async open<Outputs>(boxes: Boxes, name: string, options: ConsumeOptions): Promise<Consumer<Outputs>> {
        const { prefix, types, after, signal } = options;
        if (!/^(?!\.\.?$)[\w.-]+$/.test(name)) throw new TandemError("refused", `a consumer cannot be named ${name}`);
        const path = `/v1/consumers/${name}`;
        if (prefix !== undefined) {
            const manner = { method: "PUT", version: '"unknown"' };
            await boxes.persist((attempt) => attempt.text(path, JSON.stringify({ prefix, types }), manner));
        } else if (types !== undefined) {
            throw new TandemError("refused", "types: a consumer gets them when it is made, so give its prefix too");
        }
        return new Consumer(boxes, path, after, signal);
    }

    /** Resolves once the cluster has let go, for good, of the record with this id and of all before it. */
    async ack(id: string): Promise<void> {
        await this.boxes.persist((attempt) => attempt.text(`${this.path}/ack`, JSON.stringify({ id })));
    }

    /**
     * Goes on after the last record that any loop over it was given. It never gives up on an outage, and ends when the
     * signal fires or the client is closed.
     */
    async *[Symbol.asyncIterator](): AsyncGenerator<ConsumedRecord<Outputs>, void> {
        for (let failures = 0; ; ++failures) {
            await backOff(failures);
            if (this.isOver()) return;
            const attempt = this.boxes.begin(failures);
            const end = (): void => attempt.end();
            this.signal?.addEventListener("abort", end);
            try {
                yield* this.recordsFrom(attempt, () => (failures = attempt.failures = 0));
            } catch (error) {
                if (isFinal(error)) throw error;
            } finally {
                this.signal?.removeEventListener("abort", end);
                this.boxes.finish(attempt);
            }
            if (!this.isOver()) this.boxes.leave(attempt.endpoint);
        }
    }

    private isOver(): boolean {
        return this.boxes.closed || this.signal?.aborted === true;
    }

    private async *recordsFrom(attempt: Attempt, onProgress: () => void): AsyncGenerator<ConsumedRecord<Outputs>> {
        const after = this.after ? `&after=${encodeURIComponent(this.after)}` : "";
        const path = `${this.path}/output?keepalive=${this.boxes.keepaliveMs()}${after}`;
        for await (const events of serverEventsOf(attempt, path)) {
            for (const { id, event, data } of events) {
                if (this.isOver()) return;
                this.after = id ?? this.after;
                if (data === undefined) continue;
                onProgress();
                if (event === "reset") this.wasReset = true;
                if (event === "gap") this.hasMissed = true;
                if (event === "refused") {
                    const { status, detail } = parseJson(data) as { status: number; detail: string };
                    throw errorOfStatus(status, detail);
                }
                if (event !== undefined) continue;
                const record = Object.assign(parseJson(data) as object, { id }) as ConsumedRecord<Outputs>;
                if (this.wasReset) record.reset = true;
                if (this.hasMissed) record.missed = true;
                this.wasReset = this.hasMissed = false;
                yield record;
            }
        }
    }
}
