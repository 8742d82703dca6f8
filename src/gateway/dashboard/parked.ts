// Parked processes, just below the verdict, gathered by their reasons. The panel is hidden while there are none.
import type { Client, ProcessSummary } from "tandem-client";
import { find, heading, html, muted, show } from "./dom.js";
import { countOf, grouped } from "./format.js";
import { linkTo } from "./process.js";

const mostRead = 1000;
const mostLinks = 5;
const pauseMs = 5000;

function namesByReason(processes: ProcessSummary[]): [string, string[]][] {
    const names = new Map<string, string[]>();
    for (const { name, parked } of processes) {
        // A reason starts with its process's name, and goes on with the stack.
        const reason = parked ? (parked.reason.replace(`${name} on `, "On ").split("\n")[0] ?? "") : "";
        names.set(reason, [...(names.get(reason) ?? []), name]);
    }
    return [...names].sort(([, some], [, others]) => others.length - some.length);
}

function group([reason, names]: [string, string[]]): Element {
    const links = names.slice(0, mostLinks).flatMap((name) => [" ", html("a", { href: linkTo(name) }, name)]);
    const more = names.length > mostLinks && ` and ${grouped(names.length - mostLinks)} more`;
    return html("li", {}, html("b", {}, `${grouped(names.length)} × `), html("code", {}, reason), ...links, more);
}

export class ParkedView {
    private readAt = -Infinity;
    private erasedThrough = 0;

    /** Both numbers are the status's. A reason may quote what has since been erased. */
    async refresh(client: Client, count: number, erasedThrough: number, signal: AbortSignal): Promise<void> {
        const panel = find("#parked-reasons", HTMLElement);
        if (count === 0) panel.hidden = true;
        const isOutdated = erasedThrough !== this.erasedThrough;
        if (isOutdated) show("#parked-reasons");
        if (count === 0 || performance.now() < this.readAt + (isOutdated ? 0 : pauseMs)) return;
        this.erasedThrough = erasedThrough;
        this.readAt = Infinity;
        const listing = await client.list({ parked: true, limit: mostRead }).catch(() => undefined);
        this.readAt = performance.now();
        if (!listing || signal.aborted) return;
        const { processes, total } = listing;
        panel.hidden = total === 0;
        show(
            "#parked-reasons",
            heading(`${countOf(total, "process is", "processes are")} parked`),
            html("ul", {}, ...namesByReason(processes).map(group)),
            total > processes.length && muted(`These are the reasons of the first ${grouped(processes.length)}.`),
        );
    }
}
