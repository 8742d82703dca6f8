// The inputs to one process that have keys. The cluster applies a key once, and takes the lines of a batch to one process
// in order, so each input is simply sent until it has an outcome. Does no I/O.
import { TandemError } from "./error.js";
import {
    type Answer,
    awaitsReply,
    doubt,
    errorOfRefusal,
    type Input,
    type Lines,
    reportApplied,
    takeLines,
} from "./numbering.js";

interface Open extends Input {
    /** A copy went unanswered, or was applied. No blank can take a key's place, so a later refusal proves nothing. */
    mayBeApplied?: boolean;
}

export class Keyed {
    private queue: Open[] = [];
    private inFlight = 0;

    constructor(private readonly process: string) {}

    get size(): number {
        return this.queue.length;
    }

    get deferredAt(): number | undefined {
        return this.queue[0]?.deferredAt;
    }

    add(input: Input): void {
        this.queue.push({ ...input });
    }

    take(mostLines: number, mostBytes: number): Lines {
        const start = `{"to":${JSON.stringify(this.process)},"key":`;
        const lineOf = ({ key, json }: Input): string => `${start}${JSON.stringify(key)},${json}}`;
        const taken = takeLines(this.queue, mostLines, mostBytes, lineOf);
        this.inFlight = taken.lines.length;
        return taken;
    }

    settle(answers: readonly Answer[], nowMs: number): boolean {
        const open: Open[] = [];
        let hasProgress = false;
        for (const [line, input] of this.queue.splice(0, this.inFlight).entries()) {
            const answer = answers[line] ?? { status: "unknown" };
            if (answer.status === "saved" || answer.status === "duplicate") {
                if (awaitsReply(input, answer, nowMs)) open.push({ ...input, mayBeApplied: true });
                else reportApplied(this.process, input, answer);
            } else if (answer.status === "refused" && (answer.by_handler || answer.reused)) {
                input.reject(new TandemError("refused", answer.detail));
            } else if (answer.status === "refused" || answer.status === "unread") {
                this.reject(input, errorOfRefusal(answer));
            } else {
                open.push({ ...input, mayBeApplied: true });
                continue;
            }
            hasProgress = true;
        }
        this.queue = open.concat(this.queue);
        return hasProgress;
    }

    giveUp(error: TandemError): void {
        for (const input of this.queue.splice(0)) this.reject(input, error);
    }

    private reject(input: Open, error: TandemError): void {
        input.reject(input.mayBeApplied ? doubt(this.process, error.message) : error);
    }
}
