// Finds where outputs end now. Questions share one short request at a time, which leaves a browser's few connections
// to inputs, and spares the stream of records an opening for each new reader.
import type { Attempt } from "./attempt.js";
import { backOff, type Boxes, isFinal } from "./boxes.js";
import { errorOfStatus } from "./error.js";
import { eventsOf } from "./events.js";

interface Question {
    process: string;
    deadline: number;
    resolve(position: number): void;
    reject(error: unknown): void;
}

export class Positions {
    private readonly open = new Set<Question>();
    private asking = false;

    constructor(private readonly boxes: Boxes) {}

    /** The number of the process's latest record. */
    of(process: string): Promise<number> {
        return new Promise((resolve, reject) => {
            this.open.add({ process, deadline: performance.now() + this.boxes.timing.patienceMs, resolve, reject });
            if (!this.asking) void this.askUntilDone();
        });
    }

    private async askUntilDone(): Promise<void> {
        this.asking = true;
        for (let failures = 0; this.open.size > 0;) {
            await backOff(failures);
            try {
                await this.boxes.once(failures, (attempt) => this.ask(attempt, [...this.open]));
                failures = 0;
            } catch (error) {
                ++failures;
                for (const question of this.open) {
                    if (!isFinal(error) && !this.boxes.closed && performance.now() <= question.deadline) continue;
                    this.open.delete(question);
                    question.reject(error);
                }
            }
        }
        this.asking = false;
    }

    private async ask(attempt: Attempt, questions: readonly Question[]): Promise<void> {
        let left = questions.length;
        let answeredAt = performance.now();
        for await (const event of eventsOf(attempt, questions, this.boxes.keepaliveMs())) {
            const question = "reader" in event ? questions[event.reader] : undefined;
            if (event.kind === "open") answeredAt = performance.now();
            if (question && (event.kind === "start" || event.kind === "refused")) {
                this.open.delete(question);
                if (event.kind === "refused") question.reject(errorOfStatus(event.status, event.detail));
                else question.resolve(event.after);
                answeredAt = performance.now();
                if (--left === 0) return;
            }
            // The records of other processes must not keep the request waiting for a stopped shard.
            if (performance.now() - answeredAt > this.boxes.timing.silenceMs) throw new Error("a shard is silent");
        }
    }
}
