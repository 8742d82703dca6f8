// The inputs to one process that have keys. The cluster applies a key once, and takes the lines of a batch to one process
// in order, so each input is simply sent until it has an outcome. Does no I/O.
//
// A copy of an input that was given up may still be on its way, and no blank can take a key's place. So that input is
// sent again, for nobody, before any later one leaves.
import { TandemError } from "./error.js";
import {
    type Answer,
    awaitsReply,
    doubt,
    errorOfRefusal,
    type Input,
    isUnanswered,
    type Lines,
    nobody,
    reportApplied,
    takeLines,
} from "./numbering.js";
import { surelyRememberedMs } from "./producer.js";

interface Open extends Input {
    /** When a copy may first have reached a box, by the wall clock. */
    firstSentMs?: number;
    /** A copy went unanswered, or was applied. */
    mayBeApplied?: boolean;
}

export class Keyed {
    private queue: Open[] = [];
    private strays: Open[] = [];
    private inFlight = 0;
    private takenMs = 0;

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

    /** Returns whether later inputs must wait for that. */
    shutOutStrays(): boolean {
        if (this.strays.length > 0) {
            // If the cluster had forgotten the key, it would apply the input a second time.
            const isRemembered = ({ firstSentMs = 0 }: Open): boolean =>
                Math.abs(Date.now() - firstSentMs) < surelyRememberedMs;
            this.queue = this.strays.splice(0).filter(isRemembered);
        }
        return this.queue[0]?.resolve === nobody.resolve;
    }

    take(mostLines: number, mostBytes: number): Lines {
        const start = `{"to":${JSON.stringify(this.process)},"key":`;
        const lineOf = ({ key, json }: Input): string => `${start}${JSON.stringify(key)},${json}}`;
        const taken = takeLines(this.queue, mostLines, mostBytes, lineOf);
        this.inFlight = taken.lines.length;
        this.takenMs = Date.now();
        return taken;
    }

    settle(answers: readonly Answer[], nowMs: number): boolean {
        const open: Open[] = [];
        let hasProgress = false;
        for (const [line, input] of this.queue.splice(0, this.inFlight).entries()) {
            const answer = answers[line] ?? { status: "unknown" };
            input.firstSentMs ??= this.takenMs;
            if (answer.status === "saved" || answer.status === "duplicate") {
                if (awaitsReply(input, answer, nowMs)) open.push({ ...input, mayBeApplied: true });
                else reportApplied(this.process, input, answer);
            } else if (answer.status === "refused" && answer.by_handler) {
                input.reject(new TandemError("refused", answer.detail));
            } else if (answer.status === "refused" && (answer.reused || answer.kept)) {
                input.reject(errorOfRefusal(answer));
            } else if (answer.status === "refused" || answer.status === "unread") {
                // The cluster has kept nothing of this refusal, so it speaks only for this copy.
                const error = errorOfRefusal(answer);
                input.reject(input.mayBeApplied ? doubt(this.process, error.message) : error);
            } else {
                input.mayBeApplied ||= isUnanswered(answer);
                open.push(input);
                continue;
            }
            hasProgress = true;
        }
        this.queue = open.concat(this.queue);
        return hasProgress;
    }

    giveUp(error: TandemError): void {
        for (const input of this.queue.splice(0)) {
            const { json, key, firstSentMs } = input;
            const wasSent = firstSentMs !== undefined;
            input.reject(wasSent ? doubt(this.process, error.message) : error);
            if (wasSent) this.strays.push({ ...nobody, json, key, firstSentMs });
        }
    }
}
