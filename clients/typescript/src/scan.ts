// The states of many processes from one cut. A scan either ends whole or throws.
import type { Attempt } from "./attempt.js";
import { backOff, type Boxes, isFinal } from "./boxes.js";
import { TandemError } from "./error.js";
import { parseJson } from "./json.js";

export interface ScanOptions {
    /** Only these fields of each state. */
    fields?: readonly string[];
    /** Also the messages that the cut finds sent and not yet handled. */
    mail?: boolean;
    /**
     * An input that a parked process has acknowledged is in no state yet. Unless this is set, a scan that meets one
     * throws after its last state.
     */
    allowWaiting?: boolean;
}

export interface ScannedState<State = unknown> {
    process: string;
    state: State;
    /** How many inputs it has acknowledged that `state` lacks, if any. */
    waiting_inputs?: number;
}

export interface ScannedMail {
    from: string;
    to: string;
    type: string;
    body: unknown;
}

interface LastLine {
    end: true;
    waiting_inputs?: number;
    waiting_at?: string;
}

type Line = ScannedState | ScannedMail | LastLine | { error: string };

// Leaving a box costs the whole scan, so it must be much quieter than for other requests.
const leastHeartbeatMs = 1000;
const silenceMs = 30_000;

async function* linesOf(attempt: Attempt, path: string): AsyncGenerator<string[]> {
    const decoder = new TextDecoder();
    let unfinished = "";
    for await (const piece of attempt.pieces(path)) {
        const lines = decoder.decode(piece, { stream: true }).split("\n");
        lines[0] = unfinished + (lines[0] ?? "");
        unfinished = lines.pop() ?? "";
        yield lines;
    }
}

export async function* scan(
    boxes: Boxes,
    prefix: string,
    options: ScanOptions,
): AsyncGenerator<ScannedState | ScannedMail, void> {
    const { waiting_inputs: inputs, waiting_at: at = "" } = yield* scanToLastLine(boxes, prefix, options);
    if (inputs === undefined || options.allowWaiting === true) return;
    throw new TandemError(
        "unavailable",
        `the states lack acknowledged inputs, ${inputs} in all, that wait at parked processes such as ${at}. ` +
            "Resume those and scan again, or set allowWaiting",
    );
}

/** Until it has yielded something, another box can take over. */
async function* scanToLastLine(
    boxes: Boxes,
    prefix: string,
    { fields = [], mail = false }: ScanOptions,
): AsyncGenerator<ScannedState | ScannedMail, LastLine> {
    const query = new URLSearchParams({ prefix, fields: fields.join(), mail: String(mail) });
    const path = `/v1/states?${query.toString().replaceAll("+", "%20")}`;
    const timing = { heartbeatMs: Math.max(boxes.timing.heartbeatMs, leastHeartbeatMs), silenceMs };
    const deadline = performance.now() + boxes.timing.patienceMs;
    let hasBegun = false;
    for (let failures = 0; ; ++failures) {
        await backOff(failures);
        if (boxes.closed) throw new TandemError("unavailable", "the client is closed");
        const attempt = boxes.begin(failures, timing);
        try {
            for await (const lines of linesOf(attempt, path)) {
                for (const text of lines) {
                    const line = parseJson(text) as Line;
                    if ("end" in line) return line;
                    if ("error" in line) throw new Error(line.error);
                    hasBegun = true;
                    yield line;
                }
            }
            throw new Error("the box closed the connection");
        } catch (error) {
            if (isFinal(error)) throw error;
            boxes.leave(attempt.endpoint);
            const cause = `${attempt.endpoint}: ${error instanceof Error ? error.message : String(error)}`;
            if (hasBegun)
                throw new TandemError("unavailable", `the scan broke off, so discard it and ask again: ${cause}`);
            if (performance.now() > deadline) throw new TandemError("unavailable", cause);
        } finally {
            boxes.finish(attempt);
        }
    }
}
