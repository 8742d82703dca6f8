// One process: its state, and its output as it comes. The address's fragment says which, so a view can be linked to.
import { type Client, type OutputRecord, type Parked, type Process, stringifyJson } from "tandem-client";
import { abridge } from "./abridge.js";
import { facts, find, heading, html, muted, show } from "./dom.js";
import { bytes, clipped, clock, grouped, messageOf } from "./format.js";
import { RecentRecords } from "./recent_records.js";
import { repeat } from "./repeat.js";

const recordChars = 2000;
const statePauseMs = 1000;
// A state may be megabytes, and reading it costs its primary time. So a larger one is read less often.
const stateBytesPerMs = 200;
const redrawMs = 250;

export function linkTo(process: string): string {
    return `#${new URLSearchParams({ process }).toString()}`;
}

function parkedNotice({ reason, event, waiting }: Parked): Element {
    const text = `Parked on ${event.type} ${clipped(stringifyJson(event.body), recordChars)}, with ${grouped(waiting)} waiting:\n${reason}`;
    return html("pre", { class: "notice bad" }, text);
}

function recordLines({ number, missed, type, body }: OutputRecord): Element[] {
    const text = clipped(stringifyJson(body, 1).replace(/\n */g, " "), recordChars);
    const line = html("li", {}, html("span", { class: "muted" }, `${number} `), html("b", {}, `${type} `), text);
    // The oldest go first, so none before a gap is kept.
    return missed > 0 ? [line, html("li", { class: "warn" }, `${grouped(number - 1)} no longer kept`)] : [line];
}

class ProcessView {
    private process: Process | undefined;
    private stateText = "";
    private stateTitle = "State";
    private trouble = "Loading…";
    private nextReadAt = 0;
    private readonly output: RecentRecords;
    private edition = "";
    private changed = true;
    /** "Hold still" keeps out what changes by itself, but not a reading that was asked for, nor an erasure. */
    private isAskedFor = false;
    /** Records come after the reading that they belong to. Those up to this number pass a hold with it. */
    private askedForRecords = 0;
    private hasAskedForChange = false;

    constructor(
        private readonly client: Client,
        private readonly name: `${string}/${string}`,
        private readonly signal: AbortSignal,
    ) {
        this.output = new RecentRecords(client, name, (error) => {
            if (error !== undefined) this.trouble = messageOf(error);
            this.changed = true;
            this.hasAskedForChange ||= (this.output.records.at(-1)?.number ?? Infinity) <= this.askedForRecords;
        });
        signal.addEventListener("abort", () => this.output.forget());
    }

    readSoon(): void {
        this.isAskedFor = true;
    }

    async read(edition: string): Promise<void> {
        if (edition !== this.edition) {
            this.edition = edition;
            this.output.forget();
            this.process = undefined;
            this.stateText = "";
            this.readSoon();
            this.draw();
        }
        if (document.hidden || (!this.isAskedFor && performance.now() < this.nextReadAt)) return;
        const { isAskedFor } = this;
        this.isAskedFor = false;
        try {
            this.process = await this.client.inspect(this.name);
            this.trouble = this.process
                ? ""
                : `No process named "${this.name}" is running. A process starts on its first message.`;
            this.stateText = this.process ? abridge(this.process.state) : "";
            const pauseMs = (this.process?.memory_bytes ?? 0) / stateBytesPerMs;
            this.nextReadAt = performance.now() + pauseMs;
            const rarely =
                pauseMs > 2 * statePauseMs ? `. It is large, so it is read every ${Math.round(pauseMs / 1000)} s` : "";
            this.stateTitle = `State at ${clock(Date.now())}${rarely}`;
            if (isAskedFor) this.askedForRecords = this.process?.records ?? 0;
            if (!this.signal.aborted) void this.output.follow(this.process?.records ?? 0);
        } catch (error) {
            this.trouble = messageOf(error);
        }
        this.changed = true;
        if (isAskedFor) this.draw();
    }

    drawChanges(): void {
        if (this.hasAskedForChange || (this.changed && !find("#hold-process", HTMLInputElement).checked)) this.draw();
    }

    private draw(): void {
        if (this.signal.aborted) return;
        this.changed = this.hasAskedForChange = false;
        const { process } = this;
        const summary =
            process &&
            facts({
                Primary: process.box,
                Backups: process.boxes.slice(1).join(", "),
                Shard: String(process.shard),
                Events: grouped(process.events),
                Memory: bytes(process.memory_bytes),
                Mail: grouped(process.mail),
                Timers: grouped(process.timers),
            });
        const lines = [...this.output.records].reverse().flatMap(recordLines);
        const state = html("div", {}, html("h3", {}, this.stateTitle), html("pre", { id: "state" }, this.stateText));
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
}

/** Shows the process that the address names now, until the signal fires. It reads all again when `edition` changes. */
export function watchProcess(client: Client, edition: () => string, signal: AbortSignal): void {
    const name = new URLSearchParams(location.hash.slice(1)).get("process");
    find("#process-controls", HTMLElement).hidden = name === null;
    find("#hold-process", HTMLInputElement).checked = false;
    if (name === null) {
        show(
            "#process",
            heading("Process"),
            muted("Choose a process, or type its name and press Enter, to see its state and live output."),
        );
        return;
    }
    const view = new ProcessView(client, name as `${string}/${string}`, signal);
    find("#read-now", HTMLElement).onclick = () => view.readSoon();
    void repeat(statePauseMs, signal, () => view.read(edition()));
    void repeat(redrawMs, signal, () => view.drawChanges());
}
