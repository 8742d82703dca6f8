// Throughput and wait over time, from the cluster's history, with its incidents marked on them.
import type { ChartSample, ClusterHistory } from "tandem-client";
import { heading, html, show, svg } from "./dom.js";
import { clock, compact, duration } from "./format.js";

const shortestSpanMs = 60_000;

/** How things are at this moment. */
export interface Headlines {
    throughput: string;
    wait: string;
    waitMs?: number;
}

interface Series {
    title: string;
    valueOf(sample: ChartSample): number;
    tick(value: number): string;
}

const throughput: Series = { title: "Throughput", valueOf: (sample) => sample.events_per_second, tick: compact };
const wait: Series = { title: "Longest wait", valueOf: (sample) => sample.longest_wait_ms, tick: duration };

function roundedUp(value: number): number {
    const power = 10 ** Math.floor(Math.log10(value));
    return power * ([1, 2, 3, 4, 6, 8].find((step) => step * power >= value) ?? 10);
}

/** A line is not drawn across a time when nothing was recorded. */
function unbrokenRuns({ samples, step_ms }: ClusterHistory): ChartSample[][] {
    const runs: ChartSample[][] = [];
    for (const sample of samples) {
        const run = runs.at(-1) ?? [];
        if (sample.at_ms - (run.at(-1)?.at_ms ?? -Infinity) <= step_ms) run.push(sample);
        else runs.push([sample]);
    }
    return runs;
}

function chart(series: Series, history: ClusterHistory, headline: string): Element[] {
    const { samples, incidents, now_ms, step_ms } = history;
    const spanMs = Math.max(shortestSpanMs, now_ms - (samples[0]?.at_ms ?? now_ms));
    const top = roundedUp(Math.max(10, ...samples.map((sample) => series.valueOf(sample))));
    const x = (atMs: number): string => (100 - 100 * Math.min(1, Math.max(0, now_ms - atMs) / spanMs)).toFixed(2);
    const step = (sample: ChartSample): string =>
        `${x(sample.at_ms)},${(100 - (100 * series.valueOf(sample)) / top).toFixed(2)}H${x(sample.at_ms + step_ms)}`;

    const grid = [0, 50, 100].map((level) => svg("path", { class: "grid", d: `M0,${level}H100` }));
    const lines = unbrokenRuns(history).flatMap((run) => {
        const d = `M${run.map(step).join("L")}`;
        return [
            svg("path", { class: "area", d: `${d}V100H${x(run[0]?.at_ms ?? now_ms)}Z` }),
            svg("path", { class: "line", d }),
        ];
    });
    const marks = incidents.map(({ at_ms, until_ms, text }) =>
        svg("path", { class: "mark bad", d: `M${x(at_ms)},0V100H${x(until_ms)}V0Z` }, svg("title", {}, text)),
    );
    const labels = (side: string, texts: string[]): Element =>
        html("div", { class: `${side} muted` }, ...texts.map((text) => html("span", {}, text)));
    const plot = { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": series.title };
    return [
        heading(series.title, html("strong", {}, headline)),
        html(
            "div",
            { class: "chart" },
            labels(
                "values",
                [top, top / 2, 0].map((value) => series.tick(value)),
            ),
            svg("svg", plot, ...grid, ...marks, ...lines),
            labels("times", [now_ms - spanMs, now_ms - spanMs / 2, now_ms].map(clock)),
        ),
    ];
}

/** The history learns of an outage's wait only once that is over, so one that goes on is drawn from its length. */
export function withWaitOf(waitMs: number, history: ClusterHistory): ClusterHistory {
    const { now_ms, step_ms } = history;
    const samples = history.samples.map((sample) => {
        const waitedThen = waitMs - Math.max(0, now_ms - sample.at_ms - step_ms);
        return { ...sample, longest_wait_ms: Math.max(sample.longest_wait_ms, waitedThen) };
    });
    return { ...history, samples };
}

export function showCharts(history: ClusterHistory, headlines: Headlines): void {
    show("#throughput", ...chart(throughput, history, headlines.throughput));
    show("#wait", ...chart(wait, withWaitOf(headlines.waitMs ?? 0, history), headlines.wait));
}
