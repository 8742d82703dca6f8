// Gathers inputs into batches and sends each until it has an outcome. A process is in one batch at a time, which keeps
// its inputs in order; one that makes no progress waits aside, so that it does not hold up the others.
import { backOff, type Boxes } from "./boxes.js";
import { TandemError } from "./error.js";
import { parseJson } from "./json.js";
import type { Answer, Input } from "./numbering.js";
import { Order } from "./order.js";
import { Producer } from "./producer.js";

// A browser opens six connections to a box, and readers need two.
const mostBatches = 3;
const batchLines = 2000;
const fewestLines = 32;
const batchBytes = 500_000;
const tooLarge = 413;
// A box that waited for a deferred reply would hold one of those connections. So the client asks again instead.
const noWaiting = "application/x-ndjson;outcomes=final;replies=immediate";
const longestReplyPauseMs = 500;

interface Destination {
    inputs: Order;
    /** Whether it is ready, in a batch or backing off. */
    active: boolean;
    failures: number;
    progressAt: number;
}

interface Batch {
    parts: { to: Destination; lines: number }[];
    lines: string[];
    bytes: number;
}

function pause({ failures, inputs: { deferredAt } }: Destination): Promise<void> {
    if (failures > 0 || deferredAt === undefined) return backOff(failures);
    const pauseMs = Math.min((performance.now() - deferredAt) / 4, longestReplyPauseMs);
    return new Promise((resolve) => setTimeout(resolve, pauseMs));
}

export class Sender {
    readonly producer = new Producer();
    private readonly destinations = new Map<string, Destination>();
    private readonly ready = new Set<Destination>();
    private batches = 0;
    /** The latest of any destination. */
    private progressAt = 0;
    /** Lowered when something on the way, such as a proxy, finds a batch too large. */
    private mostBytes = batchBytes;
    /** Lowered by a box that is short of time, and doubled by each answer that sets no limit. */
    private mostLines = batchLines;

    private readonly accept: string;

    constructor(
        private readonly boxes: Boxes,
        evenIfHeld: boolean,
    ) {
        this.accept = evenIfHeld ? `${noWaiting};held=saved` : noWaiting;
    }

    add(process: string, input: Input): void {
        let to = this.destinations.get(process);
        if (!to) {
            to = { inputs: new Order(process, this.producer.latest), active: false, failures: 0, progressAt: 0 };
            this.destinations.set(process, to);
        }
        to.inputs.add(input);
        if (to.active) return;
        Object.assign(to, { active: true, failures: 0, progressAt: performance.now() });
        this.makeReady(to);
    }

    // Sending waits for the end of this turn, so that a loop of sends leaves as one batch.
    private makeReady(to: Destination): void {
        if (this.ready.size === 0)
            queueMicrotask(() => {
                this.sendBatches();
            });
        this.ready.add(to);
    }

    private sendBatches(): void {
        while (this.ready.size > 0 && this.batches < mostBatches) {
            ++this.batches;
            void this.deliver(this.gather()).finally(() => {
                --this.batches;
                this.sendBatches();
            });
        }
    }

    private gather(): Batch {
        const batch: Batch = { parts: [], lines: [], bytes: 0 };
        let retrying: boolean | undefined;
        for (const to of this.ready) {
            // A batch is answered with its slowest line, so those that have stalled travel apart.
            retrying ??= to.failures > 0;
            if (retrying !== to.failures > 0) continue;
            const room = this.mostBytes - batch.bytes;
            const { lines, bytes } = to.inputs.take(this.mostLines - batch.lines.length, room);
            // A huge input goes alone, so that no other is refused with it.
            if (bytes > room && batch.parts.length > 0) break;
            this.ready.delete(to);
            // It has only been waiting behind others, which is no stall while they get on.
            if (to.failures === 0) to.progressAt = Math.max(to.progressAt, this.progressAt);
            batch.parts.push({ to, lines: lines.length });
            batch.lines.push(...lines);
            batch.bytes += bytes;
            if (batch.bytes >= this.mostBytes || batch.lines.length === this.mostLines) break;
        }
        return batch;
    }

    private async deliver({ parts, lines, bytes }: Batch): Promise<void> {
        const { answers, trouble } = await this.post(lines, Math.max(...parts.map(({ to }) => to.failures)));
        if (trouble.status === tooLarge && lines.length > 1) {
            this.mostBytes = Math.min(this.mostBytes, bytes / 2);
            for (const { to } of parts) this.makeReady(to);
            return;
        }
        let first = 0;
        for (const { to, lines: count } of parts) {
            const progressed =
                answers !== undefined && to.inputs.settle(answers.slice(first, first + count), performance.now());
            // A token's rate holds an input back only until its turn comes, so that uses no patience.
            if (progressed || "over_rate" in (answers?.[first] ?? {}))
                to.progressAt = this.progressAt = performance.now();
            to.failures = progressed ? 0 : to.failures + 1;
            first += count;
            const hopeless =
                !answers || this.boxes.closed || performance.now() - to.progressAt > this.boxes.timing.patienceMs;
            if (hopeless) to.inputs.giveUp(trouble);
            to.active = !to.inputs.isEmpty;
            if (to.active)
                void pause(to).then(() => {
                    this.makeReady(to);
                });
        }
    }

    private limitLines(lines: number): void {
        this.mostLines = Math.min(Math.max(lines, fewestLines), batchLines);
    }

    /** There are no answers if the batch certainly was not taken, and sending it again would not help. */
    private async post(lines: string[], failures: number): Promise<{ answers?: Answer[]; trouble: TandemError }> {
        if (this.boxes.closed) return { trouble: new TandemError("unavailable", "the client is closed") };
        try {
            const answers = await this.boxes.once(failures, async (attempt) => {
                const text = await attempt.text("/v1/inputs", lines.join("\n"), { accept: this.accept });
                const credit = Number.parseInt(attempt.headers?.get("Tandem-Credit") ?? "", 10);
                this.limitLines(Number.isNaN(credit) ? 2 * this.mostLines : credit);
                return text
                    .trimEnd()
                    .split("\n")
                    .map((line) => parseJson(line) as Answer);
            });
            return {
                answers,
                trouble: new TandemError("unavailable", "the process is overloaded, or its shard is stopped"),
            };
        } catch (error) {
            const trouble = error as TandemError;
            if (trouble.kind === "denied") return { trouble };
            if (trouble.kind !== "refused") {
                // A full batch may have been given up while it waited for its turn.
                if (2 * lines.length > this.mostLines) this.limitLines(Math.floor(lines.length / 4));
                return { answers: [], trouble };
            }
            return { answers: lines.map(() => ({ status: "unread", detail: trouble.message })), trouble };
        }
    }
}
