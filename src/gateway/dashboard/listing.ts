// The processes that match the search: the busiest, or those that are parked.
import type { Client, Listing, ListOptions, ProcessSummary } from "tandem-client";
import { find, html, muted, show } from "./dom.js";
import { grouped, messageOf } from "./format.js";
import { linkTo } from "./process.js";
import { repeat } from "./repeat.js";

const busiestRows = 12;
// Each parked process needs an operator, so they are listed in full up to a size that a page can bear.
const parkedRows = 1000;
// A listing asks every shard, so it is the dearest thing that the page does.
const pauseMs = 5000;

function row({ name, box, events_per_second, events, parked, pressed }: ProcessSummary): Element {
    const link = html("a", { href: linkTo(name), title: name }, name);
    const flag = parked
        ? html("span", { class: "bad" }, "parked ")
        : pressed && html("span", { class: "warn" }, "pressed ");
    const cells = [box, grouped(events_per_second), grouped(events)].map((text) => html("td", {}, text));
    return html("tr", {}, html("td", {}, flag, link), ...cells);
}

function table({ processes, total, silent_shards }: Listing, parked: boolean): Element[] {
    const silent = silent_shards > 0 ? ` Shards that did not answer: ${grouped(silent_shards)}.` : "";
    if (processes.length === 0) return [muted(`No running process matches.${silent}`)];
    const head = html("tr", {}, ...["Name", "Box", "Events/s", "Events"].map((title) => html("th", {}, title)));
    return [
        html("div", { class: "rows" }, html("table", {}, head, ...processes.map(row))),
        muted(`${parked ? "Parked:" : "The busiest"} ${grouped(processes.length)} of ${grouped(total)}.${silent}`),
    ];
}

/** A name that is pasted often brings a space with it. */
export function searchedName(): string {
    return find("#prefix", HTMLInputElement).value.trim();
}

/** Keeps the listing current, for what the search says now, until the signal fires. */
export function watchListing(client: Client, signal: AbortSignal): void {
    const prefix = searchedName();
    const parked = find("#parked", HTMLInputElement).checked;
    const options: ListOptions = parked
        ? { prefix, parked, limit: parkedRows }
        : { prefix, sort: "busy", limit: busiestRows };
    void repeat(pauseMs, signal, async () => {
        if (document.hidden) return;
        const content = await client.list(options).then(
            (listing) => table(listing, parked),
            (error: unknown) => [muted(messageOf(error))],
        );
        if (!signal.aborted) show("#listing", ...content);
    });
}
