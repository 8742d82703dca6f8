// Turns successive statuses into rates and one timeline. Does no I/O.
// Rates are taken box by box, on each box's own uptime, so that a death, a restart or another answering box makes no
// false spike.
import type { BoxFigures, Milestone, Status } from "tandem-client";

export const historyMs = 5 * 60_000;
const mostMilestones = 200;
// Each box notes an event when it hears of it, so two boxes' times for it differ a little.
const sameEventMs = 1000;

export interface Sample {
    atMs: number;
    eventsPerSecond: number;
    longestWaitMs: number;
}

export class History {
    samples: Sample[] = [];
    /** Oldest first. It outlives the box that told of it. */
    milestones: Milestone[] = [];
    /** Events a second, by box. */
    readonly rates = new Map<string, number>();
    private readonly figures = new Map<string, BoxFigures>();

    add(status: Status): void {
        // A removed box's name may be a new box's too.
        const boxes = status.boxes.filter((box) => box.state !== "removed");
        for (const name of this.rates.keys()) if (!boxes.some((box) => box.name === name)) this.rates.delete(name);
        for (const { name, figures } of boxes) this.addFigures(name, figures);
        const atMs = status.now_ms;
        this.samples = this.samples.filter((sample) => sample.atMs > atMs - historyMs && sample.atMs < atMs);
        if (this.rates.size > 0) {
            const eventsPerSecond = [...this.rates.values()].reduce((sum, rate) => sum + rate, 0);
            this.samples.push({ atMs, eventsPerSecond, longestWaitMs: status.longest_wait_ms });
        }
        this.addMilestones(status.timeline);
    }

    private addFigures(box: string, now: BoxFigures | undefined): void {
        const before = this.figures.get(box);
        if (now) this.figures.set(box, now);
        if (!now || !before || now.uptime_ms < before.uptime_ms || now.events_logged < before.events_logged) {
            this.rates.delete(box);
        } else if (now.uptime_ms > before.uptime_ms) {
            this.rates.set(
                box,
                (1000 * (now.events_logged - before.events_logged)) / (now.uptime_ms - before.uptime_ms),
            );
        }
    }

    private addMilestones(timeline: Milestone[]): void {
        const isKnown = (told: Milestone): boolean =>
            this.milestones.some(
                ({ kind, box, at_ms }) =>
                    kind === told.kind && box === told.box && Math.abs(at_ms - told.at_ms) < sameEventMs,
            );
        const all = this.milestones.concat(timeline.filter((told) => !isKnown(told)));
        this.milestones = all.sort((a, b) => a.at_ms - b.at_ms).slice(-mostMilestones);
    }
}
