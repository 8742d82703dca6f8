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

// One of these answers, unless a whole zone is lost.
const firstWitnesses = 2;
const mostWitnesses = 12;
const longestGraceMs = 2000;
// Node closes a connection that has been idle for 4 s.
const standbyRefreshMs = 3000;
// A timer that is later than this shows that the program itself was held up.
const timerSlackMs = 5;

const ignore = (): void => undefined;

/** Resolves once the box has answered, whatever it says. */
async function ping(endpoint: string, signal: AbortSignal): Promise<void> {
    await (await fetch(`${endpoint}/v1/ping`, { signal })).arrayBuffer();
}

export class Pulse {
    private heardAt = 0;
    private watching = false;
    private standbyDueAt = 0;
    private stalledMs = 0;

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
            await this.sleep(this.heardAt + this.heartbeatMs - performance.now());
            if (this.watched.isAwaited()) this.keepStandbyOpen();
            if (this.watched.isAwaited() && performance.now() - this.heardAt >= this.heartbeatMs) await this.examine();
        } while (this.watched.isAwaited());
        this.watching = false;
    }

    /** So that a move needs no handshake. */
    private keepStandbyOpen(): void {
        if (performance.now() < this.standbyDueAt) return;
        this.standbyDueAt = performance.now() + standbyRefreshMs;
        const [standby] = this.watched.alternatives();
        if (standby !== undefined) ping(standby, AbortSignal.timeout(standbyRefreshMs)).catch(ignore);
    }

    private async sleep(ms: number): Promise<void> {
        const dueAt = performance.now() + Math.max(ms, 0);
        await new Promise((resolve) => setTimeout(resolve, ms));
        this.stalledMs += Math.max(performance.now() - dueAt - timerSlackMs, 0);
    }

    private async examine(): Promise<void> {
        const others = this.watched.alternatives();
        if (others.length === 0) {
            this.hear();
            return;
        }
        const pings = new AbortController();
        const quietSince = this.heardAt;
        const isQuiet = (): boolean => this.heardAt === quietSince && this.watched.isAwaited();

        const pingedAt = performance.now();
        // The grace can grow meanwhile, since a slow witness shows a slow link.
        const allowGrace = async (): Promise<void> => {
            while (isQuiet()) {
                const leftMs = pingedAt + this.graceMs() - performance.now();
                if (leftMs <= 0) return;
                await this.sleep(Math.min(leftMs, this.heartbeatMs));
            }
        };

        const answer = this.timePing(this.endpoint, pings.signal).then(() => this.hear(), ignore);
        await allowGrace();
        const callOn = (witnesses: string[]): void => {
            if (!isQuiet()) return;
            void Promise.any(witnesses.map((other) => this.timePing(other, pings.signal))).then(async (witness) => {
                await allowGrace();
                if (isQuiet()) this.watched.onDead(witness);
            }, ignore);
        };
        callOn(others.slice(0, firstWitnesses));
        // A zone that the cluster can lose has under half of the boxes.
        const further = others.slice(firstWitnesses, Math.min(Math.floor(others.length / 2), mostWitnesses));
        if (further.length > 0 && isQuiet()) {
            await this.sleep(2 * this.graceMs());
            callOn(further);
        }
        while (isQuiet()) await this.sleep(this.heartbeatMs);
        // A box that lives will answer its ping. That measures the link, and saves the connection for the next one.
        // One that was left may still show that the move was needless.
        const timer = setTimeout(() => pings.abort(), this.heardAt === quietSince ? this.graceMs() : longestGraceMs);
        void answer.then(() => {
            clearTimeout(timer);
            pings.abort();
        });
    }

    private graceMs(): number {
        return Math.max((this.heartbeatMs * 2) / 3, Math.min(1.5 * this.link.slowestPingMs(), longestGraceMs));
    }

    /** Resolves with the endpoint. The program's own stalls do not count against the link. */
    private async timePing(endpoint: string, signal: AbortSignal): Promise<string> {
        const began = performance.now() - this.stalledMs;
        await ping(endpoint, signal);
        this.link.notePing(performance.now() - this.stalledMs - began);
        return endpoint;
    }
}
