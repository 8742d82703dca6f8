// One process: its state, and its output as it comes. The address's fragment says which, so a view can be linked to.
import { type Client, type OutputRecord, type Parked, type Process, stringifyJson } from "tandem-client";
import { facts, heading, html, muted, show } from "./dom.js";
import { clipped, grouped, messageOf } from "./format.js";
import { repeat } from "./repeat.js";

const mostRecords = 100;
const recordChars = 2000;
const stateChars = 50_000;
const statePauseMs = 1000;
// A state may be megabytes, and reading it costs its primary time. So a larger one is read less often.
const stateCharsPerMs = 100;
const redrawMs = 250;

export function linkTo(process: string): string {
    return `#${new URLSearchParams({ process }).toString()}`;
}

/** Indented, but with an array of numbers on one line, or a history of samples would bury the other fields. */
function readable(state: unknown): string {
    return stringifyJson(state, 2).replace(/\[\n[\s\d,.eE+-]*\]/g, (numbers) => {
        const items = numbers.slice(1, -1).trim().split(/,\s+/);
        const more = items.length > 20 ? `, … ${grouped(items.length - 20)} more` : "";
        return `[${items.slice(0, 20).join(", ")}${more}]`;
    });
}

function parkedNotice({ reason, event, waiting }: Parked): Element {
    const text = `Parked on ${event.type} ${clipped(stringifyJson(event.body), recordChars)}, with ${grouped(waiting)} waiting:\n${reason}`;
    return html("pre", { class: "notice bad" }, text);
}

function recordLines({ number, missed, type, body }: OutputRecord): Element[] {
    const text = clipped(stringifyJson(body, 1).replace(/\n */g, " "), recordChars);
    const line = html("li", {}, html("span", { class: "muted" }, `${number} `), html("b", {}, `${type} `), text);
    return missed > 0 ? [line, html("li", { class: "warn" }, `${grouped(missed)} no longer kept`)] : [line];
}

class ProcessView {
    private process: Process | undefined;
    private stateText = "";
    private trouble = "Loading…";
    private nextReadAt = 0;
    private following = false;
    /** Oldest first. */
    private readonly records: OutputRecord[] = [];
    private changed = true;

    constructor(
        private readonly client: Client,
        private readonly name: `${string}/${string}`,
        private readonly signal: AbortSignal,
    ) {}

    async read(): Promise<void> {
        if (document.hidden || performance.now() < this.nextReadAt) return;
        try {
            this.process = await this.client.inspect(this.name);
            this.trouble = this.process
                ? ""
                : `No process named "${this.name}" is running. A process starts on its first message.`;
            const state = this.process?.state;
            this.stateText = this.process ? clipped(readable(state), stateChars) : "";
            this.nextReadAt = performance.now() + stringifyJson(state).length / stateCharsPerMs;
            if (!this.following) void this.follow(Math.max(0, (this.process?.records ?? 0) - mostRecords));
        } catch (error) {
            this.trouble = messageOf(error);
        }
        this.changed = true;
    }

    draw(): void {
        if (!this.changed) return;
        this.changed = false;
        const { process } = this;
        const summary =
            process &&
            facts({
                Primary: process.box,
                Backups: process.boxes.slice(1).join(", "),
                Shard: String(process.shard),
                Events: grouped(process.events),
                Timers: grouped(process.timers),
            });
        const lines = [...this.records].reverse().flatMap(recordLines);
        const state = html("div", {}, html("h3", {}, "State"), html("pre", { id: "state" }, this.stateText));
        const output = html("div", {}, html("h3", {}, "Output, newest first"), html("ol", { id: "output" }, ...lines));
        show(
            "#process",
            heading(this.name, summary),
            html(
                "div",
                {},
                this.trouble !== "" && muted(this.trouble),
                process?.parked && parkedNotice(process.parked),
            ),
            html("div", { class: "halves" }, state, output),
        );
    }

    private async follow(after: number): Promise<void> {
        this.following = true;
        try {
            for await (const record of await this.client.follow(this.name, { after, signal: this.signal })) {
                if (this.records.push(record) > mostRecords) this.records.shift();
                this.changed = true;
            }
        } catch (error) {
            this.trouble = messageOf(error);
            this.changed = true;
            this.following = false;
            this.records.length = 0;
        }
    }
}

/** Shows the process that the address names now, until the signal fires. */
export function watchProcess(client: Client, signal: AbortSignal): void {
    const name = new URLSearchParams(location.hash.slice(1)).get("process");
    if (name === null) {
        show(
            "#process",
            heading("Process"),
            muted("Choose a process, or type its name and press Enter, to see its state and live output."),
        );
        return;
    }
    const view = new ProcessView(client, name as `${string}/${string}`, signal);
    void repeat(statePauseMs, signal, () => view.read());
    void repeat(redrawMs, signal, () => view.draw());
}
