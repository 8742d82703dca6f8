// The cluster's own history: its incidents, and what operators and boxes did. Both lists have the newest first.
import type { Action, Client, ClusterHistory, Incident, Milestone } from "tandem-client";
import { type Headlines, showCharts } from "./charts.js";
import { type Child, find, heading, html, muted, show } from "./dom.js";
import { duration, moment } from "./format.js";

const pauseMs = 2500;
const mostEntries = 300;
const tones: Record<string, string> = { failover: "bad", repaired: "good", founded: "warn" };

interface Entry {
    atMs: number;
    tone: string;
    content: Child[];
}

function incidentEntry({ at_ms, outage_ms, text }: Incident): Entry {
    return { atMs: at_ms, tone: outage_ms > 0 ? "bad" : "warn", content: [text] };
}

function actionEntry({ at_ms, token, request, status }: Action): Entry {
    const content = [html("b", {}, token), " ", html("code", {}, request), status >= 300 && " (outcome unknown)"];
    return { atMs: at_ms, tone: "operator", content };
}

function milestoneEntry({ at_ms, kind, text, took_ms }: Milestone): Entry {
    return { atMs: at_ms, tone: tones[kind] ?? "muted", content: [text, !!took_ms && `, after ${duration(took_ms)}`] };
}

function list(entries: Entry[], nowMs: number): Element {
    if (entries.length === 0) return muted("None in this period.");
    const item = ({ atMs, tone, content }: Entry): Element =>
        html(
            "li",
            {},
            html("time", { class: "muted", title: new Date(atMs).toString() }, moment(atMs, nowMs)),
            html("i", { class: `dot ${tone}` }),
            html("span", {}, ...content),
        );
    const newest = entries
        .sort((a, b) => a.atMs - b.atMs)
        .slice(-mostEntries)
        .reverse();
    return html("ol", { class: "entries", tabindex: 0 }, ...newest.map(item));
}

/** Holds the history of the period that the page's menu names. */
export class HistoryView {
    private headlines: Headlines = { throughput: "", wait: "" };
    private latest: ClusterHistory = {
        now_ms: Date.now(),
        step_ms: 0,
        samples: [],
        incidents: [],
        actions: [],
        timeline: [],
    };
    private next = { spanMs: 0, readAt: 0 };
    private ongoing: { text: string; sinceMs: number } | undefined;

    drawCharts(headlines: Headlines): void {
        this.headlines = headlines;
        showCharts(this.latest, headlines);
    }

    /** The history has an outage only once it is over, so the caller describes any that goes on. */
    noteTrouble(text: string | undefined, sinceMs: number): void {
        this.ongoing = text === undefined ? undefined : { text, sinceMs: this.ongoing?.sinceMs ?? sinceMs };
        this.drawIncidents();
    }

    private drawIncidents(): void {
        const { ongoing } = this;
        const { incidents, now_ms } = this.latest;
        const entries = incidents.map(incidentEntry);
        if (ongoing) entries.push({ atMs: ongoing.sinceMs, tone: "bad", content: [`Still going on: ${ongoing.text}`] });
        const isUnread = this.latest.step_ms === 0;
        show(
            "#incidents",
            heading("Incidents"),
            isUnread && entries.length === 0 ? muted("Loading…") : list(entries, now_ms),
        );
    }

    /** Reads it again if that is due, and no read is under way. */
    async refresh(client: Client, nowMs: number, signal: AbortSignal): Promise<void> {
        const spanMs = Number(find("#span", HTMLSelectElement).value);
        if (this.next.readAt === Infinity || (spanMs === this.next.spanMs && performance.now() < this.next.readAt))
            return;
        this.next = { spanMs, readAt: Infinity };
        // The verdict says so if no box answers.
        const history = await client.history(Math.max(0, nowMs - spanMs)).catch(() => undefined);
        this.next.readAt = performance.now() + pauseMs;
        if (!history || signal.aborted) return;
        this.latest = history;
        this.drawCharts(this.headlines);
        this.drawIncidents();
        const { actions, timeline, now_ms } = history;
        const events = [...actions.map(actionEntry), ...timeline.map(milestoneEntry)];
        show("#timeline", heading("What operators and boxes did"), list(events, now_ms));
    }
}
