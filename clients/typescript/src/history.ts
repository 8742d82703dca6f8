// Boxes that `tandem recover` has removed may run on as a second cluster. Once a client has seen the recovered one, it
// says so in each request, and those boxes turn it away.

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
