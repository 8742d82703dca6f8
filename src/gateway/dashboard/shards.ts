// The busiest shards, with the overloaded ones first.
import type { ShardLoad, Status } from "tandem-client";
import { heading, html, muted, show } from "./dom.js";
import { compact } from "./format.js";

const mostShown = 10;

function entry({ shard, box, events_per_second, overloaded }: ShardLoad): Element {
    return html(
        "li",
        {},
        html("b", {}, `Shard ${shard}`),
        ` on ${box}: ${compact(events_per_second)}/s`,
        overloaded && html("span", { class: "bad" }, " overloaded"),
    );
}

export function showBusiestShards({ shards }: Status): void {
    const entries = (shards.busiest ?? []).slice(0, mostShown).map(entry);
    show(
        "#shards",
        heading("Busiest shards"),
        entries.length > 0 ? html("ul", {}, ...entries) : muted("None reports any work."),
    );
}
