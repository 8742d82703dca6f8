// Turns successive statuses into events a second. Does no I/O.
// Rates are taken box by box, on each box's own uptime, so that a death, a restart or another answering box makes no
// false spike.
import type { BoxFigures, Status } from "tandem-client";

export class Rates {
    readonly byBox = new Map<string, number>();
    private readonly figures = new Map<string, BoxFigures>();

    /** Undefined until some box has answered twice. */
    get total(): number | undefined {
        return this.byBox.size === 0 ? undefined : [...this.byBox.values()].reduce((sum, rate) => sum + rate);
    }

    add(status: Status): void {
        // A removed box's name may be a new box's too.
        const boxes = status.boxes.filter((box) => box.state !== "removed");
        for (const name of this.byBox.keys()) if (!boxes.some((box) => box.name === name)) this.byBox.delete(name);
        for (const { name, figures } of boxes) this.addFigures(name, figures);
    }

    private addFigures(box: string, now: BoxFigures | undefined): void {
        const before = this.figures.get(box);
        if (now) this.figures.set(box, now);
        if (!now || !before || now.uptime_ms < before.uptime_ms || now.events_logged < before.events_logged) {
            this.byBox.delete(box);
        } else if (now.uptime_ms > before.uptime_ms) {
            const events = now.events_logged - before.events_logged;
            this.byBox.set(box, (1000 * events) / (now.uptime_ms - before.uptime_ms));
        }
    }
}
