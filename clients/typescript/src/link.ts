// What the client has measured of its own link. Every deadline follows it, because giving up on a request that is
// merely slow means sending it again over a link that is already full.

const halfLifeMs = 5000;
const longestRoundTripMs = 3000;
// Until an upload has been timed: 400 kbit/s.
const cautiousCharsPerMs = 50;
// The time of a smaller upload says nothing about the link's speed.
const smallestTimedChars = 16_000;

export class Link {
    private roundTripMs = 0;
    private measuredAt = 0;
    private charsPerMs = cautiousCharsPerMs;

    constructor(private readonly now = (): number => performance.now()) {}

    notePing(tookMs: number): void {
        if (tookMs < this.slowestPingMs()) return;
        this.roundTripMs = Math.min(tookMs, longestRoundTripMs);
        this.measuredAt = this.now();
    }

    noteUpload(chars: number, tookMs: number): void {
        if (chars >= smallestTimedChars) this.charsPerMs = chars / tookMs;
    }

    /** The link may have slowed down since it was timed. */
    noteLateUpload(chars: number): void {
        if (chars >= smallestTimedChars) this.charsPerMs = Math.min(this.charsPerMs, cautiousCharsPerMs);
    }

    /** Of those answered lately. An old one counts for ever less. */
    slowestPingMs(): number {
        return this.roundTripMs / 2 ** ((this.now() - this.measuredAt) / halfLifeMs);
    }

    /** What the link may add to a request. A new connection takes four round trips, and other uploads may join. */
    allowanceMs(chars: number): number {
        return 4 * (this.slowestPingMs() + (chars < smallestTimedChars ? 0 : chars / this.charsPerMs));
    }
}
