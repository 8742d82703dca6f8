// Reads a process's output with no record skipped or repeated, through any number of boxes.
// It uses fetch, because EventSource can send no token and cannot tell that a box has died silently.
import type { Attempt } from "./attempt.js";
import { backOff, type Boxes, isFinal } from "./boxes.js";
import { parseJson } from "./json.js";
import type { OutputRecord } from "./types.js";

export interface ServerEvent {
    id?: string;
    event?: string;
    data?: string;
}

/** Splits a box's Server-Sent Events, however the network cuts them. An unfinished event is never returned. */
export class EventParser {
    private readonly decoder = new TextDecoder();
    private unfinished = "";

    take(bytes: Uint8Array): ServerEvent[] {
        const blocks = (this.unfinished + this.decoder.decode(bytes, { stream: true })).split("\n\n");
        this.unfinished = blocks.pop() ?? "";
        return blocks.map((block) => {
            const event: ServerEvent = {};
            for (const line of block.split("\n")) {
                const field = (["id", "event", "data"] as const).find((name) => line.startsWith(`${name}: `));
                if (field) event[field] = line.slice(field.length + 2);
            }
            return event;
        });
    }
}

async function* eventsOf(attempt: Attempt, path: string): AsyncGenerator<ServerEvent> {
    const parser = new EventParser();
    for await (const piece of attempt.pieces(path)) yield* parser.take(piece);
    throw new Error("the box ended the stream");
}

/** The number of the latest record. */
export function positionOf(boxes: Boxes, path: string): Promise<number> {
    return boxes.persist(async (attempt) => {
        for await (const { id } of eventsOf(attempt, path)) if (id !== undefined) return Number(id);
        throw new Error("the stream has no position");
    });
}

/** Never gives up on an outage. It ends when the signal fires or the client is closed. */
export async function* recordsOf(
    boxes: Boxes,
    path: string,
    after: number,
    signal?: AbortSignal,
): AsyncGenerator<OutputRecord> {
    const isOver = (): boolean => boxes.closed || signal?.aborted === true;
    for (let failures = 0; !isOver(); ++failures) {
        await backOff(failures);
        if (isOver()) return;
        const attempt = boxes.begin(failures);
        const keepalive = boxes.keepaliveFor(attempt);
        signal?.addEventListener("abort", attempt.end);
        try {
            for await (const { id, event, data } of eventsOf(
                attempt,
                `${path}?after=${after}&keepalive=${keepalive}`,
            )) {
                if (isOver()) return;
                if (data === undefined) continue;
                failures = 0;
                if (event !== undefined) continue; // A gap shows in the next record's number.
                const number = Number(id);
                yield { ...(parseJson(data) as { type: string; body: unknown }), number, missed: number - after - 1 };
                after = number;
            }
        } catch (error) {
            if (isOver()) return;
            if (isFinal(error)) throw error;
            boxes.leave(attempt.endpoint);
        } finally {
            signal?.removeEventListener("abort", attempt.end);
            boxes.finish(attempt);
        }
    }
}
