// Tells a dead box from a slow shard, long before a request's deadline could. A box that has gone quiet is pinged, and
// counts as dead only if another box, pinged later, answers first. So a slow network or a busy page accuses nobody.
import type { Link } from "./link.js";

export interface Watched {
    /** Whether anything still waits for the box. */
    isAwaited(): boolean;
    /** The boxes that could take its place, best first. */
    alternatives(): string[];
    onDead(alternative: string): void;
}

// At most two boxes die at once, so one of these answers.
const witnesses = 2;
const longestGraceMs = 2000;

function sleep(ms: number): Promise<void> {
    return new Promise((resolve) => setTimeout(resolve, ms));
}

export class Pulse {
    private heardAt = 0;
    private watching = false;

    constructor(
        private readonly endpoint: string,
        private readonly heartbeatMs: number,
        private readonly link: Link,
        private readonly watched: Watched,
    ) {}

    hear(): void {
        this.heardAt = performance.now();
    }

    /** Call when something begins to wait for the box. */
    watch(): void {
        if (this.watching || this.heartbeatMs === Infinity) return;
        this.watching = true;
        this.hear();
        void this.run();
    }

    private async run(): Promise<void> {
        do {
            await sleep(this.heardAt + this.heartbeatMs - performance.now());
            if (this.watched.isAwaited() && performance.now() - this.heardAt >= this.heartbeatMs) await this.examine();
        } while (this.watched.isAwaited());
        this.watching = false;
    }

    private async examine(): Promise<void> {
        const others = this.watched.alternatives().slice(0, witnesses);
        if (others.length === 0) {
            this.hear();
            return;
        }
        const pings = new AbortController();
        const quietSince = this.heardAt;
        const isQuiet = (): boolean => this.heardAt === quietSince && this.watched.isAwaited();
        const ignore = (): void => undefined;

        const pingedAt = performance.now();
        // The grace can grow meanwhile, since a slow witness shows a slow link.
        const allowGrace = async (): Promise<void> => {
            while (isQuiet()) {
                const graceMs = Math.max(this.heartbeatMs, Math.min(2 * this.link.slowestPingMs(), longestGraceMs));
                const leftMs = pingedAt + graceMs - performance.now();
                if (leftMs <= 0) return;
                await sleep(Math.min(leftMs, this.heartbeatMs));
            }
        };

        const answer = this.ping(this.endpoint, pings.signal).then(() => this.hear(), ignore);
        await allowGrace();
        if (isQuiet()) {
            void Promise.any(others.map((other) => this.ping(other, pings.signal))).then(async (witness) => {
                await allowGrace();
                if (isQuiet()) this.watched.onDead(witness);
            }, ignore);
        }
        while (isQuiet()) await sleep(this.heartbeatMs);
        // A box that lives will answer its ping. That measures the link, and saves the connection for the next one.
        const timer = setTimeout(() => pings.abort(), this.heardAt === quietSince ? 0 : longestGraceMs);
        void answer.then(() => {
            clearTimeout(timer);
            pings.abort();
        });
    }

    /** Resolves with the endpoint once it has answered, whatever it says. */
    private async ping(endpoint: string, signal: AbortSignal): Promise<string> {
        const began = performance.now();
        await (await fetch(`${endpoint}/v1/ping`, { signal })).arrayBuffer();
        this.link.notePing(performance.now() - began);
        return endpoint;
    }
}
