// Finds out, while all is well, whether this browser could move to another box. It cannot if it does not trust their
// certificates, or sees the cluster through a tunnel. The death of one box must then not read as that of all.
import type { BoxStatus, Status } from "tandem-client";
import { type Child, html } from "./dom.js";

const mostTried = 3;
const pauseMs = 10_000;
const patienceMs = 3000;

export function endpointOf({ address, port }: BoxStatus): string {
    return `${location.protocol}//${address.includes(":") ? `[${address}]` : address}:${port}`;
}

export class Fallbacks {
    /** The boxes that were tried, if none of them answered while this page's own did. */
    private unreached: BoxStatus[] = [];
    private nextTryAt = 0;

    get areMissing(): boolean {
        return this.unreached.length > 0;
    }

    async check({ boxes, answered_by, healthy }: Status): Promise<void> {
        if (!healthy || performance.now() < this.nextTryAt) return;
        this.nextTryAt = performance.now() + pauseMs;
        const others = boxes.filter((box) => box.reachable && box.name !== answered_by).slice(0, mostTried);
        const ping = (endpoint: string): Promise<unknown> =>
            fetch(`${endpoint}/v1/ping`, { signal: AbortSignal.timeout(patienceMs) });
        try {
            await Promise.any(others.map((box) => ping(endpointOf(box))));
            this.unreached = [];
            // This browser can reach them, so a later silence is theirs.
            this.nextTryAt = Infinity;
        } catch {
            await ping(location.origin).then(
                () => (this.unreached = others),
                () => undefined,
            );
        }
    }

    advice(): Child[] {
        const cure =
            location.protocol === "https:"
                ? "Have it trust the ca in cluster.json, or open each and accept its certificate:"
                : "Try them:";
        return [
            `This browser cannot reach the other boxes, so the page works only as long as its own box does. ${cure}`,
            ...this.unreached.flatMap((box) => [" ", html("a", { href: endpointOf(box), target: "_blank" }, box.name)]),
        ];
    }
}
