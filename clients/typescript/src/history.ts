// Each request says how much of the cluster's history the client has seen. Boxes that `tandem recover` has removed, or
// whose disks have all gone back, then turn it away.

const header = "Tandem-History";

export class History {
    private latest = 0n;

    headers(): Record<string, string> {
        return this.latest === 0n ? {} : { [header]: String(this.latest) };
    }

    note(answer: Headers): void {
        const seen = BigInt(answer.get(header) ?? 0);
        if (seen > this.latest) this.latest = seen;
    }
}
