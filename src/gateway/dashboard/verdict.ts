// "Is it safe, how many more boxes can I lose, and what do I do?"
import type { Status } from "tandem-client";
import { isSilent } from "./boxes.js";
import { type Child, facts, find, html, show } from "./dom.js";
import type { Fallbacks } from "./fallbacks.js";
import { clock, countOf, grouped } from "./format.js";

interface Verdict {
    tone: "good" | "warn" | "bad";
    title: string;
    detail: string;
}

function zoneMargin({ boxes, can_lose_zone }: Status): string {
    if (!boxes.some((box) => box.zone && box.state !== "removed")) return "";
    return can_lose_zone ? " It can lose any one zone." : " Losing a zone may stop it.";
}

export function verdictOf(status: Status): Verdict {
    const { healthy, in_touch, can_lose, shards, parked, restore, answered_by } = status;
    if (status.boxes.filter((box) => box.name === answered_by).at(-1)?.state === "removed") {
        const detail = `${answered_by} has been removed, and knows nothing of the cluster. Open another box's page.`;
        return { tone: "warn", title: "Removed", detail };
    }
    if (!in_touch) {
        const detail = `${answered_by} cannot hear most boxes, and serves nothing.`;
        return { tone: "bad", title: "Stopped, or cut off", detail };
    }
    const halted = shards.stopped + shards.lost;
    // An overloaded cluster is slow to answer, which is no sign that a shard has stopped.
    if (shards.overloaded > 0 && halted === shards.unanswered && (healthy || halted > 0)) {
        const detail = `${grouped(shards.overloaded)} of ${grouped(shards.total)} shards cannot keep up with their work.`;
        return { tone: "bad", title: "Overloaded", detail };
    }
    if (halted > 0) {
        const detail = `${grouped(halted)} of ${grouped(shards.total)} shards do not answer.`;
        return { tone: "bad", title: halted === shards.total ? "Stopped" : "Partly stopped", detail };
    }
    if (shards.unknown) {
        const detail = `Too few boxes answered to judge ${grouped(shards.unknown)} of ${grouped(shards.total)} shards.`;
        return { tone: "warn", title: "Unknown", detail };
    }
    const margin =
        (can_lose === 0
            ? "No more boxes can be lost."
            : `It can lose ${countOf(can_lose, "more box", "more boxes")}.`) + zoneMargin(status);
    if (!healthy) return { tone: "warn", title: "At risk", detail: margin };
    const detail = `Every shard has three copies. ${margin}`;
    if (restore) return { tone: "warn", title: restore === "held" ? "Restored, and held" : "Being restored", detail };
    if (parked > 0) return { tone: "warn", title: `${countOf(parked, "process", "processes")} parked`, detail };
    return { tone: "good", title: "Safe", detail };
}

/** The cluster puts commands in backquotes. */
function adviceLine(line: string): Element {
    return html("li", {}, ...line.split("`").map((part, place) => (place % 2 === 1 ? html("code", {}, part) : part)));
}

function showBanner({ tone, title, detail }: Verdict, advice: string[], fallbacks: Fallbacks, figures?: Element): void {
    const lines: Child[] = [...advice.map(adviceLine), fallbacks.areMissing && html("li", {}, ...fallbacks.advice())];
    document.title = `${title} · Tandem`;
    find("#verdict", HTMLElement).className = `panel ${tone}`;
    show(
        "#verdict",
        html("div", {}, html("h2", {}, title), html("p", {}, detail)),
        figures,
        lines.some(Boolean) && html("ul", {}, ...lines),
    );
}

export function showVerdict(status: Status, fallbacks: Fallbacks): void {
    const { shards, etcd } = status;
    const boxes = status.boxes.filter((box) => box.state !== "removed");
    const up = boxes.filter((box) => box.state !== "down" && !isSilent(box, status));
    const advice = [...status.advice, ...status.alerts.map(({ box, text }) => `${box}: ${text}`)];
    if (status.deploying !== null) advice.push(`Deploying module ${status.deploying}.`);
    if (shards.moving > 0) advice.push(`Moving ${countOf(shards.moving, "shard", "shards")}.`);
    const figures = facts({
        "Boxes up": `${up.length} / ${boxes.length}`,
        "Shards safe": `${grouped(shards.safe)} / ${grouped(shards.total)}`,
        "etcd seats": etcd.quorum ? `${etcd.seats.length} / ${etcd.wanted}` : "no quorum",
        Processes: grouped(status.processes),
        Failovers: grouped(status.failovers),
        Module: status.module ?? "none",
    });
    showBanner(verdictOf(status), advice, fallbacks, figures);
}

export function showLateAnswer(last: Status, fallbacks: Fallbacks): void {
    const detail = `No box has answered since ${clock(last.now_ms)}.`;
    showBanner({ tone: "warn", title: "Waiting for an answer", detail }, [], fallbacks);
}

/** An old "Safe" must never stay on the screen. */
export function showNoAnswer(why: string, last: Status | undefined, fallbacks: Fallbacks): void {
    const age = last ? ` What is below is from ${clock(last.now_ms)}.` : "";
    const verdict: Verdict =
        last && fallbacks.areMissing
            ? { tone: "warn", title: `No answer from ${last.answered_by}`, detail: "The other boxes may be well." }
            : {
                  tone: "bad",
                  title: "No answer",
                  detail: "The cluster has stopped, or this page cannot reach a box that serves.",
              };
    showBanner({ ...verdict, detail: verdict.detail + age }, [why], fallbacks);
}
