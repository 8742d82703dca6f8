// Asks the query in the box once, and shows its answer as a table.
import { type Client, stringifyJson } from "tandem-client";
import { type Child, find, html, muted, show } from "./dom.js";
import { clipped, duration, grouped, messageOf } from "./format.js";
import { linkTo } from "./process.js";
import { repeat } from "./repeat.js";

const mostRows = 1000;
const cellChars = 200;
const editionPauseMs = 250;

type Row = Record<string, unknown>;

/** A page cannot bear millions of rows. One more than it shows tells that there are more. */
function limited(sql: string): string {
    return /\blimit\s|\bfetch\s/i.test(sql) ? sql : `${sql.replace(/[;\s]+$/, "")}\nlimit ${mostRows + 1}`;
}

function cell([column, value]: [string, unknown]): Element {
    if (column === "_name" && typeof value === "string")
        return html("td", {}, html("a", { href: linkTo(value) }, value));
    const text = clipped(typeof value === "string" ? value : stringifyJson(value), cellChars);
    return html("td", value === null ? { class: "muted" } : {}, text);
}

function table(rows: Row[]): Child {
    const [first] = rows;
    if (!first) return undefined;
    const titles = html("tr", {}, ...Object.keys(first).map((column) => html("th", {}, column)));
    const lines = rows.slice(0, mostRows).map((row) => html("tr", {}, ...Object.entries(row).map(cell)));
    return html("div", { class: "rows", tabindex: 0 }, html("table", {}, titles, ...lines));
}

async function answerTo(client: Client, sql: string): Promise<Child[]> {
    const began = performance.now();
    let warning: Child;
    const allowWaiting = (lack: string): void => {
        warning = html("p", { class: "warn" }, `Not complete: ${lack}.`);
    };
    try {
        const rows = await client.query<Row>(limited(sql), { enumNames: true, allowWaiting });
        const count = rows.length > mostRows ? `The first ${grouped(mostRows)}` : grouped(rows.length);
        const took = duration(performance.now() - began);
        return [warning, table(rows), muted(`${count} ${rows.length === 1 ? "row" : "rows"}, in ${took}.`)];
    } catch (error) {
        return [html("p", { class: "bad", role: "alert" }, messageOf(error))];
    }
}

/** Until the signal fires. A new `edition` takes the answer away, since it may show a process that has been erased. */
export function offerQueries(client: Client, edition: () => string, signal: AbortSignal): void {
    const form = find("#query-form", HTMLFormElement);
    const box = find("#sql", HTMLTextAreaElement);
    let latest = 0;
    let shownEdition: string | undefined;
    form.onsubmit = async (event) => {
        event.preventDefault();
        const asked = ++latest;
        const askedEdition = edition();
        shownEdition = undefined;
        show("#answer", muted("Asking…"));
        const answer = await answerTo(client, box.value);
        if (asked !== latest || signal.aborted) return;
        show("#answer", ...answer);
        shownEdition = askedEdition;
    };
    box.onkeydown = (event) => {
        if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
        event.preventDefault();
        form.requestSubmit();
    };
    signal.addEventListener("abort", () => show("#answer"));
    void repeat(editionPauseMs, signal, () => {
        if (shownEdition !== undefined && shownEdition !== edition()) {
            shownEdition = undefined;
            show("#answer", muted("A deploy or an erasure has outdated the answer. Ask again."));
        }
        return Promise.resolve();
    });
}
