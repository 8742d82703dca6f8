// The latest records of one process, as the cluster has them now.
import type { Client, OutputRecord } from "tandem-client";

const mostRecords = 100;

export class RecentRecords {
    /** Oldest first. */
    records: OutputRecord[] = [];
    private following: AbortController | undefined;

    constructor(
        private readonly client: Pick<Client, "follow">,
        private readonly name: `${string}/${string}`,
        private readonly onChange: (error?: unknown) => void,
    ) {}

    /** Drops them all. The next `follow` reads them afresh. */
    forget(): void {
        this.following?.abort();
        this.following = undefined;
        this.records = [];
    }

    /** Does nothing if it follows already. */
    async follow(latest: number): Promise<void> {
        if (this.following) return;
        const { signal } = (this.following = new AbortController());
        try {
            const after = Math.max(0, latest - mostRecords);
            for await (const record of await this.client.follow(this.name, { after, signal })) {
                if (signal.aborted) return;
                // After a restore, a record may take the place of some that were shown.
                const earlier = this.records.filter(({ number }) => number < record.number);
                this.records = [...earlier, record].slice(-mostRecords);
                this.onChange();
            }
        } catch (error) {
            if (signal.aborted) return;
            this.forget();
            this.onChange(error);
        }
    }
}
