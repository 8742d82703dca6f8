// The processes that match the search, in the order of the column whose title was pressed.
import type { Client, Listing, ListOptions, ProcessSummary } from "tandem-client";
import { find, html, muted, show } from "./dom.js";
import { bytes, grouped, messageOf } from "./format.js";
import { linkTo } from "./process.js";
import { repeat } from "./repeat.js";
import { keepSetting } from "./settings.js";

const usualRows = 12;
// Each parked process needs an operator, so they are listed in full up to a size that a page can bear.
const parkedRows = 1000;
// A listing asks every shard, so it is the dearest thing that the page does.
const pauseMs = 5000;
const editionPauseMs = 250;

type Sort = NonNullable<ListOptions["sort"]>;

const figures: { title: string; sort: Sort; textOf: (process: ProcessSummary) => string }[] = [
    { title: "CPU", sort: "cpu", textOf: (process) => `${(process.cpu_ms_per_second / 10).toFixed(1)}%` },
    { title: "Memory", sort: "memory", textOf: (process) => bytes(process.memory_bytes) },
    { title: "Mail", sort: "mail", textOf: (process) => grouped(process.mail) },
    { title: "Events/s", sort: "busy", textOf: (process) => grouped(process.events_per_second) },
    { title: "Events", sort: "events", textOf: (process) => grouped(process.events) },
];
const sorts: Sort[] = ["name", ...figures.map(({ sort }) => sort)];
let order = sorts.find((sort) => sort === new URLSearchParams(location.search).get("sort")) ?? "cpu";

function row(process: ProcessSummary): Element {
    const { name, box, parked, pressed } = process;
    const link = html("a", { href: linkTo(name), title: name }, name);
    const flag = parked
        ? html("span", { class: "bad" }, "parked ")
        : pressed && html("span", { class: "warn" }, "pressed ");
    const reason = parked && html("small", { title: parked.reason }, parked.reason.split("\n")[0]);
    const cells = [box, ...figures.map(({ textOf }) => textOf(process))].map((text) => html("td", {}, text));
    return html("tr", { class: parked ? "parked" : "" }, html("td", {}, flag, link, reason), ...cells);
}

function columnTitle({ title, sort }: { title: string; sort: Sort }): Element {
    const direction = sort === "name" ? "ascending" : "descending";
    return html("th", { "aria-sort": sort === order ? direction : "none" }, html("button", { value: sort }, title));
}

function table({ processes, total, silent_shards }: Listing, parked: boolean): Element[] {
    const silent = silent_shards > 0 ? ` Shards that did not answer: ${grouped(silent_shards)}.` : "";
    if (processes.length === 0) return [muted(`No running process matches.${silent}`)];
    const titles = [columnTitle({ title: "Name", sort: "name" }), html("th", {}, "Box"), ...figures.map(columnTitle)];
    return [
        html("div", { class: "rows" }, html("table", {}, html("tr", {}, ...titles), ...processes.map(row))),
        muted(`${parked ? "Parked:" : "The first"} ${grouped(processes.length)} of ${grouped(total)}.${silent}`),
    ];
}

/** A name that is pasted often brings a space with it. */
export function searchedName(): string {
    return find("#prefix", HTMLInputElement).value.trim();
}

export function offerSorting(relist: () => void): void {
    find("#listing", HTMLElement).onclick = ({ target }) => {
        if (!(target instanceof HTMLButtonElement)) return;
        order = target.value as Sort;
        keepSetting("sort", order === "cpu" ? "" : order);
        relist();
    };
}

/** Keeps the listing of the present search current, until the signal fires. A new `edition` overrides a hold. */
export function watchListing(client: Client, edition: () => string, signal: AbortSignal): void {
    const parked = find("#parked", HTMLInputElement).checked;
    const options: ListOptions = {
        prefix: searchedName(),
        sort: order,
        parked,
        limit: parked ? parkedRows : usualRows,
    };
    let shownEdition: string | undefined;
    const isHeld = (): boolean => shownEdition === edition() && find("#hold-listing", HTMLInputElement).checked;
    let dueAt = 0;
    void repeat(editionPauseMs, signal, async () => {
        if (document.hidden || isHeld() || (shownEdition === edition() && performance.now() < dueAt)) return;
        const askedEdition = edition();
        const content = await client.list(options).then(
            (listing) => table(listing, parked),
            (error: unknown) => [muted(`The shards gave no list. The last try: ${messageOf(error)}`)],
        );
        if (signal.aborted || isHeld()) return;
        show("#listing", ...content);
        shownEdition = askedEdition;
        dueAt = performance.now() + pauseMs;
    });
}
