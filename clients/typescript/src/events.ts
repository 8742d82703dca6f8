// The events of `POST /v1/outputs`, which carries the output of any number of processes.
// It is read with fetch, because EventSource can send no token and cannot tell that a box has died silently.
import type { Attempt } from "./attempt.js";
import { parseJson } from "./json.js";

export interface ServerEvent {
    id?: string;
    event?: string;
    data?: string;
    history?: string;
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
                const field = (["id", "event", "data", "history"] as const).find((name) =>
                    line.startsWith(`${name}: `),
                );
                if (field) event[field] = line.slice(field.length + 2);
            }
            return event;
        });
    }
}

/** Those of each piece of the stream. */
export async function* serverEventsOf(attempt: Attempt, path: string, body?: string): AsyncGenerator<ServerEvent[]> {
    const parser = new EventParser();
    for await (const piece of attempt.pieces(path, body, { isStream: true })) {
        const events = parser.take(piece);
        for (const { history } of events) if (history) attempt.history.note(history);
        yield events;
    }
}

export interface Position {
    readonly process: string;
    /** Without it, the reader starts now. */
    readonly after?: number;
    /** The latest that the reader has heard of, or 0. */
    readonly era?: number;
}

/** `reader` is a place in the list of positions. `open` is the box's first word, and `alive` a keepalive. */
export type OutputEvent =
    | { kind: "open" }
    | { kind: "alive" }
    | ({ reader: number } & (
          | { kind: "record"; number: number; record: { type: string; body: unknown }; chars: number }
          | { kind: "start" | "reset"; after: number }
          | { kind: "era"; era: number }
          | { kind: "gap" }
          | { kind: "refused"; status: number; detail: string }
      ));

/** It ends only by throwing. */
export async function* eventsOf(
    attempt: Attempt,
    positions: readonly Position[],
    keepaliveMs: number,
): AsyncGenerator<OutputEvent> {
    const lines = positions.map(({ process, after, era = 0 }) => JSON.stringify({ process, after, era }));
    for await (const events of serverEventsOf(attempt, `/v1/outputs?keepalive=${keepaliveMs}`, lines.join("\n"))) {
        for (const { event = "record", data } of events) {
            if (data === undefined) yield { kind: "open" };
            else yield Object.assign(parseJson(data) as object, { kind: event, chars: data.length }) as OutputEvent;
        }
    }
    throw new Error("the box ended the stream");
}
