// Numbers the inputs to one process so that each is applied once and in order. Does no I/O.
//
// The cluster applies a number once, so sending again is always safe. But an invalid input uses up no number, and a
// stray copy of it may be valid when it arrives, as after a deploy. A browser makes such copies without telling. So a
// blank takes the input's place, and only when that has used up the number is the input reported as refused.
import { TandemError } from "./error.js";
import { utf8Bytes } from "./json.js";
import { randomName } from "./random.js";

interface Applied {
    reply?: unknown;
    parked?: string;
    deferred?: boolean;
    forgotten?: boolean;
}

function whyNoReply({ parked, deferred, forgotten }: Applied): string | undefined {
    if (parked !== undefined) return `is parked: ${parked}`;
    if (deferred) return "has not yet replied";
    return forgotten ? "no longer has its reply" : undefined;
}

export type Answer =
    | ({ status: "saved" | "duplicate" } & Applied)
    | { status: "refused"; detail: string; reused?: boolean; next?: number; by_handler?: boolean }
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
    /** While this is set, a blank is sent in the input's place. */
    refusal?: string | undefined;
    deferredAt?: number;
}

const longestReplyMs = 20_000;

/** Takes the number of an input that was given up. */
const blank = { json: "", refusal: "", wantsReply: false, resolve: () => undefined, reject: () => undefined };

export class Numbering {
    private queue: Numbered[] = [];
    private inFlight = 0;
    private numbered = 0;
    /** The highest number that the cluster is known to have used up. */
    private used = 0;
    /** The highest number that may have reached a box. */
    private sent = 0;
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
        // A stray copy of an input that was given up must not follow this one.
        while (this.numbered < this.sent) this.queue.push({ ...blank, seq: ++this.numbered });
        this.queue.push({ ...input, seq: ++this.numbered });
    }

    /** The next lines of a batch, at least one. Until they are settled, the same ones are taken again. */
    take(mostLines: number, mostBytes: number): { lines: string[]; bytes: number } {
        const lines: string[] = [];
        const start = `{"to":${JSON.stringify(this.process)},"producer":"${this.producer}"`;
        let bytes = 0;
        for (const input of this.queue) {
            const line = `${start},"seq":${input.seq},${input.refusal === undefined ? input.json : '"blank":true'}}`;
            const withLine = bytes + utf8Bytes(line) + "\n".length;
            if (lines.length > 0 && withLine > mostBytes) break;
            bytes = withLine;
            lines.push(line);
            if (input.wantsReply || lines.length === mostLines) break;
        }
        this.inFlight = lines.length;
        return { lines, bytes };
    }

    /** When the first input was found to have a deferred reply, if that is awaited. A repeat asks for the reply. */
    get deferredAt(): number | undefined {
        return this.queue[0]?.deferredAt;
    }

    /** Takes the answers to the lines in flight, where a missing one is unknown. Returns whether there was progress. */
    settle(answers: readonly Answer[], nowMs = 0): boolean {
        const sent = this.queue.splice(0, this.inFlight);
        this.inFlight = 0;
        // Behind another line, a gap would mean only that this one overtook it.
        let deadEnd = answers[0]?.status === "gap" ? "the cluster has forgotten this client's numbers" : undefined;
        const open: Numbered[] = [];
        let hasProgress = false;
        let isBehindReuse = false;
        for (const [line, input] of sent.entries()) {
            const answer = answers[line] ?? { status: "unknown" };
            this.sent = Math.max(this.sent, input.seq);
            if (answer.status === "unknown") this.adrift = Math.max(this.adrift, input.seq);
            if (answer.status === "saved" || answer.status === "duplicate") {
                const isAwaited = input.wantsReply && answer.deferred;
                if (isAwaited && nowMs - (input.deferredAt ??= nowMs) < longestReplyMs) {
                    this.used = Math.max(this.used, input.seq);
                    open.push(input);
                } else {
                    this.conclude(input, answer);
                }
            } else if (answer.status === "refused" && answer.by_handler) {
                this.conclude({ ...input, refusal: answer.detail }, {});
            } else if ((answer.status !== "refused" && answer.status !== "unread") || isBehindReuse) {
                open.push(input);
                continue;
            } else if (answer.status === "refused" && answer.reused) {
                isBehindReuse = true;
                if (input.refusal === undefined) {
                    deadEnd = "another input has one of this client's numbers";
                    this.refuseUnlessAdrift(input, answer.detail);
                } else {
                    // A stray copy came before the blank. A repeat of the input gets that copy's answer.
                    this.used = Math.max(this.used, input.seq, Math.min((answer.next ?? 0) - 1, this.sent));
                    open.push({ ...input, refusal: undefined });
                }
            } else if (input.refusal !== undefined) {
                // Even the blank is refused, as when the name or the token is at fault.
                deadEnd = answer.detail;
                this.refuseUnlessAdrift(input, input.refusal);
            } else if (input.seq <= this.used) {
                input.reject(this.doubt(answer.detail));
            } else {
                open.push({ ...input, refusal: answer.detail });
            }
            hasProgress = true;
        }
        this.queue = open.concat(this.queue);
        if (isBehindReuse) this.queue = this.queue.filter((input) => input.json !== "" || input.seq > this.used);
        if (deadEnd === undefined) return hasProgress;
        this.giveUpThrough(Math.max(this.adrift, this.used), deadEnd);
        this.changeProducer();
        return true;
    }

    /** Rejects every input. */
    giveUp(error: TandemError): void {
        this.giveUpThrough(this.sent, error.message);
        for (const input of this.queue.splice(0)) input.reject(error);
        this.numbered = this.used;
    }

    /** For a line that has used up its number. */
    private conclude(input: Numbered, answer: Applied): void {
        this.used = Math.max(this.used, input.seq);
        const why = whyNoReply(answer);
        if (input.refusal !== undefined) {
            input.reject(new TandemError("refused", input.refusal));
        } else if (input.wantsReply && why !== undefined) {
            input.reject(new TandemError("unknown", `the input is saved, but ${this.process} ${why}`));
        } else {
            input.resolve(answer.reply);
        }
    }

    private doubt(why: string): TandemError {
        return new TandemError("unknown", `an input to ${this.process} may or may not be applied: ${why}`);
    }

    private refuseUnlessAdrift(input: Numbered, why: string): void {
        const mayBeApplied = input.seq <= Math.max(this.adrift, this.used);
        input.reject(mayBeApplied ? this.doubt(why) : new TandemError("refused", why));
    }

    private giveUpThrough(seq: number, why: string): void {
        const error = this.doubt(why);
        for (const input of this.queue) if (input.seq <= seq) input.reject(error);
        this.queue = this.queue.filter((input) => input.seq > seq);
    }

    private changeProducer(): void {
        this.producer = randomName();
        this.used = this.sent = this.adrift = this.numbered = 0;
        for (const input of this.queue) input.seq = ++this.numbered;
    }
}
