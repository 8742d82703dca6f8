// Numbers the inputs to one process so that each is applied once and in order. Does no I/O.
//
// The cluster applies a number once, so sending again is always safe. But a refused input uses up no number, and those
// behind it must move down. If a copy of one of them went unanswered it may still arrive, and would then be applied a
// second time. In that case they move to a new producer instead, and the old copies meet the unfilled number for ever.
import { TandemError } from "./error.js";
import { utf8Bytes } from "./json.js";
import { randomName } from "./random.js";

export type Answer =
    | { status: "saved" | "duplicate"; reply?: unknown; parked?: string; deferred?: boolean }
    | { status: "refused"; detail: string; reused?: boolean; by_handler?: boolean }
    /** The request was turned down before any box looked at the line, so this says nothing of earlier copies. */
    | { status: "unread"; detail: string }
    | { status: "gap"; expected: number }
    | { status: "unknown" };

export interface Input {
    /** The members `type` and `body`, as JSON. */
    json: string;
    /** Only the latest input's reply is kept for a retry, so nothing may be sent past this one. */
    wantsReply: boolean;
    resolve(reply: unknown): void;
    reject(error: TandemError): void;
}

interface Numbered extends Input {
    seq: number;
}

export class Numbering {
    private queue: Numbered[] = [];
    private inFlight = 0;
    private numbered = 0;
    private applied = 0;
    /** The highest number of which a copy went unanswered. */
    private adrift = 0;

    constructor(
        readonly process: string,
        private producer: string,
    ) {}

    get size(): number {
        return this.queue.length;
    }

    add(input: Input): void {
        this.queue.push({ ...input, seq: ++this.numbered });
    }

    /** The next lines of a batch, at least one. Until they are settled, the same ones are taken again. */
    take(mostLines: number, mostBytes: number): { lines: string[]; bytes: number } {
        const lines: string[] = [];
        const start = `{"to":${JSON.stringify(this.process)},"producer":"${this.producer}"`;
        let bytes = 0;
        for (const input of this.queue) {
            const line = `${start},"seq":${input.seq},${input.json}}`;
            const withLine = bytes + utf8Bytes(line) + "\n".length;
            if (lines.length > 0 && withLine > mostBytes) break;
            bytes = withLine;
            lines.push(line);
            if (input.wantsReply || lines.length === mostLines) break;
        }
        this.inFlight = lines.length;
        return { lines, bytes };
    }

    /** Takes the answers to the lines in flight, where a missing one is unknown. Returns whether there was progress. */
    settle(answers: readonly Answer[]): boolean {
        const sent = this.queue.splice(0, this.inFlight);
        const isReused = answers.some((answer) => answer.status === "refused" && answer.reused);
        const open = sent.filter((input, line) => !this.conclude(input, answers[line] ?? { status: "unknown" }));
        this.queue = open.concat(this.queue);
        this.inFlight = 0;

        const line = open[0] ? sent.indexOf(open[0]) : -1;
        const answer = answers[line];
        if (isReused) {
            this.giveUpAdrift("another input has one of this client's numbers");
            this.changeProducer();
        } else if (answer?.status === "gap" && answer.expected > this.applied) {
            this.closeHole(answer.expected);
        } else if (answer?.status === "gap" && line === 0) {
            // Behind another line, the same answer would mean only that this one overtook it.
            this.giveUpAdrift("the cluster has forgotten this client's numbers");
            this.changeProducer();
        } else {
            return open.length < sent.length;
        }
        return true;
    }

    /** Rejects every input. Later ones start afresh. */
    giveUp(error: TandemError): void {
        this.giveUpAdrift(error.message);
        for (const input of this.queue.splice(0)) input.reject(error);
        if (this.adrift > this.applied) this.changeProducer();
        this.numbered = this.applied;
    }

    private conclude(input: Numbered, answer: Answer): boolean {
        switch (answer.status) {
            case "saved":
            case "duplicate":
                this.applied = Math.max(this.applied, input.seq);
                if (input.wantsReply && (answer.parked !== undefined || answer.deferred)) {
                    const why = answer.parked === undefined ? "has not yet replied" : `is parked: ${answer.parked}`;
                    input.reject(new TandemError("unknown", `the input is saved, but ${this.process} ${why}`));
                } else {
                    input.resolve(answer.reply);
                }
                return true;
            case "refused":
            case "unread": {
                if (answer.status === "refused" && answer.by_handler) this.applied = Math.max(this.applied, input.seq);
                const isBlind = answer.status === "unread" || answer.reused;
                const mayBeApplied = isBlind && input.seq <= this.adrift;
                input.reject(mayBeApplied ? this.doubt(answer.detail) : new TandemError("refused", answer.detail));
                return true;
            }
            case "unknown":
                this.adrift = Math.max(this.adrift, input.seq);
                return false;
            case "gap":
                return false;
        }
    }

    private closeHole(expected: number): void {
        if (this.adrift >= expected) this.changeProducer();
        else this.renumberAfter(expected - 1);
    }

    private doubt(why: string): TandemError {
        return new TandemError("unknown", `an input to ${this.process} may or may not be applied: ${why}`);
    }

    private giveUpAdrift(why: string): void {
        const error = this.doubt(why);
        for (const input of this.queue) if (input.seq <= this.adrift) input.reject(error);
        this.queue = this.queue.filter((input) => input.seq > this.adrift);
    }

    private changeProducer(): void {
        this.producer = randomName();
        this.adrift = 0;
        this.renumberAfter(0);
    }

    private renumberAfter(applied: number): void {
        this.applied = this.numbered = applied;
        for (const input of this.queue) input.seq = ++this.numbered;
    }
}
