// Throughput and wait over time, and the timeline whose failovers and repairs are marked on them.
import type { Milestone } from "tandem-client";
import { heading, html, muted, show, svg } from "./dom.js";
import { clock, compact, duration, grouped } from "./format.js";
import { type History, historyMs, type Sample } from "./history.js";

const shortestSpanMs = 30_000;
// A line is not drawn across a time when the page heard nothing.
const longestStepMs = 5000;
const tones: Record<string, string> = { failover: "bad", repaired: "good", founded: "warn" };

interface Series {
    title: string;
    valueOf(sample: Sample): number;
    latest(value: number): string;
    tick(value: number): string;
}

const throughput: Series = {
    title: "Throughput",
    valueOf: (sample) => sample.eventsPerSecond,
    latest: (value) => `${grouped(value)} events/s`,
    tick: compact,
};
const wait: Series = {
    title: "Longest wait",
    valueOf: (sample) => sample.longestWaitMs,
    latest: duration,
    tick: duration,
};

function roundedUp(value: number): number {
    const power = 10 ** Math.floor(Math.log10(value));
    return power * ([1, 2, 3, 4, 6, 8].find((step) => step * power >= value) ?? 10);
}

function unbrokenRuns(samples: Sample[]): Sample[][] {
    const runs: Sample[][] = [];
    for (const sample of samples) {
        const run = runs.at(-1) ?? [];
        if (sample.atMs - (run.at(-1)?.atMs ?? -Infinity) <= longestStepMs) run.push(sample);
        else runs.push([sample]);
    }
    return runs;
}

function chart(series: Series, { samples, milestones }: History, nowMs: number, headline?: string): Element[] {
    const spanMs = Math.min(historyMs, Math.max(shortestSpanMs, nowMs - (samples[0]?.atMs ?? nowMs)));
    const top = roundedUp(Math.max(10, ...samples.map((sample) => series.valueOf(sample))));
    const x = (atMs: number): string => (100 - (100 * (nowMs - atMs)) / spanMs).toFixed(2);
    const y = (sample: Sample): string => (100 - (100 * series.valueOf(sample)) / top).toFixed(2);

    const grid = [0, 50, 100].map((level) => svg("path", { class: "grid", d: `M0,${level}H100` }));
    const lines = unbrokenRuns(samples).flatMap((run) => {
        const d = `M${run.map((sample) => `${x(sample.atMs)},${y(sample)}`).join("L")}`;
        return [
            svg("path", { class: "area", d: `${d}V100H${x(run[0]?.atMs ?? nowMs)}Z` }),
            svg("path", { class: "line", d }),
        ];
    });
    const marks = milestones
        .filter(({ kind, at_ms }) => kind in tones && at_ms >= nowMs - spanMs)
        .map(({ kind, at_ms, text }) =>
            svg("path", { class: `mark ${tones[kind] ?? ""}`, d: `M${x(at_ms)},0V100` }, svg("title", {}, text)),
        );
    const labels = (side: string, texts: string[]): Element =>
        html("div", { class: `${side} muted` }, ...texts.map((text) => html("span", {}, text)));
    const last = samples.at(-1);
    const plot = { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": series.title };
    return [
        heading(
            series.title,
            html("strong", {}, headline ?? (last ? series.latest(series.valueOf(last)) : "measuring…")),
        ),
        html(
            "div",
            { class: "chart" },
            labels(
                "values",
                [top, top / 2, 0].map((value) => series.tick(value)),
            ),
            svg("svg", plot, ...grid, ...lines, ...marks),
            labels("times", [nowMs - spanMs, nowMs - spanMs / 2, nowMs].map(clock)),
        ),
    ];
}

function entry({ at_ms, kind, text, took_ms }: Milestone): Element {
    const time = html("time", { class: "muted", title: new Date(at_ms).toString() }, clock(at_ms));
    return html(
        "li",
        {},
        time,
        html("i", { class: `dot ${tones[kind] ?? "muted"}`, title: kind }),
        html("span", {}, took_ms === undefined ? text : `${text}, after ${duration(took_ms)}`),
    );
}

/** The last figures before a silence are the most misleading, so they give way to its length. */
export function showUnknownHistory(history: History, lastMs: number, silentMs: number): void {
    show("#throughput", ...chart(throughput, history, lastMs, "unknown"));
    show("#wait", ...chart(wait, history, lastMs, `no answer for ${duration(silentMs)}`));
}

export function showHistory(history: History, nowMs: number): void {
    show("#throughput", ...chart(throughput, history, nowMs));
    show("#wait", ...chart(wait, history, nowMs));
    const entries = history.milestones.map(entry).reverse();
    show(
        "#timeline",
        heading("Failovers and repair"),
        entries.length > 0 ? html("ol", {}, ...entries) : muted("Nothing has happened yet."),
    );
}
