// A card for each box and a square for each node, so that a thousand nodes fit on a screen. Troubled boxes come first.
import type { BoxFigures, BoxStatus, NodeStatus, Status } from "tandem-client";
import { heading, html, show } from "./dom.js";
import { clock, compact, countOf } from "./format.js";

// With more boxes than this, a card has only a name and nodes, and the rest shows when it has the focus.
const mostFullCards = 60;
// With more than this, a box that is up says only then whether it may be switched off.
const mostTallCards = 18;
const shades = 3;
const nearlyFull = 90;

interface Condition {
    label: string;
    tone: string;
    rank: number;
}

/** A box that has just died is still heard of, but gives no figures. */
export function isSilent(box: BoxStatus, { healthy }: Status): boolean {
    return !box.reachable || (!healthy && !box.figures);
}

function conditionOf(box: BoxStatus, status: Status): Condition {
    if (box.state === "down") return { label: "down", tone: "bad", rank: 0 };
    if (isSilent(box, status) && box.state !== "drained") return { label: "silent", tone: "warn", rank: 1 };
    if (box.state !== "up") return { label: box.state, tone: "warn", rank: 2 };
    // Shortness comes and goes within seconds, so it leaves the card in its place.
    return box.work?.room?.short_of || box.work?.room?.slowed
        ? { label: "short", tone: "warn", rank: 3 }
        : { label: "up", tone: "good", rank: 3 };
}

/** What the box is short of now, how far it is slowed, and how many primaries it has handed over. Empty if none. */
export function roomInWords({ work }: BoxStatus): string {
    const room = work?.room;
    const delay = Math.max(room?.lane_delay_ms ?? 0, room?.link_delay_ms ?? 0);
    const shortage = room?.short_of && [
        `short of ${room.short_of}`,
        room.stolen_cores >= 0.1 && `${room.stolen_cores.toFixed(1)} cores stolen`,
        delay > 0 && `${delay} ms late`,
    ];
    const slowness = room?.slowed && `slowed to ${room.capacity_percent}%`;
    const moved = Object.values(work?.relieved_of ?? {}).reduce((sum, count) => sum + count, 0);
    const relief = moved > 0 && `handed over ${countOf(moved, "shard", "shards")}`;
    return [...(shortage || []), slowness, relief].filter(Boolean).join(" · ");
}

function square(node: NodeStatus, place: number, mostPrimaries: number): Element {
    const shade = node.restarts > 0 ? "restarted" : `shade${Math.ceil((shades * node.primaries) / mostPrimaries)}`;
    const title = `Node ${place}: leads ${node.primaries}, backs up ${node.backups}, ${countOf(node.restarts, "restart", "restarts")}`;
    return html("i", { class: `node ${shade}`, title });
}

/** Whether its machine may be switched off now. */
export function switchingOff({ state }: BoxStatus, { healthy, can_lose }: Status): string {
    if (state === "drained" || (state === "down" && healthy)) return "May be switched off";
    if (state === "down") return "Keep its disk: repair is not done";
    if (state === "draining") return "Keep it on until it is drained";
    return can_lose > 0 ? "Drain it before switching off" : "Keep it on: none can be spared";
}

function machineUse(figures: BoxFigures, loadPercent: number | undefined): Element {
    const share = (label: string, percent: number): Element =>
        html("span", { class: percent >= nearlyFull ? "warn" : "" }, `${label} ${Math.round(percent) || 0}% `);
    return html(
        "small",
        {},
        loadPercent !== undefined && share("load", loadPercent),
        share("CPU", figures.cpu_percent),
        share("memory", 100 - (100 * figures.memory_available_bytes) / figures.memory_bytes),
        share("disk", 100 - (100 * figures.disk_available_bytes) / figures.disk_bytes),
    );
}

export function downSince({ since_ms }: BoxStatus): string {
    return since_ms === 0 ? "never started" : `since ${clock(since_ms)}`;
}

function card(
    box: BoxStatus,
    { label, tone }: Condition,
    status: Status,
    rate: number | undefined,
    mostPrimaries: number,
): Element {
    const roles = [box.name === status.coordinator && "coordinator", status.etcd.seats.includes(box.name) && "etcd"];
    const note = [box.zone, ...(box.state === "up" ? roles : [])].filter(Boolean).join(" · ");
    const load =
        box.state === "down"
            ? downSince(box)
            : `${countOf(box.primaries, "shard", "shards")}${rate === undefined ? "" : ` · ${compact(Math.round(rate))}/s`}`;
    const title = [
        `${box.name} at ${box.address}:${box.port} is ${label}`,
        box.fault,
        load,
        note,
        roomInWords(box),
        switchingOff(box, status),
    ]
        .filter(Boolean)
        .join("\n");
    return html(
        "li",
        { class: `box ${tone}`, "data-box": box.name, title, tabindex: 0 },
        html("div", {}, html("b", {}, box.name), html("span", { class: "condition" }, label), html("small", {}, note)),
        html("div", { class: "nodes" }, ...(box.nodes ?? []).map((node, place) => square(node, place, mostPrimaries))),
        html("small", {}, [box.fault, load].filter(Boolean).join(" ")),
        label === "short" && html("small", { class: "warn" }, roomInWords(box)),
        box.figures && machineUse(box.figures, box.load_percent),
        html("small", { class: "switching" }, switchingOff(box, status)),
    );
}

export function showBoxes(status: Status, rates: ReadonlyMap<string, number>): void {
    showCards(status, rates, (box) => conditionOf(box, status));
}

/** For a status that is out of date, by which no box may be called up or safe to switch off. */
export function showBoxesAsUnknown(last: Status): void {
    showCards({ ...last, healthy: false, can_lose: 0 }, new Map(), () => ({ label: "unknown", tone: "warn", rank: 0 }));
}

function showCards(status: Status, rates: ReadonlyMap<string, number>, judge: (box: BoxStatus) => Condition): void {
    const boxes = status.boxes.filter((box) => box.state !== "removed");
    boxes.sort((a, b) => judge(a).rank - judge(b).rank);
    const nodes = boxes.flatMap((box) => box.nodes ?? []);
    const mostPrimaries = nodes.reduce((most, node) => Math.max(most, node.primaries), 1);
    const key = (shade: string): Element => html("i", { class: `node ${shade}` });
    const legend = html(
        "small",
        { class: "legend" },
        `${countOf(nodes.length, "node answers", "nodes answer")}. Shards led: none`,
        ...["shade0", "shade1", "shade2", "shade3"].map(key),
        `${mostPrimaries}`,
        key("restarted"),
        "restarted",
    );
    const cards = boxes.map((box) => card(box, judge(box), status, rates.get(box.name), mostPrimaries));
    const crowding = boxes.length > mostFullCards ? "dense" : boxes.length > mostTallCards ? "many" : "";
    show("#boxes", heading("Boxes and nodes", legend), html("ul", { class: crowding }, ...cards));
}
