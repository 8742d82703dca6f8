// Numbers the inputs to one process so that each is applied once and in order. Does no I/O.
//
// The cluster applies a number once, so sending again is always safe. But an invalid input uses up no number, and a
// stray copy of it may be valid when it arrives, as after a deploy. A browser makes such copies without telling. So a
// blank takes the input's place, and only when that has used up the number is the input reported as refused.
import { TandemError } from "./error.js";
import { explainRefusal, utf8Bytes } from "./json.js";
import { Producer, surelyRememberedMs } from "./producer.js";

interface Applied {
    reply?: unknown;
    parked?: string;
    deferred?: boolean;
    forgotten?: boolean;
    perhaps_refused?: boolean;
    /** Only ever false, and then with `next`. */
    compared?: boolean;
    next?: number;
}

function whyNoReply({ parked, deferred, forgotten }: Applied): string | undefined {
    if (parked !== undefined) return `is parked: ${parked}`;
    if (deferred) return "has not yet replied";
    return forgotten ? "no longer has its reply" : undefined;
}

export function errorOfRefusal({ detail, denied }: { detail: string; denied?: boolean }): TandemError {
    return denied ? new TandemError("denied", detail, 403) : new TandemError("refused", explainRefusal(detail));
}

interface Refused {
    status: "refused";
    detail: string;
    denied?: boolean;
    reused?: boolean;
    by_handler?: boolean;
    kept?: boolean;
}

interface Expired {
    status: "expired";
    now: number;
    forgotten: boolean;
}

export type Answer =
    | ({ status: "saved" | "duplicate" } & Applied)
    | (Refused & Applied)
    /** The request was turned down before any box looked at the line, so this says nothing of earlier copies. */
    | { status: "unread"; detail: string }
    | { status: "gap"; expected: number }
    | Expired
    | { status: "unknown"; taken?: false; over_rate?: true };

/** Whether the line may have had an effect that its answer does not tell. */
export function isUnanswered(answer: Answer): boolean {
    return answer.status === "unknown" && answer.taken === undefined;
}

export interface Input {
    /** The members `type` and `body`, as JSON. */
    json: string;
    /** Only the latest input's reply is kept for a retry, so nothing may be sent past this one. */
    wantsReply: boolean;
    /** If it has one, it takes no number. */
    key?: string | undefined;
    /** When its reply was first found to be deferred. */
    deferredAt?: number;
    resolve(reply: unknown): void;
    reject(error: TandemError): void;
}

export interface Lines {
    lines: string[];
    bytes: number;
}

/** The lines of the first inputs, at least one. */
export function takeLines<Queued extends Input>(
    queue: readonly Queued[],
    mostLines: number,
    mostBytes: number,
    lineOf: (input: Queued) => string,
): Lines {
    const lines: string[] = [];
    let bytes = 0;
    for (const input of queue) {
        const line = lineOf(input);
        const withLine = bytes + utf8Bytes(line) + "\n".length;
        if (lines.length > 0 && withLine > mostBytes) break;
        bytes = withLine;
        lines.push(line);
        if (input.wantsReply || lines.length === mostLines) break;
    }
    return { lines, bytes };
}

export function doubt(process: string, why: string): TandemError {
    return new TandemError("unknown", `an input to ${process} may or may not be applied: ${why}`);
}

/** Whether to repeat an input that has been applied, in order to ask for its deferred reply. */
export function awaitsReply(input: Input, { deferred }: Applied, nowMs: number): boolean {
    return input.wantsReply && deferred === true && nowMs - (input.deferredAt ??= nowMs) < longestReplyMs;
}

/** Gives an input that has been applied its outcome. */
export function reportApplied(process: string, input: Input, answer: Applied): void {
    const why = input.wantsReply ? whyNoReply(answer) : undefined;
    if (answer.perhaps_refused) input.reject(doubt(process, outcomeLost));
    else if (why === undefined) input.resolve(answer.reply);
    else input.reject(new TandemError("unknown", `the input is saved, but ${process} ${why}`));
}

interface Numbered extends Input {
    seq: number;
    /** While this is set, a blank is sent in the input's place. */
    refusal?: TandemError | undefined;
    /** By the wall clock, which goes on while the machine sleeps. */
    firstSentMs?: number | undefined;
}

const longestReplyMs = 20_000;
const numberTaken = "another input has one of this client's numbers";
const outcomeLost = "the cluster no longer knows what became of it";

/** Hears of what is sent to shut out the stray copies of inputs that were given up. */
export const nobody = { wantsReply: false, resolve: () => undefined, reject: () => undefined };

/** Takes the number of an input that was given up. */
const blank = { ...nobody, json: "", refusal: new TandemError("refused", "") };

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
        private producer: Producer,
    ) {}

    get size(): number {
        return this.queue.length;
    }

    add(input: Input): void {
        this.shutOutStrays();
        this.queue.push({ ...input, seq: ++this.numbered });
    }

    /** A stray copy of an input that was given up must not follow a later input. */
    shutOutStrays(): void {
        while (this.numbered < this.sent) this.queue.push({ ...blank, seq: ++this.numbered });
    }

    /** The next lines of a batch, at least one. Until they are settled, the same ones are taken again. */
    take(mostLines: number, mostBytes: number): Lines {
        const start = `{"to":${JSON.stringify(this.process)},"producer":"${this.producer.name}"`;
        const taken = takeLines(this.queue, mostLines, mostBytes, ({ seq, refusal, json }) => {
            return `${start},"seq":${seq},${refusal === undefined ? json : '"blank":true'}}`;
        });
        this.inFlight = taken.lines.length;
        const nowMs = Date.now();
        for (const input of this.queue.slice(0, this.inFlight)) input.firstSentMs ??= nowMs;
        return taken;
    }

    /** When the first input was found to have a deferred reply, if that is awaited. A repeat asks for the reply. */
    get deferredAt(): number | undefined {
        return this.queue[0]?.deferredAt;
    }

    /** Takes the answers to the lines in flight, where a missing one is unknown. Returns whether there was progress. */
    settle(answers: readonly Answer[], nowMs = 0): boolean {
        if (answers[0]?.status === "expired") {
            this.renew(answers[0]);
            return false;
        }
        const sent = this.queue.splice(0, this.inFlight);
        const sentBefore = this.sent;
        this.sent = Math.max(this.sent, sent.at(-1)?.seq ?? 0);
        this.inFlight = 0;
        // Behind another line, a gap would mean only that this one overtook it.
        let deadEnd = answers[0]?.status === "gap" ? "the cluster has forgotten this client's numbers" : undefined;
        const open: Numbered[] = [];
        let hasProgress = false;
        let isBehindReuse = false;
        for (const [line, input] of sent.entries()) {
            const answer = answers[line] ?? { status: "unknown" };
            if (isUnanswered(answer)) this.adrift = Math.max(this.adrift, input.seq);
            const isNewYetRepeat = answer.status === "duplicate" && input.seq > sentBefore;
            if ("compared" in answer && (isNewYetRepeat || (answer.next ?? 0) > this.sent + 1)) {
                deadEnd = numberTaken; // As when this machine was put back to a snapshot.
                input.reject(this.doubt(deadEnd));
            } else if (answer.status === "saved" || answer.status === "duplicate") {
                if (awaitsReply(input, answer, nowMs)) {
                    this.used = Math.max(this.used, input.seq);
                    open.push(input);
                } else {
                    this.conclude(input, answer);
                }
            } else if (answer.status === "refused" && answer.by_handler) {
                this.conclude({ ...input, refusal: new TandemError("refused", answer.detail) }, {});
            } else if ((answer.status !== "refused" && answer.status !== "unread") || isBehindReuse) {
                open.push(input);
                continue;
            } else if (answer.status === "refused" && answer.reused) {
                isBehindReuse = true;
                if (input.refusal === undefined) {
                    deadEnd = numberTaken;
                    this.refuseUnlessAdrift(input, new TandemError("refused", answer.detail));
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
                open.push({ ...input, refusal: errorOfRefusal(answer) });
            }
            hasProgress = true;
        }
        this.queue = open.concat(this.queue);
        if (isBehindReuse) this.queue = this.queue.filter((input) => input.json !== "" || input.seq > this.used);
        if (deadEnd === undefined) return hasProgress;
        this.giveUpThrough(Math.max(this.adrift, this.used), deadEnd);
        this.use(new Producer());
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
        if (input.refusal === undefined) reportApplied(this.process, input, answer);
        else input.reject(answer.compared === false ? this.doubt(outcomeLost) : input.refusal);
    }

    private doubt(why: string): TandemError {
        return doubt(this.process, why);
    }

    private refuseUnlessAdrift(input: Numbered, refusal: TandemError): void {
        const mayBeApplied = input.seq <= Math.max(this.adrift, this.used);
        input.reject(mayBeApplied ? this.doubt(refusal.message) : refusal);
    }

    private giveUpThrough(seq: number, why: string): void {
        const error = this.doubt(why);
        for (const input of this.queue) if (input.seq <= seq) input.reject(error);
        this.queue = this.queue.filter((input) => input.seq > seq);
    }

    /** The first input met an expired producer, so no copy of any will be applied from now on. */
    private renew({ now, forgotten }: Expired): void {
        const nowMs = Date.now();
        let inDoubt = this.used;
        for (const { seq, firstSentMs = nowMs } of this.queue) {
            if (forgotten && Math.abs(nowMs - firstSentMs) > surelyRememberedMs) inDoubt = Math.max(inDoubt, seq);
        }
        this.giveUpThrough(inDoubt, outcomeLost);
        this.use(this.producer.renewed(now));
    }

    private use(producer: Producer): void {
        this.producer = producer;
        this.used = this.sent = this.adrift = this.numbered = 0;
        for (const input of this.queue) Object.assign(input, { seq: ++this.numbered, firstSentMs: undefined });
    }
}
