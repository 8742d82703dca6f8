// Each request says how much of the cluster's history the client has seen. Boxes that `tandem recover` has removed, or
// whose disks have all gone back, then turn it away.

export const historyHeader = "Tandem-History";

export class History {
    private latest = 0n;

    /** A stream tells of the history only if its request has the header. */
    headers(isStream: boolean): Record<string, string> {
        return this.latest === 0n && !isStream ? {} : { [historyHeader]: String(this.latest) };
    }

    note(mark: string | null | undefined): void {
        const seen = BigInt(mark ?? 0);
        if (seen > this.latest) this.latest = seen;
    }
}
