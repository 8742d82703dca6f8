// Talks to one box at a time, and leaves it when it fails or falls silent.
import { Attempt } from "./attempt.js";
import { TandemError } from "./error.js";
import { History } from "./history.js";
import { Link } from "./link.js";
import { Pulse } from "./pulse.js";
import { checkedToken, type Token } from "./token.js";

export interface Timing {
    /** A box that has been quiet for this long is pinged, and left soon after if only another box answers. */
    heartbeatMs: number;
    /** A request that gets no answer for this long is tried on another box. */
    silenceMs: number;
    /** How long a call keeps trying with no progress. */
    patienceMs: number;
}

type Deadlines = Omit<Timing, "patienceMs">;

// A box answers within 10 s even if the shard does not, so a longer wait would gain nothing.
const longestWaitMs = 12_000;

/** The pause before another try: none at first, because another box will probably serve at once. */
export async function backOff(failures: number): Promise<void> {
    if (failures < 2) return;
    const longestMs = Math.min(1000, 10 * 2 ** failures);
    await new Promise((resolve) => setTimeout(resolve, (longestMs * (1 + Math.random())) / 2));
}

export function isFinal(error: unknown): error is TandemError {
    return error instanceof TandemError && error.kind !== "unavailable";
}

export class Boxes {
    closed = false;
    private endpoints: string[] = [];
    private current: string;
    private readonly leftAt = new Map<string, number>();
    private departures = 0;
    private readonly link = new Link();
    private readonly history = new History();
    private readonly attempts = new Set<Attempt>();
    private readonly pulses = new Map<string, Pulse>();

    constructor(
        endpoints: readonly string[],
        private readonly token: Token,
        readonly timing: Timing,
    ) {
        if (typeof token !== "function") checkedToken(token);
        this.setEndpoints(endpoints);
        this.current = this.endpoints[Math.floor(Math.random() * endpoints.length)] ?? "";
    }

    setEndpoints(endpoints: readonly string[]): void {
        if (endpoints.length === 0) throw new TandemError("refused", "endpoints: expected at least one");
        const bad = endpoints.find((endpoint) => !/^https?:\/\/[^/]/.test(endpoint));
        if (bad !== undefined) throw new TandemError("refused", `endpoints: expected an http or https URL, got ${bad}`);
        this.endpoints = endpoints.map((endpoint) => endpoint.replace(/\/$/, ""));
        // In random order, since neighbours in the list tend to fail together.
        for (const box of this.endpoints) this.leftAt.set(box, this.leftAt.get(box) ?? -Math.random());
    }

    /** Moves to the box that was left longest ago, unless another request has moved on already. */
    leave(endpoint = this.current): void {
        this.leftAt.set(endpoint, ++this.departures);
        if (endpoint === this.current) this.current = this.alternativesTo(endpoint)[0] ?? endpoint;
    }

    /** How often a stream should speak when idle, to save pinging its box. */
    keepaliveMs(): number {
        return Math.min(
            Math.ceil(Math.min(this.timing.silenceMs / 4, (this.timing.heartbeatMs * 2) / 3)),
            longestWaitMs,
        );
    }

    /** The wait doubles with each failure in a row, so that a slow cluster is not taken for a dead one for ever. */
    begin(failures: number, { heartbeatMs, silenceMs }: Deadlines = this.timing): Attempt {
        const limitMs = (chars: number, inARow: number): number => {
            const growth = 2 ** Math.max(inARow - 1, 0);
            return Math.max(silenceMs, Math.min(silenceMs * growth, longestWaitMs)) + this.link.allowanceMs(chars);
        };
        const pulse = this.pulseOf(this.current, heartbeatMs);
        const attempt = new Attempt(this.current, this.token, limitMs, pulse, this.link, this.history, failures);
        this.attempts.add(attempt);
        return attempt;
    }

    finish(attempt: Attempt): void {
        attempt.end();
        this.attempts.delete(attempt);
    }

    /** One try. Throws a TandemError, after leaving the box if another might do better. */
    async once<Result>(
        failures: number,
        use: (attempt: Attempt) => Promise<Result>,
        deadlines?: Deadlines,
    ): Promise<Result> {
        if (this.closed) throw new TandemError("unavailable", "the client is closed");
        const attempt = this.begin(failures, deadlines);
        try {
            return await use(attempt);
        } catch (error) {
            if (isFinal(error)) throw error;
            this.leave(attempt.endpoint);
            const cause = error instanceof Error && error.cause instanceof Error ? error.cause : error;
            throw new TandemError(
                "unavailable",
                `${attempt.endpoint}: ${cause instanceof Error ? cause.message : String(cause)}`,
            );
        } finally {
            this.finish(attempt);
        }
    }

    /** Tries box after box, until patience runs out. */
    async persist<Result>(use: (attempt: Attempt) => Promise<Result>, deadlines?: Deadlines): Promise<Result> {
        const deadline = performance.now() + this.timing.patienceMs;
        for (let failures = 0; ; ++failures) {
            await backOff(failures);
            try {
                return await this.once(failures, use, deadlines);
            } catch (error) {
                if (isFinal(error) || this.closed || performance.now() > deadline) throw error;
            }
        }
    }

    close(): void {
        this.closed = true;
        for (const attempt of this.attempts) this.finish(attempt);
    }

    private alternativesTo(endpoint: string): string[] {
        const leftAt = (box: string): number => this.leftAt.get(box) ?? 0;
        return this.endpoints.filter((box) => box !== endpoint).sort((one, other) => leftAt(one) - leftAt(other));
    }

    private attemptsUnder(pulse: Pulse): Attempt[] {
        return [...this.attempts].filter((attempt) => attempt.pulse === pulse);
    }

    private pulseOf(endpoint: string, heartbeatMs: number): Pulse {
        const key = `${heartbeatMs} ${endpoint}`;
        const pulse: Pulse =
            this.pulses.get(key) ??
            new Pulse(endpoint, heartbeatMs, this.link, {
                isAwaited: () => this.attemptsUnder(pulse).some((attempt) => attempt.waiting),
                alternatives: () => this.alternativesTo(endpoint),
                onDead: (alternative) => {
                    if (this.current === endpoint) this.current = alternative;
                    for (const attempt of this.attemptsUnder(pulse)) attempt.fail("silent, while other boxes answer");
                },
            });
        this.pulses.set(key, pulse);
        return pulse;
    }
}
