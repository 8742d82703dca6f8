// Tells a dead box from a slow shard, long before a request's deadline could. A box that has gone quiet is pinged, and
// counts as dead only if another box, pinged later, answers first. So a slow network or a busy page accuses nobody.

export interface Watched {
    /** Whether anything still waits for the box. */
    isAwaited(): boolean;
    /** The boxes that could take its place, best first. */
    alternatives(): string[];
    onDead(alternative: string): void;
}

// At most two boxes die at once, so one of these answers.
const witnesses = 2;

function sleep(ms: number): Promise<void> {
    return new Promise((resolve) => setTimeout(resolve, ms));
}

/** Resolves with the endpoint once it has answered, whatever it says. */
async function ping(endpoint: string, signal: AbortSignal): Promise<string> {
    await (await fetch(`${endpoint}/v1/ping`, { signal })).arrayBuffer();
    return endpoint;
}

export class Pulse {
    private heardAt = 0;
    private watching = false;

    constructor(
        private readonly endpoint: string,
        private readonly heartbeatMs: number,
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

        const answer = ping(this.endpoint, pings.signal).then(() => this.hear(), ignore);
        await Promise.race([answer, sleep(this.heartbeatMs)]);
        if (isQuiet()) {
            void Promise.any(others.map((other) => ping(other, pings.signal))).then((witness) => {
                if (isQuiet()) this.watched.onDead(witness);
            }, ignore);
        }
        while (isQuiet()) await sleep(this.heartbeatMs);
        pings.abort();
    }
}
